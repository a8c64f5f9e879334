# Replaced tests of the beacon

The tests are in `test/sim/beaconsim`, unless a package is named.

## Ends

**Replaced rule:** peers' statements stop or confirm an epoch's end. **New rule:** a member signs up to the end in its own plan. The checker
requires that of every partial signature in every scenario, as before, and no longer excuses a missing round by a stated end.

| Removed | What it asserted | Taken over by |
|---|---|---|
| `TestMembersWithoutTheirChainNodesContinueOnlyAnActiveEpoch`, `TestStatementsOfAnEndHoldAfterACancellationAndExpire`, `TestEndHoldsIfSuccessorGetsItsKeyBeforeTheEpochStarts`, `TestEndHoldsAfterCancellationOfChainPacedEpochWithARound`, `TestEndHoldsIfReplacementHasTheStartOfTheCancelledEpoch`, `TestEndHoldsAfterLateCancellation`, `TestEndHoldsUntilLateChainPacedSuccessorStarts`, `TestEndHoldsAfterPause`, `TestCommitteeWithoutChainNodesStopsAtTheEnd`, `TestIsolatedMembersExtendNoEpochAfterTheHeal`, `TestIsolatedMembersWithoutChainNodesStopAtTheEnd` (known bug retention-1) | `t` members whose chain nodes are behind stop at a stated end | `TestOnlyThresholdMembersWithStalePlansExtendAnEpoch` |
| `TestMembersThatSkipAnEpochSignOnlyUpToTheTrueEnd`, `TestBackfillingMembersConfirmNoLowEnd`, `TestEndHoldsIfSuccessorIsAnnouncedAfterLaterEpoch`, `TestEndHoldsIfOnlyLaterCommitteeStatesIt`, `TestMembersThatSkippedCancelledEpochSpreadNoOldEnd`, `TestEndHoldsIfMembersThatSkippedReplacementStateIt`, `TestEndHoldsIfEpochAfterCancelledCauseIsMissed`, `TestEndHoldsIfInsertedSuccessorIsChainPaced`, `TestEndHoldsIfRetryOfCancelledChainPacedEpochIsMissed`, `TestCommitteeThatSkippedAnEpochFollowsItsCancellation`, `TestNodeOutsideCommitteesConfirmsEndAfterChainPacedEpoch`, `TestMembersThatReturnInChainPacedEpochSignDueRounds` (ends-14); the case with skipping members of `TestChainPacedEpochAfterSuccessorKeepsScheduledEnd`; `beacon.TestRoundsBeforeUnconfirmedEndAreRequested` | A node that skipped an epoch learns the true end from peers | `TestMembersThatSkipAnEpochSignUpToTheEndInTheirPlans` |
| `TestMembersThatLackACancellationConfirmNoLastingEnd`, `TestMembersThatLackTheSuccessorConfirmNoEnd`, `TestLaterStatementsReplaceAConfirmedEnd`, `TestNodeThatReachesOnlyMembersWithoutACancellationReportsTheTrueEnd` (ends-6), `TestConfirmedEndFollowsMembersThatReceiveACancellation`, `TestConfirmedEndFollowsALaterCancellation`, `TestStatementsFromBeforeAnInsertionLeaveNoStatedEnd`, `TestMembersThatMissedCancellationSignDueRounds` (ends-12); `beaconservice.TestRoundsUpToALaterStatedEndAreUnavailable`; `beacon.TestNonMembersAgreeOnCauseOnlyIfAllDialedOnesNameIt`, `beacon.TestCancelledCauseCountsIfPeerNamesUnknownEpoch` | A confirmed end follows a cancellation that the node lacks | `TestStaggeredCancellationOfChainPacedEpochMovesTheEnd`, which stays; `TestMembersThatLackACancellationStopNoOtherMember`, which is `TestCancellationOfChainPacedSuccessorRemovesTheStatedEnd` renamed |
| `TestFalseEndOfInboundPeersStopsNoMember`, `TestOneHonestDialedPeerPreventsFalseEnd`, `TestFalseEndWithoutBothMajoritiesStopsNoMember`, `TestFalseEndOfLaterCommitteeStopsNoActiveEpoch` | Some false statements stop no member | `beacon.TestReservedPayloadsAreIgnoredWithoutACharge`: none has any effect; `TestReleasedRoundsAreSignedAfterASuccessorHasStarted` |
| `beacon.TestOwnPartialIsNotRelayedDuringWaitForStatements`, `beacon.TestOwnPartialIsNotAggregatedDuringWaitForStatements` | A computed signature is withheld while the end is in doubt | `beacon.TestOwnPartialIsNotRelayedAfterTheEpochsEnd`, `beacon.TestOwnPartialIsNotRelayedAboveTheMark`, `beacon.TestOwnPartialIsNotAggregatedAfterTheEpochsEnd` |
| Root: `TestReplayingNodeServesNoEndedEpochAsTheLatest` | The latest round is 503 if the peers report later epochs | `TestReplayingNodeServesTheLatestRoundOfItsOwnActiveEpoch` |

## 404 and 503

