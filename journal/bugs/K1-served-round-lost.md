# K1: a served round was lost for good

**Found by** a model that read the documented limits; models that tested the beacon and the reference chain showed it on real processes.

**Symptom.** All nodes served rounds 2 to 5 and crashed. If the epoch was then cancelled, or the chain repeated no release for it, the rounds were
404 everywhere, although blocks included them.

**Cause.** Rounds shared one commit per 10 s and were served before it. Releases are only in memory, so nobody signed them again.

**Fix.** `beacon/durability.go` withholds a round from replies and events until its sync, which starts at once. Signing and forwarding do not wait.
If the sync takes over 1 s, the node asks its peers what they have synced.

| Whose statement suffices? | Decision |
|---|---|
| One peer's | Rejected: one liar undoes the rule. |
| More than `f` members' | Chosen. |
| The same for a non-member, which dials them | Rejected: slow disks on many of 2,000 nodes would fill the members' 160 short-lived slots. |
| Most dialed gossip peers, on a node without the mesh | Chosen. It is weaker: with a third malicious, 5 of 8 random peers lie for about 9% of nodes. A loss then still takes that node's stalled disk and a crash of every honest holder before its sync. |

**Cost.** One commit per round: 86,400 a day at one round per second, which an earlier measurement put at 2.9 GB of writes against 0.33 GB. A round
is served one commit later. A tester's ceremony beside a 1 s beacon took 10.1 s instead of 4.0 s with syncs of 200 ms (one run). A node whose disk
stalls serves no new round if it reaches too few peers of wire version 4.

**Wrong guess.** The queries were thought cheap because they back off. Under CPU overload every sync is late, and they became most of all frames, so
the limiter of [record-1](record-1-beacon-overload.md) covers them.

**Tests.** `beaconsim`: `TestServedRoundsSurviveACrashOfAllNodesAndACancellation`, `TestNodesWithStalledDisksServeRounds`,
`TestFalseSyncStatementsServeNoRound`. Its random scenarios stall disks, and check that an honest disk holds every served round.
