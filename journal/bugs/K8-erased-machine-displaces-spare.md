# A replaced machine that boots with an empty disk displaces the spare

**Open. Found by** a model that read the journal and the documented limits.

**Cause.** A key file and an empty directory are all that a spare has.

**Why it stays.** A spare must take over, and may run on any address, also a former one. The displaced process releases the [voting right](operator-1-failover-in-partition.md), so nothing conflicts, and the new one derives the same shares.

**Test.** `TestErasedOldMachineDoesNotDisplaceSpare`, an expected failure.
