# storage-2 (open): a round served with a stalled disk is 404 after a crash, until a peer connects

**Found by** a model that tested the fix of [K1](K1-served-round-lost.md).

**Symptom.** A node with a stalled disk serves a chain-paced round on its peers' statements, crashes, and restarts while it is cut off. It replies
404 for that round. Half a second after the heal the round is back; nothing is lost.

**Cause.** Nothing reached the disk, so the node's state equals that of one whose round was never released, for which 404 is required.

**Options.** Serving nothing from a stalled disk, or replying 503 for every unreleased round after an unclean stop until peers have answered.
Each breaks another guarantee, and the second fails with a silent first peer. Neither was built.

**Test.** `beaconservice.TestRoundServedWithAStalledDiskIsKnownAfterACrashWithoutPeers`, an expected failure.
