# network-9: dials to stale addresses kept a node from its live seed

**Found by** a model that tested the network. A node took 155 s to join.

**Cause.** Other dials held all 24 slots, and the seed dialer took a missing slot for an unneeded seed and discarded its pass.

**Fix.** Only dials of seeds count against a seed's limit, and a pass waits for a slot.

**Cost.** Up to 48 pending dials. **Test.** `TestStaleAddressesDoNotDelayTheDialOfALiveSeed`.
