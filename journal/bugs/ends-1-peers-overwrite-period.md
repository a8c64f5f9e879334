# ends-1: peers overwrite period

- **Found by:** a model that tested the fixes of epoch ends and the period.
- **Symptom:** After a period change under the second release, members replaced an epoch's correct period, and signed its rounds early.
- **Cause:** The fix of [retention-4](retention-4-corrected-period-keeps-wrong-times.md) adopted the period of most peers, although those with empty disks had only guessed it.
- **Fix:** Peers change no stored period. That alone left new validators serving their guess, and outvoting the members into 503. Now a node that stored an epoch
  after its start reports no period for it, and replies 503 if the witnesses contradict its guess. Most members outrank most peers.
- **Cost:** Such a validator never serves that epoch's due times. If it has no honest witness as a peer, one liar can cause the 503, and without any witness it
  serves its guess, as in [retention-4](retention-4-corrected-period-keeps-wrong-times.md).
- **Tests:** `TestNewValidatorsNeitherServeNorSpreadGuessedPeriod`, `TestPeersDisputeOnlyUnconfirmedPeriodsAndOverwriteNone`.
