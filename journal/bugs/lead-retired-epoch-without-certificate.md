# lead: retired epoch without certificate

- **Found by:** a model that read the code and the journal.
- **Symptom:** Members of an epoch that retired before its deadline stayed `timed_out`, because their aborts never met.
- **Cause:** Only a missing share opened connections to a retired committee.
- **Fix:** A missing certificate does too, with a backoff of up to 10 minutes, for as long as the transcript is retained.
- **Tests:** `TestMembersOfRetiredEpochConnectUntilItHasACertificate`.
