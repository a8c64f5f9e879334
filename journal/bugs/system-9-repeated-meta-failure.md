# system-9: restarts after failed writes destroyed the database

**Found by** a model that tested the storage, on a block device that fails writes.

**Symptom.** Two or three failed writes of a meta page, each followed by a restart, gave `database is corrupt` after the next reboot.

**Cause.** Linux keeps a page whose write failed in its cache, and marks it clean. The start's `fsync` wrote nothing, so the node
built on a commit that the device lacked, and overwrote the pages of the one that it had.

**Fix.** A start writes both meta pages again with their own bytes, syncs after each, drops the file from the page cache, and only
then checks it (`syncWithDevice`). It fails while the device does. This also covers a restored vote or abort, and a power loss
during the commit after one failure: no record is read from a commit that is not on the device. A conflicting vote was not reproduced separately.

Dropping the cache alone was rejected: it would destroy a file that an earlier release had left in this state. Rewriting alone
would trust other pages, such as those of a restore whose writeback failed.

**Cost.** Two more syncs per start, and the check always reads from the device. macOS cannot drop the cache, and only rewrites.

**Test.** `TestRestartAfterFailedMetaWriteConfirmsOnlyWhatIsOnTheDevice` in `test/powerloss`. No test covers the drop of the cache.
