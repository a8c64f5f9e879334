# store-4: a node ignored an epoch whose beacon it could not load

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A page of rounds was damaged between the start's check and the beacon's scan. The node stayed `OK` and ready, and replied "no epoch is active" (3 of 4 runs).
- **Cause:** The loader logged any read error, and left the epoch out until the next change of the epochs. No commit followed that would have stopped the node.
- **Fix:** Corruption stops the node. After any other error the loader tries again every 2 s.
- **Cost:** A node with such damage serves no other epoch either.
- **Tests:** `TestCorruptRoundsStopTheService` and `TestEpochIsLoadedAfterTransientReadError` fail without the fix.
