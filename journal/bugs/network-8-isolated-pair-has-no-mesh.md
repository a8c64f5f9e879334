# network-8: isolated pair has no mesh

- **Found by:** a model that tested the network.
- **Symptom:** Two members that reached only each other had no mesh connection after 3 minutes.
- **Cause:** A node without any connection dialed one peer per 3 s, or all 149 in 447 s.
- **Fix:** With a gossip link it tries every peer within 150 s, as with a mesh connection. A first fix did so always, and a
  member that was cut off exceeded its limit with 336 dials in 240 s. So a node without any link divides the work with the other end: it retries
  each peer of which it is the preferred dialer within 175 s, and the others within 447 s as before.
- **Cost:** The simulated member that is cut off makes 236 dials in 240 s instead of 214. One that is the preferred dialer of more peers makes more.
- **Tests:** `TestNodeWithoutConnectionsDialsEveryPeerWithinThreeMinutes`,
  `TestIsolatedPairWithoutGossipLinkDialsWithinThreeMinutes`.

**Still open.** A model that tested the fix healed 150 isolated members in pairs. With one end that accepts no connections, 12 of 48 pairs had no connection after
180 s; the last test has that as an expected failure. Dialing every peer in time exceeds the limit on a cut-off member's dials.

**A late gossip link.** With two listening ends, 1 of 36 pairs was late. A gossip link removed the deadline of 175 s, and the peers with the oldest dials went first.
The deadline now holds while the node has lost over a third of its peers. `TestLateGossipLinkDelaysNoPreferredDial` failed before; the run with 150 members was not repeated.
