# operator-10: health and releases waited for a deletion of rounds

**Found by** a model that tested the operator's procedures. A cancellation made the beacon read, under its lock, rounds whose slow
deletion was running. Cause, fix, cost and test are those of [beacon-8](beacon-8-stalled-read-stops-gossip.md).
