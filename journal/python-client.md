# The Python client

## Problem

Firms want blocking and asyncio calls from Python, at 50,000 requests/s and with at most 0.2 ms added. The client must verify
replies itself, and a result may be acknowledged only once the program has received it.

## Options

Only the chosen design was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Run each call on a Tokio thread, and complete a Python future from there | That thread takes the interpreter's lock for each result, and adds a hand-off. It also takes the result before Python does, so a task that is canceled at that moment loses an acknowledged result |
| Drive the bulk `Driver` from the Python thread | No hand-off at all, but retries stop whenever the program computes |
| **Poll the Rust client's futures on the Python thread** | Chosen. A waker unparks the thread, or queues a token and writes one byte to a socket that the event loop watches. Tokio only drives timers |

The native module has one implementation of each call, which returns an object that both interfaces wait for. Orders and their
results cross the boundary as plain fields. Events and reads cross as the dicts that `serde` gives, so that a new field or kind
of event in the book needs no change in Rust.

The crate is a member of the workspace, so that Clippy shows at once when a change of the book breaks it. It is not a default
member, so `cargo test` never builds it. It has a profile of its own, because the release profile aborts on a panic.

## Measurements

Three runs each of `scripts/bench-python.sh`, on 32 cores shared with other work.

| | Load average about 50 | About 110 | About 25, last |
|---|---|---|---|
| Blocking, requests/s | 134,494; 103,437; 79,120 | 87,832; 30,192; 91,870 | 111,072; 146,699; 98,470 |
| asyncio at 50,000 offered, completed per second | 49,926; 49,818; 49,964 | 47,020; 31,993; 49,540 | 49,955; 49,918; 49,959 |
| The Rust client's median, ms | 1.27; 2.07; 1.38 | 7.92; 8.20; 3.43 | 2.35; 2.32; 2.23 |
| Added by the blocking client, ms | 0.06; 0.45; 0.09 | 0.21; 0.28; 0.15 | 0.13; 0.10; 0.09 |
| Added by the asyncio client, ms | 0.17; 0.23; 0.16 | 0.43; 0.67; 0.26 | 0.31; 0.33; 0.25 |

The first benchmark let each client run 500 orders in turn, and the machine's load changed between the turns, which is the
probable cause of the 0.45 ms. They now take turns every ten orders, as in the other columns.

**The rate and the blocking latency meet their targets in the last runs. asyncio misses the 0.2 ms.** Each wait there takes a
socket wake-up and two turns of the event loop; that cause is not measured separately. A quiet measurement is missing.

## A wrong guess

Passing dicts was meant to make the Python side independent of the book. It is, for new fields. But when a tag's text form
changed from bytes to an escaped string, only the Python tests noticed. They must run after any change of the book's types.
