# network-1: one stored private record made a node close every link

**Found by** a model that tested the network. After `allow_private_addresses` was removed, a new node closed 5 links per second and never filled its table.

**Cause.** Nodes kept serving the stored record, and the receiver took it for misbehaviour and dropped the rest of the frame.

**Fix.** A validly signed record that fails only this rule is charged and skipped. A stored one stays in the API, and is left out
of the table that gossip spreads. Accepting such records was rejected: earlier releases would close their links to each node that relays one.

**Cost.** The record is fetched again at each anti-entropy with an earlier release.

**Tests.** `TestRelayedPrivateRecordIsSkipped`, `TestStoredPrivateRecordIsNotSpreadAndKeepsItsVersion`.
