# A long status text aborts `kestrel status`

**Found by** a model that tested the cluster with lying replicas.

**Symptom.** One liar's `waiting_for` of 65,536 bytes made the command panic.

**Cause.** The table passed the longest cell's length as a format width, which is limited to 65,535.

**Fix.** `query_status` truncates the text to 512 bytes, and tables pad without a format width.

**Test.** `table_pads_a_cell_of_any_length`.

**Cost.** None.
