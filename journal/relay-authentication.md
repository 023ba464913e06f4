# Authenticating relays

## Problem

The link from a client to its relay was Noise `NN`. A party on the path could end it, read every order, and forward the rest.

## Options

| Option | Verdict |
|---|---|
| Each relay's public key in `relays` | A seat's addresses have 112 bytes in an approval, so two relays would not fit |
| The relay holds the firm's key, or its replica's | Puts the most valuable key on the most exposed hosts |
| Relays registered through the log | The client would have to ask the replicas before it may use its relay |
| The firm's key certifies a link key | A leaked relay key would stay valid until a quorum replaces the firm's key |
| **The same, for one address** | No file format changes, and the replica's `NX` handshake is reused. A client that no longer names the address no longer trusts the key |

`keys firm` precedes the cluster id, so the certificate does not name it. A client closes an established link when the firm key
behind it is evicted. The relays of a development cluster serve all firms and may have only `cluster.toml`, so their certificates are
not checked. The cluster id determines whether a cluster is one, so nobody on the path can claim it.

## Tests

| Row | Test |
|---|---|
| D32 | `client_uses_a_relay_only_while_its_firms_current_key_certifies_it`, `relay_without_its_firms_certificate_for_its_address_gets_no_link` |
| C, tests | `replica_that_sends_large_frames...` inferred from the client's route that the relay had closed no link, but a slow machine also makes a client go direct. The client now has no direct route, and the test reads the relay's counts of closed links |
