# failover-24: a release from before a confirmation gives a second voting right

**Found by** a model that tested the attempt at [failover-22](failover-22-release-lost-at-takeover.md). Spare B missed the release of A.
The operator stopped A, confirmed at B, and later failed over to C. A then started in a partition with B, and the epoch had both outcomes (2 of 2 runs).

**Cause.** A confirmation left the expected releases valid, so B took the right a second time.

**Fix.** A confirmed process discards its expected releases in the commit that passes the right on. It keeps only that of the current record, if the record is newer than
the confirmation, because the addressee can return the right under it. Until then a release still moves the date of the held right, because A may have voted.
A restart of a holder has always discarded them.

**Cost.** If the right passes to a process whose record predates the confirmation, or comes from a slow clock, it cannot return before there is a newer record.

**What remains.** A machine that was confirmed to be off and runs again is still a second holder if it never released the right, or if its release reaches
another such machine. A partition can hide the confirmation from both. That is a case of [K3](K3-conflicting-votes.md).
Its late release also ends the spare's votes in a running ceremony: `TestReleaseFromBeforeConfirmationKeepsDateOfRight` is an expected failure.
A release carries no time, so the spare cannot tell whether A voted after the confirmation.

**Tests.** `TestReleaseFromBeforeConfirmationGivesNoSecondRight`, `TestConfirmedHolderDiscardsStaleReleasesWithItsRight`, and `KEEP_STALE_RELEASE` in `spec/failover.pml`.
