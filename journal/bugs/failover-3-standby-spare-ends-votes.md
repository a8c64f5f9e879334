# A spare that only stood by ended the holder's votes

**Found by** a model that tested the [voting right](operator-1-failover-in-partition.md). With `f` others down, the epoch got no key.

**Cause.** The holder took every superseded record for that of a newer copy of itself.

**Fix.** A record that is marked as signed without the right changes nothing.

**Test.** `TestHolderKeepsVotingInRunningCeremony`.
