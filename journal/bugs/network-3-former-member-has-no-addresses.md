# network-3: former member has no addresses

- **Found by:** a model that tested the network.
- **Symptom:** A member that had left the registry, with an empty disk, never got its share.
- **Cause:** Gossip refused it, so it had no addresses.
- **Fix:** The members of retained epochs may open gossip links, and a node that needs them requests their last records. See [retention](../retention.md) for the rule and its cost.
- **Tests:** `TestReturningMemberObtainsEverythingWithinItsRetention`, `TestEmptyDiskObtainsShareAndRoundFromFormerValidators`.
