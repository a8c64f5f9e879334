# beacon-11: failed epochs prune uncertified epoch

- **Found by:** a model that tested the beacon.
- **Symptom:** After a partition with several failed epochs, a member stayed `certified` and `pruned`.
- **Cause:** That of [ceremony-3](ceremony-3-pruned-before-certificate.md).
- **Fix:** The same.
- **Tests:** `TestMissingCertificatesShortenNoRetention`.
