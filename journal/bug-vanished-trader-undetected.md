# One report hid a vanished trader for 15 minutes

**Found by.** A model that tested the programs' assumptions about the operating system.

**How it showed.** After a fill, the order of a trader whose host had vanished was canceled after 944 s instead of 25 s.

**Cause.** Linux sends no keepalive probe while output is unacknowledged.

**Fix.** The gateway reads `TCP_INFO` every 2 s, and closes a connection whose peer has answered no packet for 25 s. A first fix
with `TCP_USER_TIMEOUT` [disconnected slow readers](bug-slow-trader-disconnected.md).

**Test.** `vanished_peer_is_silent_while_output_is_pending_and_a_slow_reader_is_not`.

**Cost.** One system call for each connection every 2 s.
