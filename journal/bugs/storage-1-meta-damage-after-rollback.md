# storage-1: damage after a rollback still undid a write

**Found by** a model that tested the fix of [K2](K2-damaged-meta-page.md). An earlier release made one commit, and its meta page was damaged.

**Cause.** The valid page was this release's original, so the invalid one was taken for its copy.

**Fix.** Before that repair, the start searches the file for a second metadata page with the same [nonce](links-4-torn-copy-after-crash.md),
which only such a commit leaves. It then refuses.

**Cost.** One more pass over the file per repair. **Test.** `TestDamagedMetaPageOfFirstCommitAfterRollbackIsRefused`.

A root bucket with several leaves changes nothing: every commit of every release stores the checksum total, and so rewrites the leaf with the
metadata. `TestMetaRepairFindsLastWriterInRootBucketWithSeveralLeaves` checks both the repair and the refusal.
