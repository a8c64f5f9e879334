# A spare that was opened early aborted a confirmed ceremony

**Found by** a model that tested the clients. An embedded node was opened before `ceremony_start`, and run after it.

**Cause.** The process's age counted from `Open`, although it has no connection before `Run`.

**Fix.** The age counts from `Run`. Such a spare also lacks the [voting right](operator-1-failover-in-partition.md).

**Test.** `TestProcessThatRunsLateNeverAborts`.
