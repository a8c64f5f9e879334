# Replaced tests: storage

| Test | Replaced rule | Test that took over |
|---|---|---|
| `store.TestDamagedMetaPageOfFirstCommitAfterRollbackIsRefused`, removed | An earlier release may commit to a database that this one has written. | Earlier releases refuse format 3: `TestFormat1FixtureOpensAndAcceptsWrites` asserts the format. `TestDamagedMetaPageWithoutCopyIsRefused` stays. |
| `store.TestMetaRepairFindsLastWriterInRootBucketWithSeveralLeaves`, its last assertion removed | The same | `TestMetaRepairFindsMetadataInRootBucketWithSeveralLeaves` has the others. |
| `store.TestOpenRefusesNewerFormatBeforeReportingCorruption`, changed | Format 3 is unknown. | The same test with format 4. |
