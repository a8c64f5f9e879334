# A spare with `auto` that restarted before its first address stayed in standby

**Found by** a model that tested the [voting right](operator-1-failover-in-partition.md).

**Cause.** Its disk held the predecessor's record and no own one, like that of a process that has yielded.

**Fix.** A directory stores the version from which it took over until it yields. Only a higher record contests it.

**Test.** `TestSpareThatRestartsBeforeItsFirstAddressTakesOver`.
