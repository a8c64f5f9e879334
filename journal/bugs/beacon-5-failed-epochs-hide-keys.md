# beacon-5: failed epochs hide keys

- **Found by:** a model that tested the beacon.
- **Symptom:** With a schedule and an empty disk, a node never learned of retained epochs behind 33 failed ones.
- **Cause:** Failed epochs filled gossip's window.
- **Fix:** Gossip offers every retained epoch, and repeats the offers in rotation. See [retention](../retention.md) for the rule and its cost.
- **Tests:** `TestFailedEpochsDisplaceNeitherActiveEpochNorPredecessor`, `TestAntiEntropyOffersEveryCertificateOfTheWindow`.

**Still open.** In 3 of 14 later runs, two of the five shares were missing after 45 s. In the two runs that were examined, those epochs were
`certified` and had synced with none of three connected members; the shares arrived after 66 s. The cause is not traced, and no test shows it.
