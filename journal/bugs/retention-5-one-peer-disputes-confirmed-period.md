# retention-5: one peer disputes confirmed period

- **Found by:** a model that tested the fixes of retention.
- **Symptom:** One misconfigured peer turned a correct node's rounds into 503.
- **Cause:** The check continued after peers had confirmed the period.
- **Fix:** A confirmed period is never disputed.
- **Tests:** `TestPeersDisputeOnlyUnconfirmedPeriodsAndOverwriteNone`.
