# ceremony-5: late share after leaving

- **Found by:** a model that tested the ceremony.
- **Symptom:** A member that did not know that its epoch had retired never got its share.
- **Cause:** It dialed mesh connections, which the others held unread.
- **Fix:** A former fellow member's mesh connection is served like a transient one, and has no vote on the clock. See [retention](../retention.md) for the rule and its cost.
- **Tests:** `TestMemberThatLacksTheSuccessorObtainsItsShare`, `TestMeshConnectionOfFormerPeerIsReadWhileItIsListed`.
