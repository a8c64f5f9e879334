# K14: a short-lived connection outlasted its purpose

**Found by** a model, with seed 1537 of `beaconsim.TestRandomScenarios`. A member with an old disk dialed the others of a retired epoch, and the
connections were still open when it lacked no round.

**Cause.** Each dial took a fixed lease of 30 s.

**Fix.** The beacon takes leases of 8 s, and renews them every 2 s only while the epoch lacks a round.

**Cost.** Releases of an ended epoch that are more than 8 s apart each need new connections.

**Tests.** `beaconsim`: `TestShortLivedConnectionsEndWithTheLastMissingRound`, `TestShortLivedConnectionsEndWithTheirEpoch`.

The same mistake was in gossip: a link that a node had dialed to a former member, for its rounds, stayed until the epoch left retention.
`TestRoundsOfMembersThatLeftTheRegistryReachEveryValidator` failed in 6 of 12 runs, and in none of 9 once such links closed.
