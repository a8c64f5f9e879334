# connectors-4: raised retention gives no share

- **Found by:** a model that tested the clients and connectors.
- **Symptom:** After `--retain-epochs` was raised, `sign` promised a share that never came.
- **Cause:** The marker of the pruned transcript was final.
- **Fix:** A member without its share clears it when the epoch is retained again. See [retention](../retention.md) for the rule and its cost.
- **Tests:** `TestReturningMemberObtainsEverythingWithinItsRetention`.
