# Members without the voting right looked healthy to the others

**Found by** a model that tested the [voting right](operator-1-failover-in-partition.md). `f+1` of them prevented a key without `quorum_at_risk`.

**Cause.** Only the node itself knew.

**Fix.** It is a member problem, `takeover_unconfirmed`.

**Test.** `TestReplacementVotesOnlyWhenPredecessorIsKnownToBeOff`.
