# failover-27: without an address record, a restarted standby machine later displaced the holder

**Found by** a model that tested the fix of [failover-26](failover-26-standby-without-record.md), which caused it. The machine in standby restarted between ceremonies,
and took over while the holder was cut off for 26 s. The holder then yielded and released its right. With `f` others down, the epoch timed out (2 of 2 runs).

**Cause.** Of two active processes without an own record, the earlier one yielded, whichever had the right. A holder overrides a fail-back only by its record.

**Fix.** A takeover from standby is tentative until a deciding round finds another process. Meanwhile a process without the right and without an own record acts
like a contested one: it yields to any active process, and answers relayed challenges as if in standby. Once it has found a process, the nonces decide again,
so two such processes do not both stay active. The rules that move the right are unchanged.

**Cost.** None seen. In real runs, one process was in standby 5 to 36 s after the partition.

**What remains.** The state is not stored. A machine that restarts after its takeover, and before the holder returns, looks like a spare, as in [K8](K8-erased-machine-displaces-spare.md).
A second machine in standby ends the tentative state early, so the holder still yields (2 of 2 runs of a model that tested this fix).
`TestHolderWithoutRecordKeepsRightBesideTwoMachinesInStandby` is an expected failure. No fix was tried. It also yields to a single one whose port is open, also before failover-26's fix.

**Tests.** `TestHolderWithoutRecordKeepsRightAfterPartition`, `TestOneOfTwoTentativeTakeoversStaysActive`.
