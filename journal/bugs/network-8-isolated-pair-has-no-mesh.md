# network-8: isolated pair has no mesh

- **Found by:** a model that tested the network.
- **Symptom:** Two members that reached only each other had no mesh connection after 3 minutes.
- **Cause:** A node without any connection dialed one peer per 3 s, or all 149 in 447 s.
- **Fix:** It tries every peer within 150 s, as a connected node does. An isolated member of 150 dials three times as often.
- **Tests:** `TestNodeWithoutConnectionsDialsEveryPeerWithinThreeMinutes`.
