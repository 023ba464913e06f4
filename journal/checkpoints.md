# Checkpoints: a second engine against copy-on-write

## Problem

A snapshot takes about 0.1 s with 2 million orders (39 MB) and 0.6 to 1.8 s with 20 million (361 MB). Execution cannot pause
for that long. Either a second engine executes the final batches and pauses instead, or the process forks and the child
writes the snapshot.

## Method

Commit 56800a2 has both in `crates/kestrel-lab/examples/checkpoint_bench.rs`, and the next commit removes it. One engine
executes the reference flow in batches that are due every 500 us, for 5 s with two checkpoints. The delay runs from a
batch's due time to its end. There is no network, log or event stream. Each figure is the median of three runs, with the
worst in brackets. Five or six runs shared a 32-core AMD EPYC virtual machine on a busy host.

| Orders, requests/s | Method | Delay p50, ms | p99 | Maximum | CPU, s | Memory, MiB |
|---|---|---|---|---|---|---|
| 2M, 150,000 | **Second engine** | 0.22 (0.25) | 1.0 (1.9) | 4.3 (5.1) | 2.9 | 459 |
| | Fork | 0.24 (0.26) | 107 (122) | 118 (129) | 2.4 | 351 |
| | Fork, small pages | 0.27 (0.30) | 123 (142) | 133 (150) | 2.7 | 350 |
| 2M, 1,000,000 | **Second engine** | 6.8 (18) | 65 (133) | 74 (135) | 9.4 | 480 |
| | Fork | 362 (899) | 663 (1,998) | 666 (2,013) | 6.0 | 403 |
| | Fork, small pages | 308 (1,153) | 1,114 (3,172) | 1,120 (3,173) | 6.4 | 396 |
| 20M, 150,000 | **Second engine** | 0.22 (0.25) | 2.1 (4.0) | 18 (20) | 4.5 | 3,655 |
| | Fork | 162 (225) | 751 (932) | 762 (935) | 5.8 | 2,819 |

At 1,000,000 requests/s the engine itself was near saturation in two runs. In the third, p99 was 9.9 ms with the second
engine and 218 ms with the fork. The `fork` call was not timed apart from the page faults after it. Checkpoints are 25 s
apart by default, so the fork's stall would cover a smaller share of the time, but be as long.

## Choice

**The second engine.** Cancels write to random orders, so after a fork nearly every request faults until most of the book has
been copied. That also defeats the guess that the fork would halve the memory: it saves 16 to 24%. It saves CPU at high
rates, but the event streams need an execution of final batches anyway, and a forked child would first have to roll back
its speculative batches.

## Restoring

| Orders | Write, ms | Restore, ms |
|---|---|---|
| 2 million | 100 (118) | 441 (442) |
| 20 million | 604 (1,826) | 2,730 (7,019) |

## Snapshots in steps

The second engine also emits the events, and all replicas take a snapshot after the same batch. So every fill paused for 61 to 80 ms with
2 million orders, which with the catching up is a third to a half of the 1% that T17 allows.

The ledger now writes the sessions and the book's small parts at once, in 3.0 ms (`bench-engine --role final`, `pause_us`), and the orders between
batches. An order that changes before its turn is saved first, with its level's key, its annotation and its successor among the expiries. The bytes are
unchanged (`book::snapshot_steps`). A third engine would have cost another core and another copy of the book.

**Wrong guess:** that the saved images were too few to matter. A request changes about three orders, and with a `BTreeMap` of boxes a traced ledger on a
busy host stayed saturated for a second. They now lie in an array, with a bit per slot and a heap.
