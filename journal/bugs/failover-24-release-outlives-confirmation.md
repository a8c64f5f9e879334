# failover-24: a release from before a confirmation gives a second voting right

**Open. Found by** a model that tested the attempt at [failover-22](failover-22-release-lost-at-takeover.md). Spare B missed the release of A.
The operator stopped A, confirmed at B, and later failed over to C. A then started in a partition with B, and the epoch had both outcomes (2 of 2 runs).

**Cause.** A confirmation leaves the expected releases valid, so B takes the right a second time. It needs a machine that runs again after the
operator has confirmed that it is off, which also gives two holders if that machine never released the right.

**Not attempted.** B cannot just ignore that release: while it holds the right, the release must move the right's date, because A may have voted.
It could discard the release when it passes the right on.

**Test.** `TestReleaseFromBeforeConfirmationGivesNoSecondRight` is an expected failure.
