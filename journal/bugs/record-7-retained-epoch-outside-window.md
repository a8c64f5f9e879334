# record-7: retained epoch outside window

- **Found by:** a model that checked clients' records against the promises.
- **Symptom:** A returning validator stayed `timed_out` for a retained epoch with a key.
- **Cause:** That of [beacon-5](beacon-5-failed-epochs-hide-keys.md).
- **Fix:** The same; peers also answer for epochs outside their window.
- **Tests:** `TestReturningMemberObtainsEverythingWithinItsRetention`.
