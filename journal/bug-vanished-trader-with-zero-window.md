# A trader that stopped reading and then vanished stayed connected

- **Found by:** A model that checked earlier fixes and the upgrade.
- **Symptom:** Its orders rested 45 s after it had vanished.
- **Cause:** While the kernel holds unsent output, it sends no keepalive probe. The detection needs two unanswered window probes, and the kernel
  doubles their interval up to 120 s.
- **Fix:** `TCP_RTO_MAX_MS` limits that interval to 8 s. Where the kernel lacks the option (before Linux 6.15), the gateway writes only what fits
  the peer's window, so the kernel holds no unsent output and keepalive runs. `TCP_USER_TIMEOUT` was tried earlier, and disconnected live traders
  that read slowly.
- **Tests:** `peer_that_vanishes_after_a_long_zero_window_is_silent_if_the_kernel_limits_its_probe_interval`,
  `keepalive_finds_a_peer_that_vanishes_behind_a_zero_window_and_keeps_a_slow_reader`. Both ran only on a kernel that has the option; the second does not use it.
- **Cost:** On the older kernels, a full window is polled every 1 to 64 ms, and output beyond it is discarded 2 s after the gateway has ended
  the connection. Linux before 5.4 does not report the window.
