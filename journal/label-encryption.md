# Encrypting ClOrdID and Account

## Problem

Any firm could export its rivals' customers from its own replica. The labels had to become unreadable there, while a standby, a drop
copy and the firm's exports, each on its own host, keep reading them, also in an upgraded cluster.

## Who holds the key

| Option | Verdict |
|---|---|
| One key file per firm | A writer without the file must either refuse orders, which breaks the upgrade, or send plain text. A standby without it loses its orders at a takeover. A revoked client reads everything until a rotation |
| Keys wrapped for each client in the log | No file to copy, but new replicated state, a round trip before the first order, and the firm's key online at each change |
| Public-key encryption to the firm | 48 bytes and an X25519 operation per order, and the client cannot read its own labels back |
| **One key per client, from its X25519 secret with the firm's key** | Writers and standbys need nothing new. Only a reader of other clients' labels needs a file, and a missing one loses nothing for good |

The cost is one copy of `labels/` to a drop copy's host after a registration.

## The cipher

AES-256-GCM-SIV from `aws-lc-rs`, with a constant nonce. A random nonce would hide that a client has repeated a whole tag, and would take
12 more bytes. A tag has 176 bytes because an operation has 256, so the overhead of 21 already lowers the limit to 155. That still
holds a ClOrdID and an Account of 64 bytes each.

## Wrong guesses

- Verification without a key looked like skipping two columns. But positions are grouped by account, so a verifier without the key has
  other rows than the file. It compares sums by day, firm and symbol instead.
- A gateway seemed to need only its own key. The successor of a revoked key would have taken that key's orders for another program's,
  and dropped their fills. It now stops and names the missing file.

| Row | Test |
|---|---|
| D31 | `labels_reach_their_firms_drop_copy_and_exports_and_no_rival`, `labels_survive_a_new_firm_key_and_a_revocation_and_exclude_the_evicted_key`, `cargo test -p kestrel-labels` |
| D31 with D18 | `successor_without_the_revoked_clients_label_key_stops_and_loses_no_fill` |
