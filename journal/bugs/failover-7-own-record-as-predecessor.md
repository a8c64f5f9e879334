# A rollback and an upgrade left the only directory without the voting right

**Found by** a model that tested the [voting right](operator-1-failover-in-partition.md). With `f` others down, the epoch got no key.

**Cause.** The earlier release had sent the withheld record, and the lookup then took it for a predecessor.

**Fix.** A lookup that finds the own record is empty.

**Test.** `TestHolderKeepsVotingInRunningCeremony`.
