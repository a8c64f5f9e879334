# beacon-3: rounds of former validators

- **Found by:** a model that tested the beacon.
- **Symptom:** Rounds that only former validators held never spread, and the others answered 404.
- **Cause:** They were admitted only while a node knew that it lacked rounds.
- **Fix:** That of [network-3](network-3-former-member-has-no-addresses.md); each new link compares the highest rounds.
- **Tests:** `TestEmptyDiskObtainsShareAndRoundFromFormerValidators`.
