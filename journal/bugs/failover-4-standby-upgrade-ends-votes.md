# An upgrade of the machine in standby ended the holder's votes

**Found by** a model that tested the [voting right](operator-1-failover-in-partition.md). With `f` others down, the epoch got no key.

**Cause.** Every upgraded directory got the right, so this one released a second.

**Fix.** A directory with a contested record gets none.

**Test.** `TestHolderKeepsVotingInRunningCeremony`.
