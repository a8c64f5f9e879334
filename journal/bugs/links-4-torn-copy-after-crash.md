# links-4: a crash and a later torn meta copy caused a refusal

**Found by** a model that tested the fix of [storage-1](storage-1-meta-damage-after-rollback.md).

**Cause.** The interrupted attempt left a page with the same `transaction_id` as the next commit, which looked like a commit after a rollback.

**Fix.** Each commit also stores a random nonce, and the search uses that.

**Cost.** 63 bytes in a page that each commit writes anyway. **Test.** `TestTornCopyIsRepairedAfterInterruptedAttemptAtThatCommit`.
