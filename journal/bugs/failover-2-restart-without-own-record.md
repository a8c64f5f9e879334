# Each restart of a restored node without an address ended its votes

**Found by** a model that tested the [voting right](operator-1-failover-in-partition.md). With `f` others down, the epoch got no key.

**Cause.** The predecessor's record stayed the highest, so each start was a new takeover.

**Fix.** The record from which the directory took over does not contest one without an own record.

**Test.** `TestHolderKeepsVotingInRunningCeremony`.
