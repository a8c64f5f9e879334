# Replaced tests: failover

Tests are in `gossipsim` unless another package is named. [Failover without an operator](../failover-without-operator.md) has the reasons.

## Who votes

The old rule: at most one directory holds the voting right, which only a release, a loopback address or the operator moves. The new rule:
a directory votes in the ceremonies that were announced while it was the active one.

| Removed test | Test of the new rule |
|---|---|
| `TestAtMostOneDirectoryHasVotingRight` | `TestLaterDirectoryNeverVotes`: the same seeds and faults, and it also requires one active process in the end |
| `TestSpareObtainsVotingRightFromReleaseOrOperator`, `TestFailbackVotesFromConfirmation`, `TestMachineThatMissedFailoverVotesFromConfirmation`, `TestHolderThatReturnsAfterConfirmationOfSpareLacksRight` | `TestTenureFollowsFailoverAndFailback` |
| `TestEmptyDiskOnSameLoopbackAddressInheritsVotingRight`, `TestErasedSpareInheritsNoVotingRight`, `TestSpareOnRunningMachinesIPLacksVotingRight` | `TestEmptyDiskOnSameAddressVotesInLaterCeremonies` |
| `TestHolderKeepsVotingInRunningCeremony`, `TestHolderKeepsRightThroughRepeatedPauses`, `TestHolderOverridesFailbackWhoseRecordSpreadsLate`, `TestReturningHolderWithAutomaticAddressKeepsRight`, `TestRightSurvivesReturnOfNameDuringRelease` | `TestVoterKeepsTenureInRunningCeremony`, `TestVoterStaysBesideHigherRecord`, `TestVoterStaysWhileSharedNameLeadsToSpare` |
| `TestHolderWithoutRecordKeepsRightAfterPartition`, `TestStandbyWithoutRecordSurvivesRestart` | `TestProcessesWithoutRecordMeet`; the checker's "durable role" |
| `TestHolderWithoutRecordKeepsRightBesideTwoMachinesInStandby` (expected failure failover-27), `TestOneOfTwoTentativeTakeoversStaysActive` | `TestVoterStaysBesideTwoTakeoversInPartition` |
| `TestConfirmationOutlastsRunningRound`, `TestConfirmationDoesNotCoverLaterCopy`, `TestFailbackBesideThirdMachineGivesRightToConfirmedOne`, `TestRestoredBackupOfCandidateIsNotFirst` | `TestConfirmationTakesOverAtOnce`, `TestConfirmedBackupVotesOnlyInLaterCeremonies` |
| The release, which has no successor: `TestReleaseOutlastsRestartOfSpare`, `TestReleaseToStoppedSpareNeedsConfirmation`, `TestReleaseOfSecondHolderEndsVotesInRunningCeremony`, `TestUndeliveredReleaseGivesNoRightBesideConfirmedThirdMachine`, `TestReleaseSurvivesTakeoverWhileAddresseeIsCutOff`, `TestReleaseFromBeforeConfirmationKeepsDateOfRight`, `TestReleaseFromBeforeConfirmationGivesNoSecondRight`, `TestReleaseReachesSpareThatHasEnteredStandby`, `TestReleaseIsNotLostBetweenSimultaneousSpares`; `standby`: `TestSecondRecordOfOneVersionPermitsNoReplayOfRelease`, `TestConfirmedHolderDiscardsStaleReleasesWithItsRight` | They protected "some directory can vote afterwards": `TestOneOfSeveralWaitingMachinesTakesOver`, `discovery.TestStandbyCompletesQuorumAfterPowerLoss`. Replays: `standby.TestPeerCannotChangeStatusOfRival` |
| root: `TestReplacementVotesOnlyWhenPredecessorIsKnownToBeOff` | root `TestReplacementVotesOnlyInLaterCeremonies`, `discovery.TestHalfOfCommitteeMovesToEmptyVolumes` |
| `health`: `TestOnlyOneActionAdvisesAConfirmation` | None: the condition `takeover_unconfirmed` is gone |

## The first directory

The old rule: a directory is the first by an unused key, an established peer or a count of new directories, and never with the file `spare`.
The new rule: it is the first if a peer knows no record, and then votes in an earlier ceremony only after a sync with a quorum, which `ceremony` tests.

