# Faults of the stored record

**False copies (D9).** The merge tried the first 84 triples of copies, and eight false ones filled them. More triples would
not help where every pair of correct copies shares a wrong byte. It now tries each subset of replicas (128 of seven), then triples.

**Partial days (D29).** Positions in the engine's state would cost the request path, so an incomplete day is refused. A
cancellation does not say which time in force ended it. Its row has the closing day's date while the book holds due `day` or
`gtd` orders, which also works from a checkpoint in the middle of that backlog. A `gtt` order that expires within the backlog gets
that date too. The new column `trading_date` tells the verifier whether a file is from 0.2.0.

**Modes (D30).** Mode 0640 would depend on the group and on the data directory's own mode. 0600 needs neither.

**Damaged base (E10).** No peer has that checkpoint. Moving the base forward would hide unexported batches, and rebuilding it
needs the old logs at hand. A signed log needs no state, so the export omits the checkpoint, and the next prune replaces it.

**Full disk (E10).** A reserve file would need maintenance by the replica. The prune instead removes exported files until the
base fits, and the export removes a retired checkpoint to make room for its marker.

**Large TOML.** A byte limit cannot separate 300,000 clients from 33 million array elements, so punctuation is weighted and
counted before parsing.

| Row | Test |
|---|---|
| D9 | `damaged_batch_is_restored_while_two_liars_add_four_copies_each`, `majority_of_the_correct_replicas_is_found_for_every_pair_of_faulty_ones` |
| D29 | `kestrel-audit`: `coverage::` |
| D30 | `exports_receipts_backups_and_salvage_files_are_private` |
| E10 | `damaged_checkpoints::`, `prune_frees_a_completely_full_disk`, `inspection_and_repair_report_a_damaged_base` |
