# beacon-5: failed epochs hide keys

- **Found by:** a model that tested the beacon.
- **Symptom:** With a schedule and an empty disk, a node never learned of retained epochs behind 33 failed ones.
- **Cause:** Failed epochs filled gossip's window.
- **Fix:** Gossip offers every retained epoch, and repeats the offers in rotation. See [retention](../retention.md) for the rule and its cost.
- **Tests:** `TestFailedEpochsDisplaceNeitherActiveEpochNorPredecessor`, `TestAntiEntropyOffersEveryCertificateOfTheWindow`.
