# Price bands, self-trade prevention and the options of a change

## Bands

The band followed every trade. Fifty one-share market sells took it from 100 to 0.94, one share at 9,000 set it, and after a gap of 15%
nothing could trade until five firms had approved a price. The options below were judged by their failing cases, and only the chosen ones were built.

| Which fills count | Verdict |
|---|---|
| A minimum notional | One share at a high enough price passes any minimum |
| A minimum quantity | 5,000 shares at 0.01 pass |
| **Both: 10 shares and 1,000** | A symbol that trades only in smaller lots needs an approved price for market orders |

| One band in 30 s | Verdict |
|---|---|
| An anchor that is renewed every 30 s, or a token bucket | Two bands fit around a renewal |
| One change in 30 s | The first tick would freeze the reference during a real move |
| An exact sliding window | Unbounded state for each symbol |
| **The lowest and highest replaced price of two aligned intervals** | It holds for any 30 s, in constant space. In a steady trend an old extreme can count for up to 60 s |

| After a gap | Verdict |
|---|---|
| An auction | A new market feature |
| The reference follows the best quote | A one-share quote walks it for free, and 9,000 to 50 takes 49 steps, or 25 minutes |
| The reference expires five minutes after its last trade | It needs no state, but a quiet symbol and every opening have no protection |
| **The first refused limit order starts a timer, and its side's band widens** | The first erroneous order is always refused, and market orders never use the wider band. Only a significant fill moves the reference |

The timer is the one change of the bands that a refused request makes. After four minutes a significant fill replaces the reference, which is the only
exception to one band in 30 s: the two requirements conflict for any gap of over ten bands.

A book that accepts any symbol dropped a reference price with the symbol's last order, whether a quorum or a trade had set it. Keeping all of them would let one
trade in each of `symbols_max` symbols lock out the rest, so those from trades hold at most half of the listings.

## Self-trade prevention

| An order's `cancel-resting` under the rule `cancel-incoming-firm` | Verdict |
|---|---|
| Merge them to `cancel-resting-firm` | It cancels the orders of other desks, which nobody asked for |
| The rule replaces the mode | A market maker's new quote is discarded instead of its stale one |
| **For each maker, the order's mode if it covers the maker, else the rule** | Only the trades that the rule forbids change |

The rule is read when the order matches, not stored with it, so a replace of an older order obeys it.

## Options

`UTC+9` could be read as its author means it, but 0.2.0 documented the POSIX sign, so a script that says `UTC-9` would silently move by 18 hours. It is
refused. A list of transitions in the replicated state would serve Casablanca, but firms with different databases would approve different bytes.

A command fills omitted options from the current state, and the approval names all values. Approvals from before and after another change therefore differ, and
cannot combine to revert it.

| Row | Tests |
|---|---|
| D25 | `no_mode_of_an_order_permits_a_trade_that_its_clients_rule_prevents`, `orders_mode_decides_within_its_session_and_the_rule_within_the_firm` |
| D27 | The other tests of `book/protections.rs` |
| D28 | `omitted_options_keep_their_values`, `time_zone_that_would_give_other_hours_is_refused`, `rule_with_a_misleading_sign_is_refused` |

The command lines of D28's first two tests, run by a script against the binary of 30394c2, contradict each of the values below.
`rule_with_a_misleading_sign_is_refused` calls a function that the release lacks, so only the last row stands for it.

| Input | The test expects | 30394c2 |
|---|---|---|
| `schedule --hours 09:30-13:00` | `JST-9` and two weekdays stay | `UTC0`, all seven days |
| `symbol-rules --band-percent 5`; `symbol-rules ACME,GLOBEX --tick-size 0.25` | Tick 0.0001; bands 20% and 5% | Tick 0.01; both bands 10% |
| `client-rules --stp cancel-resting` | The notional limit stays 500 | 10,000,000 |
| `set-limits` with one option | The other limit stays | A usage error |
| `--time-zone` with `Etc/GMT+9`, an irregular zone, `UTC+9` | Refused, with the cause | Approved as `<-09>9`, `CET-1` and `UTC+9` |
