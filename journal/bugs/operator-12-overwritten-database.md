# operator-12: `cp` over a running node's database went unnoticed

**Found by** a model that tested the operator's procedures. A confirmed epoch vanished from replies, and the next commit damaged the copy.

**Cause.** `CheckFile` compared only the inode.

**Fix.** `CheckFile` and each commit compare both meta pages with those that the store wrote, before bbolt writes anything. Reads fail
on their [page checksums](system-6-damaged-key.md). The health monitor calls `CheckFile` on a goroutine of its own, because it reads the disk.

**Cost.** One read of 8 KiB per commit and health tick. A `cp` in the middle of a commit can still be damaged by it.

**Test.** `TestOverwrittenFileIsDetectedAndNotChanged`.
