# retention-2: simultaneous return extends epoch

- **Found by:** a model that tested the fixes of retention.
- **Symptom:** `t` members that started together signed past the end before their chain nodes called.
- **Cause:** That of [retention-1](retention-1-departed-members-extend-epoch.md).
- **Fix:** The same. A member that starts without the last two due rounds waits 3 s for the statements.
- **Tests:** `TestMembersWithoutTheirChainNodesContinueOnlyAnActiveEpoch`.
