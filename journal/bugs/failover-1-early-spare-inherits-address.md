# A spare that waited for the old machine's IP aborted a confirmed ceremony

**Found by** a model that tested the [voting right](operator-1-failover-in-partition.md). Both certificates existed.

**Cause.** An inherited right counted from the start of the process, although the IP can arrive later.

**Fix.** It counts from the lookup, and only a loopback IP [passes it on](K3-conflicting-votes.md).

**Test.** `TestEmptyDiskOnSameLoopbackAddressInheritsVotingRight`.
