# Replaced tests of the ceremony

The rules: **M**, failure needs a majority; **T**, the tenure of a directory replaces the voting right; **C**, a wrong clock is a fault, without relayed
readings, proxies or histories; **O**, no code for older nodes.

## `internal/protocol/ceremony`

| Test | Rule | Now |
|---|---|---|
| `TestVotingRightLimitsSignatures` | T | `TestTenureLimitsSignatures` |
| `TestForgottenVoteEndsVotingAcrossRestarts` | T: an active directory adopts the vote | `TestActiveDirectoryAdoptsForgottenVote` |
| `TestFalseClocksDoNotBackdateVotingRight`, `TestConfirmationNeedsRightSinceBeforeDeadline`, `TestFastClockOfOneMemberStopsNoVote` | T, C: no peer's clock dates a directory | `TestTenureLimitsSignatures`, `TestFirstDirectoryKeepsItsVoteAcrossRestart` |
| `TestMemberThatFindsAnotherInstancesMessageNeverAborts` | T: a spare's report does not prevent an abort | `TestMemberThatFindsAnotherInstancesVoteNeverAborts`; `ceremonysim`'s `TestActiveDirectoryAbortsAfterStandby` |
| `TestRestartedMemberAbortsOnlyAfterCatchUp` | M | `TestRestartedMemberAbortsOnlyAfterSyncWithMajority`, `TestFailureCertificateIsAssembledFromMajority`, `TestFailureCertificateWithFPlusOneAbortsIsAdopted` |
| `TestRetiredEpochRecordsProgressAtEnd` | M | Delivers three aborts instead of two. |
| `TestClockCorrection`, `TestConfirmationNeedsMedianClock` | C: peers never advance the deadline, and nothing is remembered | `TestDeadlineNeedsOwnClockAndMedian`, `TestClockOfDisconnectedMemberIsForgotten`, `TestConnectionChangesReadNoClocksPerEvent` |
| `TestUnconfirmedOffsetsDoNotTurnClockBack` | C: the ceremony gets only confirmed offsets | The case "no peer" of `TestDeadlineNeedsOwnClockAndMedian`; `transport`'s tests of `GetConfirmedClockOffset` |
| `TestUnansweredClockQueryEndsDisputeWithinSeconds`, `TestLastClockQueryExpires`, `TestOnlySignedReadingsOfCurrentQueryEndDispute`, `TestRelayForwardsOneClockQueryAndOneReadingPerAuthor`, `TestProxyQueriesTakeTurnsOncePerInterval`, `TestProxyTakesNoWitnessOrClockFromForwardedReading` | C | `ceremonyrunner`'s `TestFrameOfAnotherReleaseCostsNothing` |
| `TestHistoryWithAnyHigherCounterDoesNotEndCatchUp`, `TestOnlyFreshSignedHistoryOfThisMemberEndsCatchUp`, `TestHistoriesDoNotCountOnIncompleteDisk` | C | `TestCatchUpWithFewLinksNeedsRedialTimeAndEveryConnectedMember`, `TestMemberWithoutAnswersNeverCatchesUp` |
| `TestOnlyAbortOfThisDirectoryReplacesProgressAtEnd` | O | None |
| `TestVersion1RequiresNoDealingOfBlockedMember` | O | `TestOnlyDealingOfBlockedMemberIsRequired` |

## `test/sim/ceremonysim`

| Test | Rule | Now |
|---|---|---|
| `TestDoubleSignerCompletesOnlyOneCertificate`, `TestFalseClocksDoNotStopMemberSixLinksAway` | M; C | No longer expected failures. |
| `TestRestartedMemberResumesWithWitnessSixLinksAway` | C | `TestRestartedMemberResumesOnLongPath`, which passes |
| `TestSuccessReplacesFailureAfterDoubleSignature` | M | `TestBothCertificatesNeedEnoughDoubleSigners` |
| `TestSideOfFPlusOneDeclaresFailureAfterRestart`, `TestSideOfFMembersDeclaresFailure` (expected failures) | M | `TestMajorityDeclaresFailureAfterRestart`, `TestOnlyMajorityDeclaresFailure` |
| `TestMembersThatStartAfterCeremonyStartDeclareFailure` (expected failure) | A disk that may be a backup does not abort. | `TestMembersThatStartAfterCeremonyStartTimeOut` |
| `TestOutcomeWithOfflineMembers` | M | Expects `timed_out` of 2 in 4. |
| `TestFailoverLeavesNoEvidence`, `TestRandomFailoversGiveOneOutcome` | T | A conflict is permitted if both directories were active at the announcement. `TestRandomFailoversOfAllMembersGiveOneKeyAndOutcome` and `tenure_test.go` are new. |
| `TestRestoredMemberWithSlowClockDoesNotConfirmAfterAbort` | C, M | `TestRestoredMemberWithSlowClockCausesNoSecondOutcome` |
| `TestIsolatedMemberRemembersThatDeadlineHasPassed` | C | `TestSlowClockCausesNoSecondOutcome` |
| `TestFalseClocksDoNotLetSlowMemberConfirmLate` | C | The member has a right clock and all links, and finishes 5 s late. |
| `TestFalseClocksDoNotStopMemberWithOneHonestLink` | C: a wrong clock beside `f` malicious members is one fault too many | The member has a right clock in all seeds. |
| `TestFastClockDoesNotStopMemberWithOneAnsweringPeer` | The same | `TestFastClockDoesNotStopMemberWithOneLink`, with `f` members down |
| `TestProxyDelayDoesNotEndVotingEarly` | C | `TestRestartedMemberWithOneLinkVotesUntilDeadline`, with the same scenario |
| `TestProxyDelayShortlyBeforeDeadlineDoesNotEndVotingEarly` (expected failure), `TestProxyQueryFloodDoesNotStopRestartedMember` | C | The first has none: it leaves less than the catch-up's 20 s. The second, without its flood, is `TestSilentMembersDoNotStopRestartedMemberOnPath`, the expected failure [catch-up-1](../bugs/catch-up-1-silent-peers-block-catch-up.md). |
| `TestHistoriesDoNotLetMemberForgetItsVotes` | C | `TestMemberWithFewLinksAdoptsItsVotesFromOneHonestPeer` |
| `TestDependentMessagesDoNotPreventKey`, `TestDependentMessagesDoNotPreventLateShare` | O | Without a node of wire version 2. |

