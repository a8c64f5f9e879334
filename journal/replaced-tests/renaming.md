# Renamed tests

The [new terms](../terms.md) changed these tests' names. No test was removed, and no assertion, limit, workload or seed changed.

| Package | Old name | New name |
|---|---|---|
| `.` | `TestCloseWithoutRunReleasesEverything` | `TestCloseWithoutRunFreesEverything` |
| `internal/protocol/agreement` | `TestLeaderlessRoundIgnoresProposalsAndTimesOutOnlyAfterQuorumOfPrevotes` | `TestLeaderlessViewIgnoresProposalsAndTimesOutOnlyAfterQuorumOfPrevotes` |
| `internal/protocol/agreement` | `TestLotteryHopTimeGrowsOnlyDuringLongRounds` | `TestLotteryHopTimeGrowsOnlyDuringLongViews` |
| `internal/protocol/agreement` | `TestLotteryRoundPrevotesLowestRankAfterTwoHops` | `TestLotteryViewPrevotesLowestRankAfterTwoHops` |
| `internal/protocol/agreement` | `TestMaliciousMinorityCannotRaiseRound` | `TestMaliciousMinorityCannotRaiseView` |
| `internal/protocol/agreement` | `TestMemberThatIsReadyAfterLeaderlessRoundStillPrevotesInIt` | `TestMemberThatIsReadyAfterLeaderlessViewStillPrevotesInIt` |
| `internal/protocol/agreement` | `TestOneRoundChangeSkipsAllSuspectedProposers` | `TestOneViewChangeSkipsAllSuspectedProposers` |
| `internal/protocol/agreement` | `TestRequestsOfFPlusOneMembersEndLotteryRoundAfterLocalTimeout` | `TestRequestsOfFPlusOneMembersEndLotteryViewAfterLocalTimeout` |
| `internal/protocol/agreement` | `TestRequestsOfFPlusOneMembersShortenOnlyLaterScheduledRoundsByAThird` | `TestRequestsOfFPlusOneMembersShortenOnlyLaterScheduledViewsByAThird` |
| `internal/protocol/agreement` | `TestRestoredMemberNeverVotesTwiceOrInEarlierRound` | `TestRestoredMemberNeverVotesTwiceOrInEarlierView` |
| `internal/protocol/agreement` | `TestRoundsAboveFaultLimitAreScheduled` | `TestViewsAboveFaultLimitAreScheduled` |
| `internal/protocol/agreement` | `TestScheduledRoundTimeoutGrowsWithVotesAndEveryFPlusOneRounds` | `TestScheduledViewTimeoutGrowsWithVotesAndEveryFPlusOneViews` |
| `internal/protocol/agreement` | `TestSecondLeaderlessRoundAwaitsEarlierValuesForTwoHops` | `TestSecondLeaderlessViewAwaitsEarlierValuesForTwoHops` |
| `internal/protocol/agreement` | `TestSecondLeaderlessRoundKeepsLock` | `TestSecondLeaderlessViewKeepsLock` |
| `internal/protocol/agreement` | `TestSilentMemberIsAwaitedOnlyBeforeRoundWithProposals` | `TestSilentMemberIsAwaitedOnlyBeforeViewWithProposals` |
| `internal/protocol/agreement` | `TestSplitLeaderlessRoundEndsWhenNothingIsAwaited` | `TestSplitLeaderlessViewEndsWhenNothingIsAwaited` |
| `internal/protocol/beacon` | `TestHeaviestRelayedPartialFitsAGossipFrame` | `TestHeaviestProxiedPartialFitsAGossipFrame` |
| `internal/protocol/beacon` | `TestInvalidPartialIsNotRelayed` | `TestInvalidPartialIsNotProxied` |
| `internal/protocol/beacon` | `TestOnlyTheFirstMembersInTheOrderAreAskedForRelays` | `TestOnlyTheFirstMembersInTheOrderAreAskedForProxies` |
| `internal/protocol/beacon` | `TestOwnPartialIsNotRelayedAboveTheMark` | `TestOwnPartialIsNotProxiedAboveTheMark` |
| `internal/protocol/beacon` | `TestOwnPartialIsNotRelayedAfterTheEpochsEnd` | `TestOwnPartialIsNotProxiedAfterTheEpochsEnd` |
| `internal/protocol/ceremony` | `TestDecidedMemberSendsPrecommitQuorumOnceToMemberThatAsksForLaterRound` | `TestDecidedMemberSendsPrecommitQuorumOnceToMemberThatAsksForLaterView` |
| `internal/protocol/ceremony` | `TestListsOfSplitRoundAreBoundedUnlessSupported` | `TestListsOfSplitViewAreBoundedUnlessSupported` |
| `internal/protocol/ceremony` | `TestLockedMemberCompletesQuorumOnceAtEachMemberThatLeavesTheRound` | `TestLockedMemberCompletesQuorumOnceAtEachMemberThatLeavesTheView` |
| `internal/protocol/ceremony` | `TestMemberReportsItsPrevotesBeforeItsRoundChange` | `TestMemberReportsItsPrevotesBeforeItsViewChange` |
| `internal/protocol/ceremony` | `TestOnlyAuthorPaysForDistantRoundChange` | `TestOnlyAuthorPaysForDistantViewChange` |
| `internal/protocol/ceremony` | `TestRoundHasNoTimeoutBeforeQuorumOfReports` | `TestViewHasNoTimeoutBeforeQuorumOfReports` |
| `internal/protocol/gossip` | `TestRelayedPrivateRecordIsSkipped` | `TestPropagatedPrivateRecordIsSkipped` |
| `internal/protocol/gossip` | `TestUnansweredRelayIsReportedUnlessItsLinkWasEvicted` | `TestUnansweredChallengeIsReportedUnlessItsLinkWasEvicted` |
| `internal/service/beaconservice` | `TestStalledReadOfRequestedRoundReleasesTheReader` | `TestStalledReadOfRequestedRoundUnblocksTheReader` |
| `internal/service/meshservice` | `TestStopReleasesAWaitingReader` | `TestStopUnblocksAWaitingReader` |
| `internal/system/store` | `TestCloseReleasesFileAfterFailedRead` | `TestCloseUnlocksFileAfterFailedRead` |
| `internal/system/store` | `TestCloseReleasesFileAfterMemoryFaultInCommit` | `TestCloseUnlocksFileAfterMemoryFaultInCommit` |
| `test/sim/beaconsim` | `TestRelaysThroughNonMembersResumeAfterARestart` | `TestProxiesThroughNonMembersResumeAfterARestart` |
| `test/sim/beaconsim` | `TestRoundKeepsItsRelaysDuringABurst` | `TestRoundKeepsItsProxiesDuringABurst` |
| `test/sim/beaconsim` | `TestStallRelaysFewRoundsOnLinks` | `TestStallProxiesFewRoundsOnLinks` |
| `test/sim/beaconsim` | `TestSubscriptionsCauseNoRelayWhileRoundsArrive` | `TestSubscriptionsCauseNoProxyWhileRoundsArrive` |
| `test/sim/ceremonysim` | `TestDelayAboveRoundTimeoutCostsFewRounds` | `TestDelayAboveViewTimeoutCostsFewViews` |
| `test/sim/ceremonysim` | `TestMemberThatIsReadyEarlyUsesUpNoRound` | `TestMemberThatIsReadyEarlyUsesUpNoView` |
| `test/sim/ceremonysim` | `TestSlowDiskOfOneNeededVoterCostsFewRounds` | `TestSlowDiskOfOneNeededVoterCostsFewViews` |
| `test/sim/ceremonysim` | `TestSplitOfRoundZeroIsHealedWithoutProposer` | `TestSplitOfViewZeroIsHealedWithoutProposer` |
| `test/sim/ceremonysim` | `TestWastefulProposerCostsOneRoundAndNoBurn` | `TestWastefulProposerCostsOneViewAndNoBurn` |
| `test/sim/gossipsim` | `TestRelayedRecordsExhaustNoBudget` | `TestPropagatedRecordsExhaustNoBudget` |

| Other names | Old | New |
|---|---|---|
| Strategies | `round_inflation`, `round_splitter`, `round_change_flood`, `relayed_round_change_flood` | `view_inflation`, `view_splitter`, `view_change_flood`, `relayed_view_change_flood` |
| Keys and values of plans | `split_rounds`, `rounds`, `round/1`, `round/2` | `split_views`, `views`, `view/1`, `view/2` |
| Subtest and coverage counter | `late_dealings_and_split_rounds`, `path/round_change` | `late_dealings_and_split_views`, `path/view_change` |
| Seeded bugs | `beacon/relays_*`, `agreement/second_round_*` | `beacon/proxies_*`, `agreement/second_view_*` |
| Model | `spec/rounds.pml` | `spec/views.pml` |
