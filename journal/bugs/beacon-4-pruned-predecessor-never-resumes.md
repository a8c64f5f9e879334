# beacon-4: pruned predecessor never resumes

- **Found by:** a model that tested the beacon.
- **Symptom:** After cancellations, a pruned chain-paced epoch never became active on a node that had replayed it.
- **Cause:** The beacon loaded a pruned epoch only if it was active, which takes a verified round.
- **Fix:** Every epoch that returns to retention is loaded again. See [retention](../retention.md) for the rule and its cost.
- **Tests:** `TestPrunedEpochResumesOnlyWithRounds`.