The checkers and the random scenarios changed too, so each seed now gives another scenario.

| Part | Rule | Now |
|---|---|---|
| `checkAbort`, `checkCertificate`, `findOutcome` | M | A majority instead of `f+1`. `requireCommonOutcome` also requires that a connected majority fails. |
| `checkExclusion` | M | Also requires `floor(n/2)+1-f` double signers. Random runs no longer reach both certificates, so that path left `ListPaths`. |
| `isPastDeadline` | C | Applies only if the member's own clock has passed the deadline, and the right clocks that it is connected to outnumber the slow ones. At most `f` slow ones no longer suffice. |
| `checkCatchUp` | C | Accepts one source after 20 s, and requires the adopted votes if any source is correct. |
| `checkSigningConditions`, `dateNewDirectory` | T | A later directory signs no vote. Two directories that date themselves before the announcement may conflict. |
| `checkOldestFields`, `planVersions`, the exception in `checkInclusion` | O | Deleted. |
| `splitOutcome`, `byzantineFaults` | M, T | Up to a majority is slow. `empty_disk_and_missed_record` is new. |

## Elsewhere

| Test | Rule | Now |
|---|---|---|
| `ceremonyrunner`: `TestLoadDeletesSurplusVariantsOfFloodedDatabase` | O | `TestLoadSkipsSurplusVariantsOfFloodedDatabase` |
| `ceremonyrunner`: `TestBacklogFollowsCorrectedClock` | C | Without the clock that is behind. |
| `ceremonyrunner`: `TestOwnMessageLeavesOnlyAfterSync` | A start publishes the first phase. | Flushes that publication first. |
| `epochs`: `TestPruningKeepsShareCertificateAndParticipants`, `TestMembersOfRetiredEpochConnectUntilItHasACertificate` | M | The failing epoch has 3 running members of 5, instead of 2 of 4. |
| Root: `TestFailedEpochNeedsAttentionButLeavesTheNodeReady`, `TestListEpochsFollowsALateCertificate`; `process`: `TestBeaconContinuesThroughFailedEpochUntilRetrySucceeds` | M | The same. |
| Root: `TestReturningMemberNamesTheMissingMembersOfAFailure` | M | 6 of 11 abort, instead of 3 of 7. |
| Root: `TestUpgradeKeepsMissingMembersOfRetiredFailure`, `TestUpgradeKeepsMissingMembersOfEpochCancelledBeforeAbort`, and the cases without a record in `TestMissingMembersAreReportedOnlyWhenFinal` | O | None |
| `history`: the cases "aborts meet without failure" and "members never abort" | M | 3 of 4 members instead of 2. |
| `api`: the sentence for `timed_out` | M | Says that the ceremony failed. |
| Seeded bugs `ceremony/forgets_disconnected_clocks`, `ceremony/aborts_in_isolation`, `clocks/median_ends_no_ceremony`, `standby/spare_votes_without_right` | C, M, T | `ceremony/reads_clocks_per_event`, `ceremony/aborts_in_minority`, `ceremony/minority_certifies_failure`, `ceremony/catches_up_before_pending_sync`, `clocks/half_of_clocks_end_ceremony`, `standby/later_directory_votes`, `standby/first_directory_votes_without_quorum` |
| `spec/deadline.pml`, `restore.pml`, `failover.pml`; `DOUBLE_SIGNER` of `outcome.pml`; `SPARE_WITHOUT_RIGHT`, `REACH_ONLY_MALICIOUS` and `ABORT_WITHOUT_PEERS` of `abort.pml` | C, T, M | Rewritten for the new rules. The unmutated `outcome.pml` now has the double signer. `certificates.pml` is new. |
