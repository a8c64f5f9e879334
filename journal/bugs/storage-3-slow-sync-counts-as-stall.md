# storage-3: slow syncs counted as a stalled beacon

**Found by** a model that tested the fix of [K1](K1-served-round-lost.md).

**Symptom.** With 700 ms per sync on all members and a period of 1 s, 244 of 250 reads of the latest round were 503, and `beacon_stalled` was raised.

**Cause.** Both used the age of the newest served round, and the read added its own wait of 1 s to that age.

**Fix.** A stall depends on the newest verified round. A read serves a round that was at most two periods old when the request arrived.
One slow member then had no 503 in 250 reads. With 700 ms on all members no condition is raised, but 191 reads are still 503: no round that young
is on any disk. That is a cost of K1's fix.

The same tester saw reads hang on a stalled disk because they looked up an absent round in the store. The set of held rounds answers those.

**Tests.** `beaconservice`: `TestRoundsThatWaitForADiskAreNoStall`, `TestAbsentRoundNeedsNoRead`.
