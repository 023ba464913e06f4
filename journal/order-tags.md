# Order tags

## Problem

A gateway must rebuild its orders from the cluster, so the book has to keep a ClOrdID and an Account with an order. Orders without
them must cost what they did, and batches of rules version 1 must give the same bytes.

## Design

| Option | Verdict |
|---|---|
| A field in the order record | It would no longer fit 64 bytes |
| New variants of `Operation` | It would no longer be `Copy`, on every order's path |
| **A flag in the record, a side table, and a second operation type behind a prefix byte** | Version 1 already takes that byte for malformed. The snapshot keeps its old format while the side tables are empty |

The first version added 4 to 7% to the instructions of untagged orders: the matching loop lost its inlining, and the events gained a
destructor. With the tagged path out of line it adds 1.3%.

An update carries the order's whole state, so a reader needs no earlier event to report it. The order id is the position of its entry,
which is unique without a counter. The tag is FIX text, so later fields need no new format.

## Listing

A page names the start of the next, so the release read 20 orders in each round trip. A result holds 1 KiB, so larger pages were not
possible. `ListPageStarts` returns the starts of 100 pages, which are then requested together: 1,900 orders a round trip, or about
1,000 with short tags. A page's size is counted by the longest encoding of each order, so a fill does not move its boundary.

`kestrel order list` of 100,000 FIX orders, three runs each on the same overloaded machine, took 15.0 to 17.1 s with the release and
0.77 to 0.82 s now. With 64 starts it took 1.3 s.
