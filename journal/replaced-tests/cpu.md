# Tests that the work on a member's CPU time changed

| Test | Change | Reason |
|---|---|---|
| `TestHeapGrowthFollowsTheScannedSize`, now `heaptarget.TestHeadroomFollowsTheScannedSize` | Other expected percentages, and rows with a reservation | The rule changed: 10 MB or half of the scanned size, instead of 32 MB or all of it. |
| `TestEachCollectionUpdatesTheTarget`, now `heaptarget.TestCollectionsAndReservationsUpdateTheTarget` | The same waits, and a check of a reservation | The code moved. |
| `wire.TestBatchFrameDecodesToItsMessages` | Compares the messages after decoding, and requires that no body is copied, instead of a buffer without spare capacity | The frame is a list of segments, and a body is its message's last field. |
| `ceremony`'s `listSentMessages`; the `Send` functions of `ceremonyrunner`, `epochs` and `ceremonysim` | Join the segments, and decode those bytes | A transfer has no `Frame`. |
| `curve.TestKeyDecodersAcceptOnlyNonIdentitySubgroupPoints` | Calls `NewPublicKey` on the point that it has decoded | `DecodeUncompressedKey` did these two steps, and is gone. |
| `secret.TestPointMultiplicationsMatchGnark`, `test/constanttime`, `bench/timingleak` | Call `ComputeSharedPoints`, the first two with several keys | It replaces `ComputeSharedPoint`. |
| `epochs.TestHolderWithDamagedDealingsListsItsEvidence` | An assertion instead of an expected failure | transcripts-1 is fixed. |
