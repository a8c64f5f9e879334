# Audit of the handover, the beacon, the ceremony and the store

A model that wrote none of this code read the production code of `internal/service/{epochs,registry,beaconservice,ceremonyrunner,commitqueue}`,
`internal/protocol/{handover,beacon,ceremony,transcriptsync,agreement}`, `internal/system/{store,pacer,selfexec,cgroup}` and the root
package's epoch and beacon wiring, at 2a7483d. It was one reading with directed tests, not a proof. Later changes to the agreement and
the readiness rules are not covered. The same model wrote the fixes, and [another](#second-review) reviewed them. The audit found no way to two keys,
to a conflicting signature or to a lost share.

## Fixed

| Finding | Why the tests missed it | Test |
|---|---|---|
| At a thread limit the process that checks the database crashes. The node called an intact file corrupt, and advised moving it away, with its shares. Seen in 3 of 36 starts under `prlimit --nproc` of 9 to 14. | Only damaged files crashed the check. | `TestCrashFromResourceLimitIsNoCorruption`, on the crash's text; written with the fix |
| A node whose clock alone was ahead answered 410 for the newest round of an epoch that it still held (G10). The promise check found this; the reading had passed over that path as harmless. | The test asked for a stored round by number only. | `TestRoundsStopAtTheNextEpochAndArePruned` |
| A commit that spanned a pause or stall of 10 minutes set the latency to 10 minutes. A request sent before the next commit was repeated after 40 minutes, and blocked other syncs with its peer, so a returning member stayed without its share (G6). | No test lost a request just after a stall. The first two versions of the new test also passed: the next commit resets the latency within 200 ms. | `TestStalledCommitDoesNotPostponeLaterRetries`, `TestLatencyFollowsSlowDiskButNotOneStall` |
| A shared directory as `--data`, such as `/tmp` under root, lost its access for other users. | Only private directories were tried. | `TestOpenKeepsModeOfSharedDirectory` |
| Readers without a token could occupy all 32 fetches with rounds after an epoch's end, so the fetch of a missed round was refused. Such rounds now get half. | The test checked the bound, not who gets it. | `TestRequestsAfterTheEpochsEndLeaveRoomForFetches` |
| If a cancellation returned an epoch to retention while its rounds were being deleted, the beacon kept listing them as held, and never fetched them again. | The simulator's pruning is one step. | `TestRoundsDeletedFromRetainedEpochAreFetchedAgain` |
| Each aggregation counted, charged and logged the round's earlier invalid partial signatures again: 15 for 5. | Only the excluded peers were counted. | `TestInvalidPartialIsCountedOnce` |
| After `Close`, `GetBeaconInfo` returned the store's error for an epoch that is not in memory. | The call was not in the test. | `TestClosedNodeSignsAndStoresNothing` |

Except for the first, each test failed before its fix.

No simulator runs `epochs.Manager`. `TestConcurrentCallsLeaveTheActiveEpochWithItsShare` now calls it concurrently with
certificates, cancellations, reads, standby and clock steps. It found nothing in 150 seeds, nor in 20 with the race detector.

## Left alone

These come from reading, and were not reproduced.

- With a `schedule`, a clock that is ahead stores a future epoch, and so freezes its `beacon_period`. If the period changes before that
  epoch, this node keeps the old one. Waiting for the median clock would delay every start.
- A member without connected members takes its own clock as the median. If it derived its share after the deadline and its clock then
  steps back, it confirms late, as 847ca2c did. Refusing would also stop a member that is cut off from confirming in time.
- An inventory of version 1 has no request ID. One that waits for a commit while its recipient restarts can complete the new process's
  pass with that one peer.
- With 4,096 effects waiting for a stalled disk, a mesh reader that receives a ceremony frame stops, and with it that connection's
  beacon frames. The member still sends its partial signatures.
- The first start after an upgrade refuses a longer `beacon_period`, but cannot detect a shorter one.
- A shared data directory without the sticky bit still loses its access for other users.

## Review of tests that were changed

| Test or rule | As strict? |
|---|---|
| `TestTwoPeersCannotWithholdMessageAlternately` | No: one of twelve orders was left. Restored. |
| `TestProposedItemIsFetchedFromProposer…` | The delay of 1 s follows the new rule and is below the request timeout. The assertion that no second peer is asked was lost; it is now in the previous test. |
| `TestInventoryRebuildIsCharged…` | No: equal digests were no longer covered. Restored as `TestRebuildIsCountedWhenDigestsMatch`. |
| `TestMemberWithEmptyDiskNeverAborts` | It gained a wrong clock, but lost the expected `timed_out`. Restored. |
| `TestAbortOutlastsBackwardClockStep` | Yes; the abort's sync is asserted in `TestAbortWaitsForSyncsAfterDeadline`. It now also asserts its preconditions. |
| `TestStandbySignsNothing` | Its text was unchanged, but under the new abort rule no member would have aborted in its steps. It now gives the member time and answers. |
| `TestRestartedMemberAbortsOnlyAfterCatchUp`, `TestLockedMemberSyncs…`, `TestBatchChecksOneFalseComplaint…`, `TestDealingFlood…` | Yes. |
| `TestOnlyComplainersReportIsAwaitedForTheWindow` | No, and not restorable: the product leaves out a slow member's complaint against the last dealer that it verifies. That is the trade-off of [readiness.md](readiness.md), not an error of the first test. |
| `TestPrunedTranscriptIsGone` | Yes. Its old setup contradicts the rule that pruning needs the peers' clocks. |
| The deleted limiter tests of the epochs and the beacon | Replaced by `TestFloodIsReadAtTheRateOfTheBudget`, `TestReconnectLoopSpendsOnlyItsOwnBudget` and `TestRequestFloodStaysWithinTheBudgets`. Only the last was read. |
| The three corrected setups in [handover.md](handover.md) and [epoch-index.md](epoch-index.md) | Judged from their descriptions. Two had not reached the behaviour under test. The third shows a real limit: a late share needs the current epoch's certificate too. |
| Beacon simulator, G8 | No: the exemption for short-lived connections also excused a required connection that was closed. Restored; seeds 1 to 600 pass. |
| Beacon simulator, G9 after a cancellation | Weaker, and accepted: rounds due within about 10 s of it have only the final check's limit. The old rule demanded a round before it was scheduled for 10 s. |
| Beacon simulator, G10 and flood; the service's standby test | Yes. The standby test still allows 4 s, because the call before it waits for 10 s. |
| The process test that also cancels the failed epoch | Judged from its description. It follows the rule that an uncancelled epoch keeps its mesh until a later one starts. |
| Split scenarios, 61bbb6d | Yes: a side above `f` must still decide, a smaller one must not abort, and the heal must still end in `failed`. |
| History checker, 61bbb6d | The exemptions match cancellation, wrong clocks and the redial time. Two gaps: departed members are checked only on nodes that showed a key, and G10 rejects only 404 after a served round, not 410 or 503. |
| Pacer and store, cfcf47d | Yes. The sum over ceremonies is now asserted in `ceremonyrunner`; the corruption tests kept every assertion. |
| Flooders that no longer deal | Yes for the ratio, since both runs now burn equally. Floods by members that also deal are no longer covered. |
| The two flood patterns that failed on shared cores and passed on a rerun | The test is unchanged, but the cores and the commit both changed, so the cause of the failures is not established. |
| Double signers that abort after confirming; clock steps that no reading saw | Yes. |
| A spare inherits its member's protocol version | Narrower: a change of version during a ceremony is left to `test/upgrade`. |
| `findAnnouncement`, 4f1fc0b | Yes: malicious members lead four rounds instead of one, and no assertion changed. |

## Second review

Another model, which wrote none of the product, read the changes from 2a7483d to cc3fbd4. It found no violation of G1 to G6, and no
defect in the fixes to standby, automatic addresses, the beacon, the store and the commit queue. This too was one reading.

The agreement's changes decide only when a member proposes or asks for a round. The voting and lock rules and the messages are
unchanged. Short timeouts and objections end after round `f`, so a slow network or `f` malicious members can waste those rounds, but no
later ones. A proposer without its own item now skips its first turn, as the members of 847ca2c already expect. No mixed network was run
for this review. The random ceremony simulation passed 300 new seeds at sizes 4 to 13 and 30 at size 31, from seed 880001.

**Fixed in 196052e; it cost time only.** A malicious proposer can send its value to only the next honest proposers. They prevote it, so each later
waits 500 ms for locks, while the members that expect no lock leave a short round after 500 ms. A unit test showed these two times; the
attack was not simulated. Up to `f` short rounds can fail, an estimated 30 s at 150 members. Waiting `shortTimeout/2` in
`computeProposalTime` passed that test and the lock, excess and random simulations.

| Check or test | As strict as the documents? |
|---|---|
| Promise check: round 0 | No: any valid round passed. It must now not be older than one that the process has served. |
| Promise check: pruning | Yes for rounds. Early pruning of a transcript was probed on one node, after a failed split only. Every reply is now checked. With both additions, committee 16 passed with seed 520384186. |
| The other five changed rows of [promise-check.md](promise-check.md) | Yes. |
| 7a7fc65 | Yes: goals and limits are unchanged, and from committee 16 both stopped nodes are in the first two committees but not the last. Late shares of a retired epoch still have no promise check at 150. |
| `TestProposerWaitsForAndProposesHighestQuorum`, `TestProposalTimeoutIsShortFromThirdTimeoutUntilRoundF` | Yes: they assert the documented rules exactly, and the case without a wait has its own test. |
| `TestLoneObjectorDoesNotDefeatHonestProposers` | Its scenario was narrowed after a failure. The first one remains as `TestMemberThatIsReadyEarlyKeepsFullTimeout`, which only limits the rate of rounds and does not run to success. So one early member and `f` malicious ones can fail honest rounds during the window, which no guarantee excludes. |
| History checker, G10 | It now rejects a 410 for a served round, unless two later epochs that may have a key have started. It does not know `--retain-epochs`, and still accepts 503. `test/process` and `test/beacon` pass. |
