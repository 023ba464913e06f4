# Promises whose wording has changed since release 0.3.0

| Promise of 0.3.0 | Now |
|---|---|
| The reading commands do not disturb a session | Restored: they [use no session](bug-reads-behind-note-fill-window.md), also at a full quota |
| A timeout or a dropped future ends only the wait, and the client finishes a begun `cancel_orders`, `session.close` or `lease.end` | Restored for [mass cancels](bug-mass-cancel-takes-later-orders.md), [endings](bug-disarming-waits-at-result-quota.md) and [a closing client](bug-lease-ending-lost-at-close.md). Openings differ, see below |
| An explicit session's result is acknowledged only by `acknowledge` | It holds for the application's own results, see below |
| `RemovalInProgress` concerns only the sender's own orders | Not restored, see below |
| No lease lapses for a minimum timeout after a forward step of over 1.5 s | It holds with the default `clock_skew_max_us`, see below |

## An opening stops at its timeout

An opening that continued could succeed at any later time, and shut out whichever process had the session then. That process was promised
that its own `open_session` shuts out the earlier ones, and the caller was told `NotSent`. Both cannot hold together with a retry.

`client.close` waits for begun work only up to `request_timeout`. Without a quorum, that work cannot finish, so the call would never return.

## The library acknowledges its own results

`list_orders`, Python's `get_order` and the later pages of `cancel_orders` return no request number. If only `acknowledge` released them, a program
that acknowledged every number it received would have all requests refused after `session_window` reads, cancels too. That contradicts the promise that
`submit` is refused only for results that the application can release. The library acknowledges such a result only when all earlier ones are
acknowledged, so it releases none of the application's. It keeps the first page of a mass cancel, which shows that the call has executed.

## `RemovalInProgress` at a full limit

Let a limit be full while over 1,024 ended orders count toward it, for example on one price level. Within bounded work, the book cannot tell whether the
live orders alone fill it. It has three answers. Accepting can exceed a quota. Removing them all stalls the cluster after a kill switch. Naming the
limit, as 0.3.0 did, [refuses a client without a live order](bug-expired-orders-fill-limits.md) for a false reason. `RemovalInProgress` replaces only
that refusal: no order that 0.3.0 accepted gets it, and sending the order again makes progress.

## The pause after a step of the clocks

With `clock_skew_max_us` at 10 s, the minimum timeout is 23 s. Correct clocks that are 2 s apart can then step batch time forward at several rotations
of the primary, each within 23 s of the last. The pauses overlap and [no lease ever lapses](bug-clock-skew-disables-leases.md), against the promise that a dead
process's orders are canceled. So a step that clocks can explain pauses for 7 s. The step still does not count as lease time, so a holder that has
renewed in time keeps all of its timeout but the renewal interval. With the default of 2 s, the minimum timeout is 7 s and nothing has changed.
