# beacon-13: expired epoch answers 503

- **Found by:** a model that tested the beacon.
- **Symptom:** An epoch far outside retention answered 503 instead of 410.
- **Cause:** Its late certificate changed no plan, so no pruning pass followed.
- **Fix:** Each stored outcome starts a pass.
- **Tests:** `TestReturningMemberObtainsEverythingWithinItsRetention`, `spec/retention.pml`.
