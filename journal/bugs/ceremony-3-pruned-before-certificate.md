# ceremony-3: pruned before certificate

- **Found by:** a model that tested the ceremony.
- **Symptom:** A returning member pruned an epoch just before its certificate arrived, and never got its share.
- **Cause:** An epoch without a certificate aged by all later epochs, and the marker was final.
- **Fix:** It ages by eligible epochs only, and a member without its share clears the marker. See [retention](../retention.md) for the rule and its cost.
- **Tests:** `TestMissingCertificatesShortenNoRetention`, `TestReturningMemberObtainsEverythingWithinItsRetention`.
