# A spare yielded to a record from a clock that was ahead

**Found by** a model that tested the operator's tools.

**Cause.** A new directory signed its first record before it had seen the existing one.

**Fix.** It supersedes the record that its [lookup](operator-1-failover-in-partition.md) finds.

**Test.** `TestSpareSupersedesRecordOfClockThatWasAhead`.
