# rollback-1, upgrade-1: after a rolling upgrade, neither machine of a pair had the voting right

**Found by** a model that tested upgrades. With `f` others down, the epoch failed. In both cases the machine in standby took over while the active one was stopped.

| Cause | Fix | Test |
|---|---|---|
| It did so under the third release, after a rollback. The next upgrade loaded the missing right of its standby. | That stored state beside an uncontested own record counts as an upgrade. This release never stores the two together. | `TestUpgradeAfterRollbackGivesRightToActiveDirectory` |
| It did so upgraded, and so without the right. The other machine yielded, and was upgraded in standby. | An upgrade gives the right to a directory that has yielded to a record with the fail-back mark. It then releases it. | `TestUpgradedDirectoryReleasesRightToFailback` |

**Cost.** An earlier release's version has that mark by chance for 1 record in 128, which brings back [failover-4](failover-4-standby-upgrade-ends-votes.md).
A directory that an earlier release would let vote gets the right even if a holder is cut off or stopped, as in [failover-12](failover-12-second-holder-ends-votes.md).

**What remains.** By reading, the first case needs `confirm-takeover` without an own record, and the second under a shared DNS name or without a record.
