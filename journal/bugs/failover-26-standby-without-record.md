# failover-26: without an address record, standby did not survive a restart

**Found by** a model that tested the runbook, on a validator with `auto` and no inbound port. The old machine restarted during a ceremony and displaced the spare,
which released the right back. With `f` others down, the epoch timed out (2 of 2 runs).

**Cause.** Only a contested record made a process start in standby. Of two active processes without a record, the earlier one yields.

**Fix.** A directory without an own record also starts in standby if its stored right shows that it has yielded. The checker of `gossipsim` had the old rule, and now requires this one.

**Cost.** If the other machine is off, such a start needs two rounds of probes to become active. So does the upgrade of a declared spare without a record.
Like every takeover, that one discards a release that is still undelivered, and the pair then needs a confirmation.
The fix caused [failover-27](failover-27-restarted-standby-displaces-holder.md).

**What remains.** An old machine that was off during the failover has not yielded, and still looks like a spare, as in [K8](K8-erased-machine-displaces-spare.md).

**Test.** `TestStandbyWithoutRecordSurvivesRestart`.
