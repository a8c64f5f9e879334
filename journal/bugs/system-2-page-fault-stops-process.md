# system-2: one uncached page on a stalled disk stopped the process

**Found by** a model that tested the storage. No route replied, `/livez` included.

**Cause.** A goroutine in a page fault of bbolt's memory map cannot be preempted, so the next garbage collection waited for it.

**Fix.** [Reads use `pread`](system-6-damaged-key.md). Before a commit, the store reads every page that bbolt will touch, with the
siblings of those that a deletion can merge. `mlock` was rejected: it needs a raised limit, and memory for the whole file.

**Cost.** A commit reads its pages twice more from the page cache. A fault remains possible if a page is evicted during the commit
itself, if one deletion merges more than the adjacent pages, or in the executable.

**Test.** `TestNoOperationWaitsForTheDiskInAPageFault`. [beacon-8](beacon-8-stalled-read-stops-gossip.md) covers who waits for the `pread`.
