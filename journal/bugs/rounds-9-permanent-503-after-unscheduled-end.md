# rounds-9: a round after an unscheduled end stays 503 in a healthy network

- **Found by:** a model that tested the fix of [rounds-8](rounds-8-lower-bound-served-as-end.md), which caused it.
- **Symptom:** After a clean rolling restart with 10 members, the round after the last one of a clock-paced epoch with a chain-paced successor stayed 503
  on 6 of 30 nodes, and on 50 of 60. Of four nodes that received the successor 20 s late, three still replied 503 after 230 s.
- **Cause:** Only the statements of all members but `f` ended the 503, and few nodes have links to that many. A late node also requested no new statements,
  and a peer does not answer a comparison with an equal round.
- **Fix:** `beacon/unscheduled_end.go`. Most dialed peers suffice too while the active epoch's rounds reach the node, as in [storage-2](storage-2-served-round-unknown-after-crash.md).
  They must be at least four, because `f+1` of a small committee fit into a small partition. Each comparison sends `KindLastRoundRequest` on the links
  whose statements are missing, and a lower bound or an exact end in the reply counts as a statement. The first fix ignored exact ends, so a node that had skipped a
  clock-paced successor kept its 503 (3 of 3 runs of a model that tested it): `TestNodeThatSkippedClockPacedSuccessorExcludesLaterRounds`. It adds no frame type and no dial, and changes no signing rule.
- **Cost:** rounds-8 returns in a partition of five or more nodes. While statements are missing, each such link gets one request per comparison, whose interval doubles from 2 s to 5 min.
- **What remains:** The 503 lasts on a node that has links to too few members, and also too few dialed peers that state a round: in a sparse topology, or if half of them
  lack the epoch or have wire version 2. It also holds while the active epoch's rounds do not arrive, and so does the 503 of storage-2:
  after the rolling restart, 31 of 60 nodes replied 503 until blocks followed. Such a node cannot distinguish its state from the partition of rounds-8.
- **Test:** `TestHealthyNetworkExcludesRoundsAfterAnUnscheduledEnd` fails without either part of the fix.
  `TestNodeWithFewDialedPeersExcludesRoundsAfterAnUnscheduledEnd` is an expected failure. So is the check before the next epoch in
  `TestServedRoundIsNeverNotFoundAfterACrashWithAStalledDisk`.
