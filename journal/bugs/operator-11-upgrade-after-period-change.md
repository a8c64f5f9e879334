# operator-11: upgrade after period change

- **Found by:** a model that tested the operator's tools.
- **Symptom:** An upgrade after a period change under the second release was refused, and the error's advice pinned the wrong period.
- **Cause:** The last epoch's period counted as the directory's.
- **Fix:** A directory without a pin accepts another period, keeps that of its stored epochs, and pins the new one only when peers confirm it. A mistaken change at the upgrade is reported by `network_mismatch` instead of a refusal.
- **Tests:** `TestPeriodChangedUnderOlderReleaseIsPinnedOncePeersConfirmIt`.
