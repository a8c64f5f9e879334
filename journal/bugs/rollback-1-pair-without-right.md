# rollback-1, upgrade-1: after a rolling upgrade, the active machine of a pair lacks the voting right

**Open. Found by** a model that tested upgrades. With `f` others down, the epoch failed. The node lists `takeover_unconfirmed` until its operator confirms.

**Cause.** The machine in standby took over while the active one was stopped.

| Bug | Case | Tried | Expected failure |
|---|---|---|---|
| rollback-1 | It did so under the third release, after a rollback. The next upgrade loads the missing right of its standby. | That stored state beside an uncontested own record counted as an upgrade. | `TestTakeoverDuringRollbackGivesNoSecondRight` |
| upgrade-1 | It did so upgraded, and so without the right. The other machine yielded, and was upgraded in standby. | An upgrade gave the right to a directory that had yielded to a record with the fail-back mark, which then released it. | `TestUpgradedDirectoryReleasesRightToFailback` |

**Why it stays.** Both fixes were undone, because they gave [two holders and two outcomes](upgrade-4-two-holders.md).
Rejected by reasoning: a right that its directory can only release. After a mark by chance, that release ends the holder's votes, or reaches a third machine.
