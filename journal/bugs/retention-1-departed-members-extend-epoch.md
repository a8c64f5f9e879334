# retention-1: departed members extend epoch

- **Found by:** a model that tested the fixes of retention.
- **Symptom:** `t` departed members with stopped chain nodes made every validator serve new rounds of an ended epoch.
- **Cause:** They took it for the active one, and the fix of [network-3](network-3-former-member-has-no-addresses.md) let their rounds spread.
- **Fix:** A member stops at the end that `f+1` others state. See [retention](../retention.md) for what remains.
- **Tests:** `TestMembersWithoutTheirChainNodesContinueOnlyAnActiveEpoch`, `spec/ends.pml`.
