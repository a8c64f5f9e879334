# Replaced tests: epochs

## Witnesses of a version 1 period

The old rule: a node compares an unconfirmed period with its peers', and withholds due times and early signatures while they disagree. The new
rule: the period is the stored one, or else the network file's; the file's cannot change; a difference is a health condition, and a member with a wrong one is faulty.

| Removed or changed test | Test of the new rule |
|---|---|
| `epochs`: `TestContradictedPeriodIsNeitherServedNorPinned`, `TestPinOfThirdReleaseIsNotConfirmed` | `TestDisputedPeriodIsReplacedOnce`, `TestChangedNetworkPeriodIsRefused` (unchanged), `upgrade.TestDatabasesOfFourthReleaseOpenWhole` |
| `epochs`: `TestPeriodChangedUnderOlderReleaseIsPinnedOncePeersConfirmIt`, `TestPeersDisputeOnlyUnconfirmedPeriodsAndOverwriteNone`, `TestMistakenPeriodWithoutWitnessIsNotServed`, `TestMembersConfirmOutdatedPeriodInCommitteeOfAnySize` (expected failure period-3) | `TestPeriodChangedUnderOlderReleaseAppliesOnlyToNewEpochs` |
| `epochs`: `TestFirstWitnessesConfirmNoPeriodBeforeOthersCanConnect`, `TestGuessedPeriodWithoutWitnessIsNotServed`, `TestGuessedPeriodOfDroppedEpochIsNotServed` (expected failure retention-4), `TestNodeWithContradictedPeriodIsNoWitness`, `TestSingleWitnessOutweighsNoEvidenceAgainstPeriod`, `TestAttestationIsStoredWithoutDelay` | `TestAnnouncementAndPeriodAreImmutable` (unchanged), root `TestWrongPeriodIsAConditionAndIsCorrectedWithAnEmptyDirectory` |
| `health`: `TestAttestationNeedsReportOfSamePeriod` | `TestReportHoldsThePeriodOfEachEpoch`: what a peer of 32be1b4 needs from this node |
| root: `TestWrongPeriodOnEmptyDiskServesNoDueTimeAndCanBeCorrected`, `TestNewValidatorsNeitherServeNorSpreadGuessedPeriod`, `TestMistakenPeriodOfEndedEpochIsNotServed`, `TestGuessedPeriodIsServedAfterRelayedAttestation` | `TestWrongPeriodIsAConditionAndIsCorrectedWithAnEmptyDirectory` |
| root: `TestWrongPeriodOnEmptyDiskRevealsNoFutureRound` (`t` members with a wrong period) | `TestWrongPeriodOfOneMemberRevealsNoFutureRound` (`f` members, the same assertions on all four) |
| `upgrade`: `TestDatabaseOfSecondReleaseOpensWhole`, changed | Under a changed network file it expected 503 for the due times. It now expects every stored value, the due times included. |

## Ends according to peers

The old rule: an epoch has also ended if most peers' health reports begin with a later one, and a node records whether it stored an announcement in time.
The new rule: only the node's own plan ends an epoch.

| Removed or changed test | Test of the new rule |
|---|---|
| `health`: `TestEpochHasEndedOnMostPeersOnlyIfNoneStillReportsIt`, `TestHigherNumberEndsAnEpochWithTheSameStart`, `TestPeerThatIsBehindItsOwnPeersKeepsNoEpochInUse`, `TestPeersThatLackACancellationEndNoEpoch`, `TestMoreThanFPeersKeepAnEpochInUseForAMember` | The next row |
| `epochs`: `TestShareOfEndedEpochIsObtainedOnlyWhenNeeded`, `TestReplayBeforeTheDeadlineDefersShareOfEndedEpoch`, changed | The node replays the successor, instead of reading its peers' reports. The assertions are the same, but the second test now names the phase `dealing`. |
| `process`: `TestReplayBurnsForEndedEpochOnlyWhenItsRoundNeedsTheShare`, changed | It expected no burn for the active epoch of the node's own plan, if its peers had later ones. The other members now stay paused until the node has replayed the successors. The assertions on the burns and on the share on demand are the same. |
| `process`: `TestOnePeerThatReportsAnEndedEpochCausesNoBurn` | The row above: no report is read. `epochsim` checks each burn. |
| `epochs`: `TestOnlyPeersClocksShowThatSuccessorWasStoredOnTime` | `handover.TestActiveEpochEndAndMesh` (unchanged): the end is that of the plan |

## Rollbacks

| Removed test | Reason |
|---|---|
| `epochs`: `TestAnnouncementStoredDuringDowngradeIsKept` | It covers a rollback to the first release. Rollbacks need a backup now. |
| `epochs`: `TestOnlyStoredVersion2AnnouncementRaisesTheFormat` | The store raises the format of every database when it opens it, and has the test for that. The seeded bug `handover/format_is_not_raised` went with it. |

## Moved tests

| Test | Change |
|---|---|
| `TestRequestedEpochsAreServedInRotation` | Moved from `epochs` to `lifecycle`, with the rotation. It drives the machine with frames instead of setting its fields, and asserts the same counts. |

The other tests of `epochs` changed only in the names of constants and helpers.
