# Replaced tests: devnet, testnet and benchmarks

| Test | Replaced rule | Test that took over |
|---|---|---|
| `history.TestCheckFilesRejectsTruncatedAndForeignFiles` | A truncated history was refused as a whole. Its complete entries are now checked, and the result names the file. | `TestCheckFilesRejectsForeignFiles` keeps the other assertions. `TestCheckFilesReportsTruncationAndChecksTheCompleteEntries` truncates at every byte, and requires that a wrong checksum is still refused. |
| `faults.TestExpectedStatesDuringSplitAt150`, and the scenarios `split-*-late` and `no-quorum*` | `f+1` aborts made a failure, and a member aborted on a side of more than `f`. Both now take a majority. | The same test, with the boundary at 75 and 76 instead of 49 and 50. The scenarios require that a majority aborts, that no smaller side does, and `timed_out` there. |
| `observer.TestChainNodeRepeatsEveryLostAnnouncement` | None. | The same test, which now also requires an older epoch behind one that is present. |
