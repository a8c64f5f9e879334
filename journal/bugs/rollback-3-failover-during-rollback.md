# rollback-3: a failover during a rollback gave two voting rights at the next upgrade

**Found by** a model that tested upgrades. Holder A was rolled back to the third release, and yielded to spare B. After both were upgraded,
a partition gave both outcomes (2 of 2 runs).

**Cause.** The third release left A's stored right unchanged. B had stored none, so its upgrade gave it one, although its directory held the file `spare`.
A pair without an address record needs no rollback for that: the third release stores no sign of A's standby, so the upgrade gives A a right too.

**Fix.** An upgrade gives no right to a directory with that file, as `SPARE_MAY_BE_FIRST` in `spec/failover.pml` requires. B obtains it by A's release, or by a confirmation.

**Cost.** If A has stored no right, B lists `takeover_unconfirmed` until its operator confirms. B does not vote in a ceremony that started before it obtained the right.

**Procedure.** A model that tested this fix lost a key by upgrading B during a ceremony. It also got both outcomes by confirming B and then starting A,
as the upgrade steps suggested (2 of 2 runs each). The runbook now gives the order. Its first version also declared the spare of a pair
whose old machine has no right to release, which left neither with it.

**Open.** Without the file, B looks like any upgraded node, and both have the right. The same holds if A was off during the failover ([failover-12](failover-12-second-holder-ends-votes.md)).
Rejected by reasoning: A drops a stored right if it starts with a contested record. A holder of this release that restarts before its release has the same disk, and would lose the only right.

**Test.** `TestFailoverDuringRollbackGivesNoSecondRight`. Its undeclared spare is an expected failure.
