# Tests replaced by the sync by bitmaps

| Test | Change | Reason |
|---|---|---|
| `TestCatchUpFetchesEachMessageOnceAndReadsFewInventories` | Now `…AndSyncsWithFewPeers`, at 1,000 members instead of 300. It still requires each message once, allows no hash list instead of eight, and requires all peers only if a rule needs them. | A catch-up no longer syncs with every peer at once. `TestRemainingQueuedPassesRunWithinBudget` shows that the others follow. |
| `TestPageOmitsEqualGroups` | Now `TestPageOfReleaseOmitsEqualGroups`, on the second pass with a peer of 32be1b4. `TestConflictListsOnlyItsGroup` covers new peers. | The first request to an unknown peer has no digests. |
| `TestPassEndsAlthoughNothingIsAdmitted` | It expects an exact number of copies for each `Need`: 2 by hash as before, and 3 if a fetch by author goes first. | |
| `TestOnePassFetchesMessagesThatDependOnLastPage`, `TestTwoPeersCannotWithholdMessageAlternately`, `TestRebuildIsCountedWhenDigestsMatch` | Each runs with summaries and with pages. The last requires at least the work of the rebuild instead of exactly that, and no longer checks `isDifferent`. | A reply's encoding counts too. A peer that lacks its share now always gets a pass. |
| `TestNextProposerLearnsLockWithoutSync` | The network also drops the other members' precommits. The assertion is the same, and the seeded bug `ceremony/forwards_no_lock` still fails it. | A lock is now forwarded so early that round 0 decided, and there was no second proposal to check. |
| The strategy `false_inventories` | It lies in a summary or in a page, at random. | |
| `TestHonestProcessesAgreeOnKey/withheld_fetch_replies` | The malicious members also withhold their dealings, besides their votes. | In a full mesh no honest member fetched anything, so the strategy had no occasion to act. |
