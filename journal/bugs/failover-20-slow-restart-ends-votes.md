# failover-20: a restart with a slow clock ended a member's votes

**Found by** a model that tested clocks. With `f` others down, the epoch failed. It needs a directory that is not the validator's first.

**Cause.** The date of the right looked like the future, so the node stored the present instead. The clock's correction then moved it to the time of the restart.

**Fix.** The stored date stays. The process uses the earlier of it and its own start, on the current clock.

**Cost.** If a clock that was ahead has stored the date, each restart before that date ends the votes in a running ceremony, and not only the first.

**Tests.** `TestHolderKeepsVotingInRunningCeremony`; `TestRightFromFastClockCountsFromRestart` guards the other direction.