| Removed test | Test of the new rule |
|---|---|
| `TestUnusedKeysVoteInMinorityOfNewNetwork`, `TestCopiedKeysVoteOnceMostOfNewNetworkHasStarted`, `TestEarlyConfirmationsCostNewNetworkNoVote`, `TestSeventeenDirectoriesMakeLargeNetworkNew`, `TestCandidatesCountLaterValidatorsWithoutRecords`, `TestCandidatesCountValidatorsThatStartedEarlierInPartition`, `TestRestartedConfirmedCandidateProvesToBeFirst`, `TestCandidateCountsRestartedConfirmedDirectories`, `TestCandidateCountsDirectoriesConfirmedBeforeTheirFirstPeer`, `TestDirectoryConfirmedBeforeItsFirstRecordProvesToBeFirst`; `standby.TestConfirmationBeforeFirstPeerEndsCandidacy`; `keyfile.TestOnlyGeneratedKeyHasOneFirstUse`; root `TestUnusedKeysVoteAmongFewValidatorsAndDeclaredSpareDoesNot` | `TestNewDirectoryPublishesNothingBeforeItsLookup`, root `TestCopiedKeysVoteAmongFewValidators` |
| `TestSparesThatMeetFirstObtainNoVotingRight`, `TestConfirmedSeedWithEmptyTableGivesNoVotingRight`, `TestLaterFailoversGiveNoVotingRightToEarlierSpares`, `TestAnswerOfPeerWithoutHolderRecordGivesNoVotingRight`, `TestSparesDoNotCountEarlierValidatorsWithoutRecords`, `TestDeclaredSpareIsNoCandidate` | `TestSparesThatTakeThemselvesForFirstYieldToVoters` |
| `TestSpareOfValidatorWithoutRecordLacksVotingRight`, `TestUndeclaredSpareOfValidatorWithoutRecordLacksVotingRight` | `TestProcessesWithoutRecordMeet` |

## Dates and upgrades

The old rule: the right is dated on the peers' clocks, follows steps of the own one, and survives rollbacks. The new rule: the own clock dates
a period, a wrong clock is a fault, a stored time in the future counts as now, and a rollback needs a backup.

| Removed test | Test of the new rule |
|---|---|
| `TestRestartedHolderUsesTimeOfPeers`, `TestProvisionalRightCountsFromNextRestart`, `TestTwoPeersDateRightAtOnce`, `TestRestartWithUnchangedClockKeepsDateOfRight`, `TestVotingRightFollowsClockStepAtOnce`, `TestVotingRightFollowsClockStepDuringRestart`, `TestRightFromFastClockCountsFromRestart`; root `TestRightFromSlowClockHasPeersTimeAfterRestart` | `TestTakeoverWithFastClockCountsFromRestart`; the restarts of `TestTenureFollowsFailoverAndFailback`. A takeover on a slow clock is now a fault, and has no test. |
| `TestUpgradedDirectoryWithoutOwnRecordNeedsConfirmation`, `TestBootOfUpgradedOldMachineKeepsSpareVoting`, `TestTakeoverDuringRollbackGivesNoSecondRight`, `TestFailoverDuringRollbackGivesNoSecondRight`, `TestUpgradeInStandbyGivesNoRightBesideFailbackRecord`, `TestUpgradedDirectoryReleasesRightToFailback`; root `TestUpgradeIgnoresTakeoverFileOfEarlierRestore` (expected failure rollback-2) | `gossipservice.TestUpgradeDatesDirectoryByItsVotingRight`, `TestOneProcessStaysActiveIfPeersDropStatus` |

## Who is active

The old rule: a new directory displaces a running process. The new rule: it waits while that one serves the validator. Of two active
processes, the voter stays, else the signer of the higher record, else a random one.

