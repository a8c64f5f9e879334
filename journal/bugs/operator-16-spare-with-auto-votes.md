# A spare with `auto` voted beside the old machine

**Found by** a model that tested the operator's tools. Two prevotes of one round were evidence against the validator.

**Cause.** A process without an own record is active while it searches for its address.

**Fix.** It lacks the [voting right](operator-1-failover-in-partition.md) until the old machine has released that.

**Test.** `TestRandomFailoversGiveOneOutcome`, `TestVotingRightLimitsSignatures`.
