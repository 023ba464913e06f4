# A trader that stopped reading and then vanished stayed connected

**Found by.** A model that checked earlier fixes and the upgrade.

**How it showed.** Its orders rested 45 s after it had vanished.

**Cause.** The detection needs two unanswered probes, and the kernel doubles their interval up to 120 s.

**Fix.** `TCP_RTO_MAX_MS` limits it to 8 s. Linux before 6.15 lacks that option, so the bug remains there. `TCP_USER_TIMEOUT` was tried
earlier, and disconnected live traders that read slowly.

**Test.** `peer_that_vanishes_after_a_long_zero_window_is_silent_if_the_kernel_limits_its_probe_interval`.

The bug on older kernels has no expected-failure test. Its symptom depends on the kernel's probe timers, which no harness simulates,
and takes about 40 s of real time to show.
