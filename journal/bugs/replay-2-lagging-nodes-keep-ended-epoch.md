# replay-2: two lagging nodes kept each other serving an ended epoch

- **Found by:** a model that tested the clients.
- **Symptom:** The chain nodes of two of seven validators were down for four epochs. One still served epoch 1 as `/v1/beacon/latest` (2 of 2 runs).
- **Cause:** One peer that reports an epoch overrides a majority that reports later ones, because that majority may lie. The other lagging node was such a peer.
- **Fix:** A report marks an epoch that has ended on most of the sender's own peers, and a marked entry overrides nothing. It is no vote for the end either, so a false mark does not spread.
- **Regression:** A model that tested the fix cancelled the active epoch on 4 of 12 nodes. They resumed its predecessor, but replied 503 (3 of 4 runs).
  A report that begins with an epoch that the node holds as cancelled is now no vote: `TestPeersThatLackACancellationEndNoEpoch`.
- **Rejected:** allowing a third of the peers to object. With a third of all validators malicious, 6 of 8 random peers lie for 2% of the nodes.
- **Cost:** A false 503 now also arises if most peers lie for the node and for each of its honest peers. A lagging peer on an earlier release still overrides the majority.
- **Test:** `TestPeerThatIsBehindItsOwnPeersKeepsNoEpochInUse` fails without the fix.
