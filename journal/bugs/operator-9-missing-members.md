# operator-9: a failure's `missing` became empty when those members returned

**Found by** a model that tested the operator's tools.

**Symptom.** Three of seven members stopped before the first agreement. The failed epoch listed them until they restarted, and again after its cancellation.

**Cause.** If an agreement had lacked votes, the list came from the current connections.

**Fix.** The ceremony's summary stores once which members answered when it ended. The aborts alone would not do, because a returning member can still sign one. A node that has just
started records it after 20 s. Until then, and for archived epochs of earlier releases, the list names the members without an abort.

**Cost.** One bitmap in the summary, which earlier releases ignore.

**Tests.** `TestMembersPresentAtDeadlineOutlastReconnectionAndRestart`, `TestFailureNamesTheMembersThatStoppedIt`.
