# operator-9: a failure's `missing` became empty when those members returned

**Found by** a model that tested the operator's tools.

**Symptom.** Three of seven members stopped before the first agreement. The failed epoch listed them until they restarted, and again after its cancellation.

**Cause.** If an agreement had lacked votes, the list came from the current connections.

**Fix.** The ceremony's summary stores once which members answered when it ended, and which messages it held. A model that tested the first version, which lacked the messages, saw the reason change when dealings arrived after a heal (retention-7). The aborts alone would not do, because a returning member can still sign one. A node that has just
started records it once it has caught up, or after 20 s. A process that started after the deadline records who has aborted, because its connections say nothing about that time; a model that tested upgrades saw an upgrade blame a healthy member (links-2). A cancelled or pruned epoch without the record names the members without an abort.

**Cost.** Four bitmaps in the summary, which earlier releases ignore.

**Tests.** `TestMembersPresentAtDeadlineOutlastReconnectionAndRestart`, `TestFailureNamesTheMembersThatStoppedIt`.
`TestLaterProcessTakesPresenceFromAborts` covers links-2.

**Seen once more,** by a model that checked a history: one process's `missing` for a failed epoch fell from four members to three. That run was not repeated, but four paths
could change a reported list, and each is closed:

| Path | Fix | Test |
|---|---|---|
| Before the record, the list followed the messages that a restarted process was still fetching. | No list until then. | `TestMissingMembersAreReportedOnlyWhenFinal` |
| The record was reported before its commit, so a crash replaced it. | It is synced and then published. | `TestProgressAtEndIsVisibleOnlyAfterSync` |
| A retired epoch had no timer, so the record waited for any later event. | A wake time. | `TestRetiredEpochRecordsProgressAtEnd` |
| A failure certificate added aborts to a cancelled epoch without a record. | The record precedes the certificate. | `TestLateCertificateKeepsProgressOfArchivedEpoch` |

This costs one sync per failed epoch, and a restarted process shows `failed` without `missing` for up to 20 s.

**Two regressions of that fix,** found by a model that tested it. A retired failed epoch gets no runner, so after an upgrade or an absence it never showed
`missing`; it now uses the stored progress, which can still change if a peer later makes it load the ceremony. And the record caused no event, so the list of epochs kept
the earlier `reason`; it now causes one. `TestReturningMemberNamesTheMissingMembersOfAFailure` failed without the first fix. Only the tester's script showed the second.
Another model found the list stale if the epoch retires by the clock, so such a summary is not cached (`TestSummaryOfUnexplainedFailureIsNotCached`).