| Removed or changed test | Test of the new rule |
|---|---|
| `TestSpareReplacesNodeWithoutInboundPorts`, `TestEachSpareTakesOverBesideMachinesInStandby` | `TestSecondProcessWaitsWithoutDisturbingFirst`, `TestSecondProcessTakesOverInTime` (30 s instead of 60 s), `TestOneOfSeveralWaitingMachinesTakesOver` |
| `TestErasedOldMachineDoesNotDisplaceSpare` (expected failure K8), `TestOldMachineDoesNotOverrideUnconfirmedSpare`; `standby.TestReplacedHolderDoesNotOverrideAddressChangeOfSpare` (expected failure failover-25) | `TestSpareWinsEveryFailoverOrder`, where "old machine boots with an empty disk" replaces "old machine keeps running" |
| Renamed, with the roles swapped: `TestEveryFailBackEndsStandbyInTime`, `TestProcessWithStalledDiskStaysInStandby`, `TestSpareThatRestartsBeforeItsFirstAddressTakesOver`, `TestStandbyWithoutOwnRecordSurvivesRestart` | `TestEveryFailoverEndsStandbyInTime`, `TestProcessWithFailedDiskStaysInStandby`, `TestSpareThatRestartsBeforeItsFirstAddressStaysActive`, `TestReplacedMachineWithoutOwnRecordStandsBy` |
| `TestLowerNonceYieldsIfBothOrNeitherAnswer` | `TestOneProcessYieldsIfBothOrNeitherAnswer`, on copied disks, because an empty one now waits |
| `standby`: `TestFailedLookupsDelayTakeoverUntilTimeout`. The two minutes contradict the limit of 30 s. | `gossipservice.TestNameServerFailureEndsNoStandby`: still no takeover in 30 minutes without DNS, and one within 60 s instead of 5 minutes after the stop |
| `standby`: `TestUnsyncedRecordDelaysStandbyUntilTimeout`, `TestFirstRecordIsContestedDuringRoundThatBeganWithoutRecord`. Both ordered two processes by the probed record. | `standby.TestExactlyOneOfTwoProcessesOutranksTheOther`, which orders them by their signed versions |
| Changed, the old machine stops first or the roles are swapped: `TestSpareSupersedesRecordOfClockThatWasAhead`, `TestReplacedMachineWithoutOwnRecordStandsBy`, `TestIsolatedProcessStaysInStandby`, `TestStandbyOutlastsFailureOfActiveProcessAddress`; `discovery.TestReplacedMachineStaysInStandbyAndSignsNothing` | The same assertions |
| Changed, the second process has `confirm-takeover`: `TestStandbyProcessDoesNotFollowItsIP`, `TestAutomaticNodeSignsOnlyProvenAddresses`; `gossipservice`: `TestLowerInstanceStandsByUntilTheOtherStops`, `TestStandbyEndsWhileOneValidatorRequestsProbes`, `TestNameServerFailureEndsNoStandby`, `TestStandbyIsReportedWhileLogIsBlocked`; root: `TestInstanceInStandbySignsNothing`, `TestOlderInstanceStandsByAndTakesOver`; `test/health`: `TestStandbyAndEmptyDiskRecoverBehindReadinessProxies` and the step `startSecondInstance`, which no longer expects `takeover_unconfirmed` | The same assertions |
| Changed: `TestSpareWinsEveryFailoverOrder`, `TestOldMachineThatBootsLaterYieldsToSpareWithoutInboundPorts` | They allow one exit from standby instead of none: the new directory's own takeover |
| Changed: `gossipservice.TestCopiedDiskIsFoundDespiteSlowLookups` | Exactly one copy stays. No peer reaches either, so the random ID selects it. |
| Changed: `discovery.TestSpareReplacesNodeWithoutInboundPorts` | The second process waits for a minute, and takes over within 30 s of the first one's end |
| Changed: `discovery.TestFailoverOfCutOffMemberLeavesNoEvidence` | The spare is now cut off from the old machine too. Before, it reached both sides, and so would wait. |
| Changed: `gossipservice.TestRestartKeepsRecordsAndNeedsNoSeed`, `TestStandbyOnCopiedDiskSurvivesRestart` | The own record is signed after the lookup, so it is a fourth callback, and the disk is copied after that |
| The checker's "proven standby" and "initial standby" | "undisturbed" requires another *active* process, except while a new directory probes; "durable role" and "durable tenure" |
| `test/promises`: `runFailover`, `runFailback`, `runFailoverInPartition`, `runEpochWithFailover` | The spare waits until it is confirmed, and a fail-back and an empty disk need no file. Only the majority's side certifies the failure. In `runEpochWithFailover` the old machine may still vote when the two meet, so a confirmation selects the spare. `lostDiskDuring` counts a spare only in its own transcript, which the scenario reads before the heal: the spare now starts during the ceremony, and the old machine may abort after its return. |

## Other changes

- `TestAddressIsReplacedWhileOldConnectionsSurvive` and `TestRandomFaults` lost their peers of wire version 2. The latter has two more faults, a change of
  the activity and a confirmation, so its seeds draw other schedules.
- `FillDisks` stores version 2 instead of 1, which is now the placeholder of a new directory. `TestFloodOfRecordsStopsAtFirstHop` counts from one more.
- `startFailoverNetwork` starts on empty disks, so that versions come from the clock. `gossip.TestEncodedFramesFitAndRoundTrip` covers the new fields.
- `ceremonyrunner.TestIsVotingOnlyWhileCeremonyRuns` now expects true in standby, because a waiting voter takes over. `TestVoterReturnsFromStandbyWhenItsDiskRecovers`
  and the root package's `TestVoterReturnsFromStandbyForItsCeremony` test that rule, and `TestInstanceInStandbySignsNothing` is unchanged.
- `test/promises`: `injectFault` creates `confirm-takeover` for an old disk that also moves, instead of for such an empty disk, and `runJoin` creates none. Every replaced disk may
  report `not_voting`. The ceremony of `runFailoverInPartition` is longer by `failbackTimeout`, because the spare now starts during it.
- Seeded bugs: `standby/contested_disk_starts_active` is `standby/standby_ends_at_restart`, `standby/old_machine_ignores_relay` is `standby/no_rendezvous`, and
  `standby/inherits_missing_right` gave way to `standby/replaced_directory_votes`. `standby/failed_lookup_ends_standby` went with its timeout.
- `TestNewDirectoryLearnsOfEarlierRecordAfterEmptyLookup` was an expected failure. It now restarts both nodes and delivers one inventory before it requires the same tenure, because the record
  travels in a ceremony's sync, which `gossipsim` does not run. The root package's `TestEmptyDirectoriesLearnOfEarlierRecordsInSync` runs that sync on whole nodes.
- In `spec/failover.pml`, `oneDirectoryVotes` also counts the holders of a record, and `voterKeepsVote` permits the loss of a vote to an earlier directory's record.
