# ends-1: peers overwrite period

- **Found by:** a model that tested the fixes of epoch ends and the period.
- **Symptom:** After a period change under the second release, members replaced an epoch's correct period, and signed its rounds early.
- **Cause:** The fix of [retention-4](retention-4-corrected-period-keeps-wrong-times.md) adopted the period of most peers, although those with empty disks had only guessed it.
- **Fix:** Peers change no stored period. A node with such a majority of peers answers 503 for that epoch until it has ended.
- **Tests:** `TestPeersDisputeOnlyUnconfirmedPeriodsAndOverwriteNone`.

**Still open.** In one later run, correct members replied 503 to `/info` for all 60 s, while four of five new validators served the wrong period. No test shows that.
