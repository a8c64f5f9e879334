# system-6, operator-8: a flipped bit in a key made a record absent

**Found by** two models, which tested the storage and the operator's procedures. A `succeeded` epoch became `timed_out`, with status 200.

**Cause.** Only the records that a lookup found were verified. bbolt has no checksum on a page.

**Fix.** The store keeps each page's position and CRC-32, and the branch keys, in memory (`store/snapshot.go`). It builds that after
the start's check, and extends it with each commit's new pages. A read fetches leaves with `pread` and verifies them whole. A commit
first verifies the pages that bbolt will copy.

Verifying the two neighbours of a range was rejected: it misses a damaged bucket name, element count or page reference.

**Cost.** The store decodes bbolt's page format again, and reads the file twice at a start. A start with 200,000 rounds peaks at 27 MiB in
place of 24. A commit waits for reads that began before the previous commit ended, because it reuses their pages.

**Tests.** `TestFlippedBitWhileOpenNeverChangesARead`, `TestCommitDoesNotCopyDamagedPage`.