**Replaced rule:** an absent round is 503 until enough peers exclude it. **New rule:** it is 404 unless it is due, once the node has caught up.

| Removed | Taken over by |
|---|---|
| `TestServedRoundIsNotDeniedAmongPeersThatLackIt`, `TestServedRoundIsNotDeniedBesideAnotherBeacon` and `TestFalseStatementsHideNoServedRound` (storage-2), `TestOldRoundOfALaggingPeerDoesNotEndTheRecovery`; `beacon.TestPeersWithoutAHighestRoundEndTheRecovery`; `beaconservice.TestRoundServedWithAStalledDiskIsKnownAfterACrashWithoutPeers` | `beaconservice.TestAbsentRoundIsUnavailableUntilTheNodeHasCaughtUp` |
| `TestServedRoundIsNeverNotFoundAfterACrashWithAStalledDisk` | `TestServedRoundIsServedAgainAfterACrashWithAStalledDisk`, which requires 200 and no peer |
| `TestNodesThatMissedTheLastRoundsDoNotDenyThem`, `TestFiveNodesThatMissedTheLastRoundsDoNotDenyThem` (rounds-8), `TestStatementsBeforeAResumptionExcludeNoRound` | `TestNodesThatMissedTheLastRoundsObtainThemAfterTheHeal`, which checks all nodes and adds no link |
| `TestHealthyNetworkExcludesRoundsAfterAnUnscheduledEnd`, `TestNodeThatSkippedClockPacedSuccessorExcludesLaterRounds`, `TestNodeWithFewDialedPeersExcludesRoundsAfterAnUnscheduledEnd` (rounds-9) | `TestAllNodesConvergeOnAnUnscheduledEnd` |
| `beaconservice.TestRoundAfterAnUnscheduledEndIsUnavailableUntilMembersExcludeIt` | `beaconservice.TestRoundAfterAnUnscheduledEndIsNotDueUntilALaterOneArrives` |

## Stalled disks

**Replaced rule:** a node serves a round that enough peers have synced. **New rule:** only after its own sync. The checker required a sync on any honest
node, and now requires it on the serving one. It excuses a verified round for the node's commit time or stall, instead of until its peers' syncs.

| Removed | Taken over by |
|---|---|
| `TestNodesWithStalledDisksServeRounds` | `TestNodesWithStalledDisksForwardRoundsAndServeNone` |
| `TestMemberWithAStalledDiskServesRoundsWhileAnotherIsDown`, `TestFalseSyncStatementsServeNoRound`; the random strategy "false syncs" | `TestMembersWithStalledDisksSignRounds` |
| `beaconservice.TestStalledDiskServesWhatPeersSyncedAndAFailedWriteStopsRun` | `beaconservice.TestStalledDiskServesNoRoundButSignsAndAFailedWriteStopsRun` |
| The seeded bug `beacon/trusts_one_sync_statement` | `beacon/serves_before_the_sync` |
| The covered path "round served with a stalled disk" of `TestRandomScenarios` | "round forwarded with a stalled disk" |

## Changed

| Test | Change |
|---|---|
| `beaconservice.TestMalformedAndUnknownGossipPayloadsAreCharged` | Now `TestMalformedGossipPayloadsAreCharged`. An unknown payload may be an obsolete one of the fourth release, and costs only its frame. |
| `beaconservice.TestRoundTakesOneRoundTripThroughThreeCollectors`, `beaconservice.TestNewConnectionIsAskedForMissingRounds` | They expect no frame about ends. |
| `beaconservice.TestRoundsMissedByAllMembersAreProducedLater` | It allows 2 s instead of 4, because members no longer wait for statements. |
| `beacon.TestDecodeMessageRejectsFieldsOutOfRange` | The case of the deleted list of rounds gave way to two of `preceding_count`. |
| `beacon.TestRoundSetMatchesAMap` | It also adds ranges and removes rounds. |
| `TestUnchangedCommitteeKeepsScheduledEndAfterChainPacedEpoch` | It was the known bug ends-13, and now requires every round on every node. |
| `TestMemberWhoseClockIsPastTheSuccessorsStartKeepsSigning` | Its setup no longer marks the successor as announced late. |
| `TestMembersWithStalledDisksStopAtChainPacedSuccessor` | It uses the shared function that stalls disks. |
| `test/promises`, `runEpochWithClocksPastDeadline` | A round that only a wrong clock makes due was always 503, because the end was unconfirmed. It may now be 404 as after the end, but only if that node serves the successor's success certificate. |
| `test/promises`, `possibleConditions` | It includes the new `threshold_at_risk`. |
| `beaconservice.TestRequestsForMissedRoundsCauseBoundedWork` | Its setup no longer avoids the wait for statements. |
| The checker's `mayWaitForClocks` | It was wrong: it counted a member in standby, which has no mesh, as a connected clock. In seed 1544, four of eight connected clocks were behind, so the documented wait of 20 s applied. It now omits such a member from both counts. |
| `spec/succession.pml` and `spec/insertion.pml`, deleted; `spec/ends.pml`, rewritten | They modelled the statements of ends. `ends.pml` has seven new mutations for the release mark, the own plan, the sync and 503. |
