# A trader that read nothing for 25 s was disconnected

**Found by.** A model that checked the fixes of the book and the leases.

**How it showed.** A live trader lost its connection with about 1 MB unread.

**Cause.** The first fix for a [vanished trader](bug-vanished-trader-undetected.md) set `TCP_USER_TIMEOUT`, which also bounds a
zero window.

**Fix.** `TCP_INFO` tells the two apart. The gateway's crate forbids unsafe code, so the program passes that function to it.

**Test.** `vanished_peer_is_silent_while_output_is_pending_and_a_slow_reader_is_not`.

**Cost.** `Server::bind` has one more parameter.
