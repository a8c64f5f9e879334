# Two spares that met first both took the voting right

**Found by** a model that tested the [voting right](operator-1-failover-in-partition.md). Both seeds had failed over in a partition, and both certificates existed.

**Cause.** Each took the other's empty table for a new network.

**Fix.** A new directory's answer counts only after 30 s, or among so many that the network must be new. Cost: two nodes of a new network, or only its seeds, exchange records after 30 s. Spares that meet no established node for that long still take the right, because they look like such a network.

**Test.** `TestSparesThatMeetFirstObtainNoVotingRight`.

**Open regression.** The reproduction of beacon-11 starts 7 of 16 validators, all seeds, 12 s before their first ceremony. In both of two
runs that ceremony got no key. By reading, they wait 30 s for the voting right. No test shows it.
