# retention-4: corrected period keeps wrong times

- **Found by:** a model that tested the fixes of retention.
- **Symptom:** An upgrade with a corrected `beacon_period` served the wrong due times of a stored epoch.
- **Cause:** The fix of [operator-11](operator-11-upgrade-after-period-change.md) accepted the start, and checked only new epochs.
- **Fix:** An epoch whose period both the file and the peers contradict is 503. Peers report no ended epoch, so its stored due times are served again once it has ended. Correcting it caused [ends-1](ends-1-peers-overwrite-period.md).
- **Tests:** `TestPeersDisputeOnlyUnconfirmedPeriodsAndOverwriteNone`.
