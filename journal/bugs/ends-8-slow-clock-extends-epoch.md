# ends-8: a slow clock at boot makes returning members extend an ended epoch

- **Found by:** a model that checked a record of requests under clock faults.
- **Symptom:** `t` members missed epoch 2, and got epoch 3 while their clocks were an hour behind. After the correction they signed rounds after the end of epoch 1, and all nodes served those.
- **Cause:** The own clock alone decided that an announcement was stored before its `epoch_start`, and so that no epoch could be missing before it.
- **Fix:** That also needs the clocks of most peers, at least `f+1` or five, at some moment before `epoch_start`. Until then a marker on disk makes the node ask for the predecessor's end.
  Without them a version 1 period is not confirmed at the announcement either. `spec/ends.pml` already lets any member count as late.
- **Cost:** A node with fewer peers until `epoch_start` signs no missed round of the predecessor before `f+1` members state its end.
- **What remains:** Most of a node's peers, and that many, can have the same wrong clock. A node with the marker still counts as a witness of a version 1 period.
- **Test:** `TestOnlyPeersClocksShowThatSuccessorWasStoredOnTime` fails without the fix.

A model that tested the fix showed the bug again with one slow peer and one right peer that had dialed the node: the transport lowers such a peer's offset. Inbound gossip peers
no longer count, and the test has one.
