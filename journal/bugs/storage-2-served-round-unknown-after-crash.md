# storage-2: a round served with a stalled disk was 404 after a crash, until a peer connected

**Found by** a model that tested the fix of [K1](K1-served-round-lost.md).

**Symptom.** A node with a stalled disk served a chain-paced round on its peers' statements, crashed, and restarted while it was cut off. It replied
404 for that round. Half a second after the heal the round was back; nothing was lost. A cancelled epoch of either pacing had the same fault.

**Cause.** Nothing reached the disk, so the node's state equalled that of one whose round was never released.

**Fix.** `beacon/recovery.go`. After a start, a round that would be 404 as unreleased, cancelled or after the end is 503 until enough peers have stated a
highest round that the node has reached. Peers already stated it on each new connection. A peer that lacks the epoch now says so. One of wire version 2 counts as holding no round, because it cannot have stated a sync.

| Choice | Reason |
|---|---|
| Every start, not only an unclean one | A stalled disk cannot record that the process runs, and a restored backup looks clean. |
| All members but `f`, not `f+1` | That set includes one of the `f+1` members whose statements served the round. |
| Without the mesh, also most dialed peers | Such a node rarely reaches that many members. |
| No release ends the 503 | A chain node that replays releases lower rounds than the node has served. |

**Cost.** Such a request is 503 for one round trip after a start. It stays 503 for the epochs of that start while too few peers can state a round: with more than `f`
members down, or with peers of wire version 3 that have pruned the epoch.

**What remains.** The reply is still 404 if a member falsely states first a sync and then a lower round while no honest holder is connected, or, without the mesh, if
most dialed peers lack the round. Excluding the first takes a statement of every member, so one stopped member would prevent every 404.

No rule after the restart closes the second case. Take a run in which the round never existed, and the unreachable peers have left for good. The node has the same disk and
receives the same statements, so it gives the same reply; a 503 there would be permanent for every epoch whose committee has left.

Two rules before the crash are untried. Serving only after the node's own sync closes both cases, but a stalled disk then withholds every round. Serving only on the statements of
`2f+1` members closes the first, but one stopped member of four then has that effect.

**Tests.** `beaconservice.TestRoundServedWithAStalledDiskIsKnownAfterACrashWithoutPeers`, `beaconsim.TestServedRoundIsNeverNotFoundAfterACrashWithAStalledDisk`,
`beacon.TestPeersWithoutAHighestRoundEndTheRecovery`. `TestServedRoundIsNotDeniedAmongPeersThatLackIt` is the expected failure.
