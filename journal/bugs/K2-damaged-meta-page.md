# K2: damage to the newest meta page undid a confirmed write

**Found by** a model that read bbolt's source; a model that tested real processes showed it with one inverted byte.

**Cause.** bbolt takes an invalid meta page for an interrupted commit, and uses the previous one.

**Fix.** A commit is confirmed only after a copy of its meta page is synced in place of the other one (`store/meta.go`). A start
repairs an invalid page from the valid one. The record `transaction_id` shows whether the last writer made a copy; if not, the
start is refused. Earlier releases open the file unchanged.

| Rejected, by reasoning | Why |
|---|---|
| Refuse every invalid meta page | Free, but assumes atomic sector writes, and discards all shares for one byte. |
| A second file with the last transaction ID | Needs the same third sync, only refuses, and breaks a restore of `tuvara.db` alone. |
| A copy without its own sync | A power loss and damage together still undo the write. |

**Cost.** A third `fdatasync` per commit: 2 more requests and 4 KiB, so 7.9 in place of 5.9 requests for a small commit.

**What remains.** A torn meta page in an earlier release's last commit, or in the first one after it, is refused. See also [storage-1](storage-1-meta-damage-after-rollback.md).

**Tests.** `TestDamagedMetaPageUndoesNoWrite`, `TestDamagedMetaPageWithoutCopyIsRefused`, and
`TestPowerLossKeepsConfirmedWritesAndCausesNoRefusal`, which also showed that a garbled meta write used to cause a refusal.
