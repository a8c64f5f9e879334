# system-13: `Close` kept the database locked after a failed read

**Found by** a model that tested the storage under an embedded node. The next `Open` timed out.

**Cause.** After any fault the store never entered bbolt again, not even to close it.

**Fix.** [Reads](system-6-damaged-key.md) do not enter bbolt, so an I/O error is an ordinary error. After a panic in a commit, `Close`
unlocks and closes the descriptor itself.

**Cost.** After such a panic the memory map stays until the process exits.

**Tests.** `TestCloseReleasesFileAfterFailedRead`, `TestCloseReleasesFileAfterMemoryFaultInCommit`.
