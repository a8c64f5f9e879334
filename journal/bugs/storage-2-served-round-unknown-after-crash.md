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

**Second fix.** Without the mesh, the dialed peers may be cut off too, and lack the round. They now end the 503 only while the active epoch's rounds reach the node.
A model that tested this showed that one old chain-paced round from a slightly less lagging peer passed for that, so the own chain node must also have released the round.
The cost: a restarted node that reaches too few members replies 503, not 404, while no beacon runs, and with chain pacing until its chain node releases a new round.
So `TestServedRoundIsNeverNotFoundAfterACrashWithAStalledDisk` now starts a next epoch before it expects the end of the 503.

**What remains.** The reply is still 404 if the node reaches no honest holder, and:

| Case | Why it stays |
|---|---|
| A member falsely states first a sync and then a lower round. | Serving only on `2f+1` statements closed it, and was undone: a member of four with a stalled disk then served nothing beside one member that was down, unconnected or of an earlier release. Awaiting every member's statement after the start would let one stopped member prevent every 404. |
| Without the mesh, most dialed peers lack the round, although the active epoch's rounds reach the node. A chain node that replays the release of a lagging peer's newest round passes for that too. | In a run in which the round never existed, and the unreachable peers have left for good, the node has the same disk and receives the same statements. A 503 there would be permanent for every epoch whose committee has left. |

Serving only after the node's own sync would close both, but one stalled disk alone would then withhold every round from its chain node, as in
[beacon-8](beacon-8-stalled-read-stops-gossip.md).

**Tests.** `beaconservice.TestRoundServedWithAStalledDiskIsKnownAfterACrashWithoutPeers`, `beacon.TestPeersWithoutAHighestRoundEndTheRecovery`, and in `beaconsim`
`TestServedRoundIsNeverNotFoundAfterACrashWithAStalledDisk`. `TestServedRoundIsNotDeniedAmongPeersThatLackIt` and `TestOldRoundOfALaggingPeerDoesNotEndTheRecovery` fail
without the second fix. `TestFalseStatementsHideNoServedRound` and `TestServedRoundIsNotDeniedBesideAnotherBeacon` are the expected failures.
