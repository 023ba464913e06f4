# `data inspect` missed damaged configurations and pins

**Found by.** A model that tested storage and recovery.

**How it showed.** It printed "problems none" after a bit flip in a configuration file.

**Cause.** It did not read those files.

**Fix.** It reads every configuration and pin.

**Test.** `inspection_names_a_damaged_configuration_or_pin`.
