# A new disk with a slow clock aborted a ceremony that it had confirmed

**Found by** a model that tested the core with wrong clocks. Both certificates existed.

**Cause.** The permission to abort took the lower median of the clocks connected at that moment. With at most one connection, that is the own slow clock.

**Fix.** It takes the upper median, and needs `f` connected clocks. Cost: on an even split of the clocks, a member does not abort.

**Test.** `TestNewDiskWithSlowClockNeverAborts`.
