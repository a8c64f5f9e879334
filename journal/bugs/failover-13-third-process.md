# failover-13: a second failover beside a machine in standby left two processes active

**Found by** a model that tested failover. Machine A stood by, B was active, and the spare C started. If C accepted no connections, B and C both stayed active, or C yielded.

**Cause.** A rendezvous peer relayed a challenge only on the newest link of another process. If that was A's, its proof counted as no answer in every round.
The peer also kept only two inbound links per validator, so three processes evicted each other.

**Fix.** The peer challenges all other processes, and passes on the first proof of an active one. It keeps four inbound links per validator, and still two per process.

**Cost.** One validator can hold 4 of a node's 23 inbound slots, of which at most one is protected from eviction. Rendezvous peers of earlier releases still have the bug,
and five or more processes without inbound ports still evict each other.

**Test.** `TestEachSpareTakesOverBesideMachinesInStandby` failed with 10 of 10 seeds before, and with 0 of 30 after.
