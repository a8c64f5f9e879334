# Replaced tests: devnet, testnet and benchmarks

| Test | Replaced rule | Test that took over |
|---|---|---|
| `history.TestCheckFilesRejectsTruncatedAndForeignFiles` | A truncated history was refused as a whole. Its complete entries are now checked, and the result names the file. | `TestCheckFilesRejectsForeignFiles` keeps the other assertions. `TestCheckFilesReportsTruncationAndChecksTheCompleteEntries` truncates at every byte, and requires that a wrong checksum is still refused. |
