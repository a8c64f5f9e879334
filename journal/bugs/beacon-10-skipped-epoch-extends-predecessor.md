# beacon-10: skipped epoch extends predecessor

- **Found by:** a model that tested the beacon.
- **Symptom:** Members that were down for a whole clock-paced epoch signed new rounds of the one before it.
- **Cause:** An epoch's end was the start of the next epoch that the node had stored.
- **Fix:** A node that stored the successor after its start signs only once `f+1` members have confirmed the end. See [retention](../retention.md) for the rule and its cost.
- **Tests:** `TestMembersThatSkipAnEpochSignOnlyUpToTheTrueEnd`, `spec/ends.pml`.
