# upgrade-4: an upgrade gave both machines of a pair the voting right

**Found by** a model that tested the fixes of [rollback-1 and upgrade-1](rollback-1-pair-without-right.md). In a partition, one member reported `succeeded`
and another `failed`, with evidence against the honest validator. Without one, the upgrade ended the holder's votes in a running ceremony.

| Cause | Test |
|---|---|
| A directory in standby got the right if the highest record had the fail-back mark. An earlier release's version has that mark by chance for 1 record in 128. | `TestUpgradeInStandbyGivesNoRightBesideFailbackRecord` |
| A directory that had taken over during a rollback got the right, while the stopped holder's disk kept its own. | `TestTakeoverDuringRollbackGivesNoSecondRight` |

**Fix.** Both rules are removed. A stored right always applies, and a directory with a contested record gets none.

**Cost.** rollback-1 and upgrade-1 are open again.
