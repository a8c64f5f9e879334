# storage-4: a read of cached pages waited for a stalled disk

**Found by** a model that tested the fix of [system-2](system-2-page-fault-stops-process.md).

**Cause.** `pread` updates the access time, which on ext4 waits for the journal.

**Fix.** The descriptor has `O_NOATIME`. Linux allows that only to the file's owner.

**Cost.** None. **Test.** `TestReadDoesNotUpdateAccessTime`.
