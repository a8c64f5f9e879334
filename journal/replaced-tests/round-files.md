# Replaced tests: storage

| Test | Replaced rule | Test that took over |
|---|---|---|
| `store.TestDamagedMetaPageOfFirstCommitAfterRollbackIsRefused`, removed | An earlier release may commit to a database that this one has written. | Earlier releases refuse format 3: `TestFormat1FixtureOpensAndAcceptsWrites` asserts the format. `TestDamagedMetaPageWithoutCopyIsRefused` stays. |
| `store.TestMetaRepairFindsLastWriterInRootBucketWithSeveralLeaves`, its last assertion removed | The same | `TestMetaRepairFindsMetadataInRootBucketWithSeveralLeaves` has the others. |
| `store.TestOpenRefusesNewerFormatBeforeReportingCorruption`, changed | Format 3 is unknown. | The same test with format 4. |
| `store.TestOpenRecoversFromCrashDuringCreation`, changed | The data directory holds only the database. | The same test, which also expects `rounds`. |
| `store.TestBackgroundWriteLeavesNextCommitToUrgentWriter`, removed | Rounds share the ceremony's commits, and give way to them. | `store.TestRoundNeedsNoCommit`. The seeded bug `store/background_write_commits_alone` has no successor. |
| `store.TestScanKeysVisitsSeveralBatches` and `TestScanKeysCopiesNoRecord`, removed with `ScanKeys` | A start reads every stored round. | `roundfile.TestOpenReadsNoPageBeforeTheCheckpoint`, `store.TestUpgradeMovesRoundsAndShrinksTheDatabase` |
| `store.TestNoOperationWaitsForTheDiskInAPageFault` and `TestOverwrittenFileIsDetectedAndNotChanged`, changed | The same | The same tests with `Scan`. |
| `beaconservice.TestCorruptRoundsStopTheService`, changed | Damage to the stored rounds stops the node. | `TestRoundsOfADeletedFileAreUnavailableAndFetchedAgain`. `TestCorruptCertificateStopsTheService` has the earlier assertion, for the records that remain in the database. |
| `beaconservice.TestEpochIsLoadedAfterTransientReadError`, changed | Loading an epoch reads its rounds. | The same test, in which the read of the certificate fails. |
| `TestStoredRoundsTakeNoMemoryAtStart` in `test/beacon`, changed | Rounds are in the database. | The same test, which fills a round file. |
| `TestPowerLossKeepsConfirmedWritesAndCausesNoRefusal` and `TestRestartAfterFailedMetaWriteConfirmsOnlyWhatIsOnTheDevice` in `test/powerloss`: their device | Every entry of the data directory is the database. | The same tests. The sync of `rounds` does not count as one of the database. |
| `TestReconcileSendsOnlyWhatTheNodeLacks` in `test/reconciler`, one expected request changed | The reconciler sends the whole registry for each change. | The same test with `PATCH`, and `TestReconcilerSendsOnlyTheChangeOfAKnownRegistry`. |
| The command `test/powerloss`, changed | A round is on disk 12 s after it was served. | The same command, which requires every served round. |
