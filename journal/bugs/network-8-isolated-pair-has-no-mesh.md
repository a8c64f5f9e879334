# network-8: isolated pair has no mesh

- **Found by:** a model that tested the network.
- **Symptom:** Two members that reached only each other had no mesh connection after 3 minutes.
- **Cause:** A node without any connection dialed one peer per 3 s, or all 149 in 447 s.
- **Fix:** With a gossip link it tries every peer within 150 s, as with a mesh connection. A first fix did so always, and a
  member that was cut off exceeded its limit with 336 dials in 240 s. A pair that gossip does not link either can still take 447 s.
- **Tests:** `TestNodeWithoutConnectionsDialsEveryPeerWithinThreeMinutes`.
  `TestIsolatedPairWithoutGossipLinkDialsWithinThreeMinutes` is the expected failure of the remainder.
