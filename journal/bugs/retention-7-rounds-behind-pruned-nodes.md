# retention-7: rounds do not cross nodes that have pruned their epoch

- **Found by:** a model that tested retention with 50 validators.
- **Symptom:** Six non-members had `--retain-epochs 28`, and all others 1. Five of the six returned after three clock-paced epochs. After 90 s, 3 and 5 of them
  replied 503 for a round that the sixth served (2 of 2 runs). With 28 on all nodes, all five got it.
- **Cause:** A node asks only its gossip peers and the epoch's members, and one that has pruned the epoch drops the request. Only a new link can reach the holder.
- **Not fixed.** Two designs were considered, and neither was implemented:
  - Dialing random validators. No node knows the holders, so a search takes dials in proportion to the registry. Rounds that were never signed look the same,
    so every node would search for as long as it retains such an epoch. One dial per backfill attempt, 5 minutes apart, is no faster than the rotation of links.
  - Forwarding requests through nodes that have pruned the epoch. They hold no state of it in memory, so they would need its key, return routes and a limit
    on floods for any old epoch. That is a new protocol.
- **Test:** `TestRoundsCrossNodesThatHavePrunedTheEpoch` is the expected failure. Its control with equal retention passes.
