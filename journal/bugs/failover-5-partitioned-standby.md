# A partition of the machine in standby ended the holder's votes

**Found by** a model that tested the [voting right](operator-1-failover-in-partition.md). With `f` others down, the epoch got no key.

**Cause.** That machine took over, and after the heal the holder yielded in the middle of a ceremony.

**Fix.** Such a takeover has its own mark, and a holder supersedes it, at most three times in a row. A directory that obtains the right signs an unmarked record. Under a shared DNS name the holder can still yield.

**Test.** `TestHolderKeepsVotingInRunningCeremony`.
