# operator-9: a failure's `missing` became empty when those members returned

**Found by** a model that tested the operator's tools.

**Symptom.** Three of seven members stopped before the first agreement. The failed epoch listed them until they restarted, and again after its cancellation.

**Cause.** If an agreement had lacked votes, the list came from the current connections.

**Fix.** The ceremony's summary stores once which members answered when it ended, and which messages it held. A model that tested the first version, which lacked the messages, saw the reason change when dealings arrived after a heal (retention-7). The aborts alone would not do, because a returning member can still sign one. A node that has just
started records it once it has caught up, or after 20 s. A process that started after the deadline records who has aborted, because its connections say nothing about that time; a model that tested upgrades saw an upgrade blame a healthy member (links-2). Until then, and for archived epochs of earlier releases, the list names the members without an abort.

**Cost.** Four bitmaps in the summary, which earlier releases ignore.

**Tests.** `TestMembersPresentAtDeadlineOutlastReconnectionAndRestart`, `TestFailureNamesTheMembersThatStoppedIt`.
`TestLaterProcessTakesPresenceFromAborts` covers links-2.

**Seen once more,** by a model that checked a history: one process's `missing` for a failed epoch fell from four members to three. It is not traced.
