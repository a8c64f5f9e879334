# upgrade-3: an active node without an own record gets no voting right at its upgrade

**Open. Found by** a model that tested upgrades. Under the third release, a validator with `auto` got a new disk on a machine without an inbound port.
After the upgrade it lists `takeover_unconfirmed` until its operator confirms.

**Cause.** Its disk holds the predecessor's record and no own one. The third release stores the same in a directory that has yielded to a running process.

**Why it stays.** Only a timeout without an answer could tell the two apart, and that gives a second right to a machine in standby that is cut off from the holder:
`RIGHT_AFTER_TIMEOUT` in `spec/failover.pml`. No code was tried.

**Test.** `TestUpgradedDirectoryWithoutOwnRecordNeedsConfirmation` is an expected failure, and requires the safe result.
