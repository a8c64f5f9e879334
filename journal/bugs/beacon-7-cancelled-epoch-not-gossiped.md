# beacon-7: cancelled epoch not gossiped

- **Found by:** a model that tested the beacon.
- **Symptom:** A validator that was down never got the certificate or rounds of a cancelled epoch.
- **Cause:** Cancelled epochs had no position in gossip's window.
- **Fix:** Gossip offers every retained epoch. See [retention](../retention.md) for the rule and its cost.
- **Tests:** `TestReturningMemberObtainsEverythingWithinItsRetention`.
