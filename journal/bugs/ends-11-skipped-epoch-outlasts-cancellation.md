# ends-11: members that skipped an epoch undo its cancellation on all nodes

- **Found by:** a model that fixed ends-9, with the script of one that had tested its earlier fix.
- **Symptom:** Two of four members skipped a clock-paced epoch, and confirmed round 14 as the end of its predecessor. The chain then cancelled the skipped epoch.
  All ten nodes kept that end, and replied 404 for later rounds instead of producing those up to 32 (4 of 4 runs).
- **Cause:** The two named no successor in their statements, so the nodes that held the cancellation took them for the sign of an epoch that they lacked
  ([ends-9](ends-9-inserted-epoch-extends-predecessor.md)). They confirmed the old end too, and no node was left to state the later one.
- **Fix:** A node names the skipped epoch in the field `cause` if `f+1` confirming members did. That check ignores a statement with a cancelled cause,
  unless any peer states an earlier end because of an epoch that the node lacks.
- **Regression:** The first fix identified the cancelled epoch by its start. A model that tested it replaced that epoch by one with the same start, which three
  members missed. They extended the predecessor from round 26 to 44 (2 of 2 runs).
- **What remains:** The old end still spreads if the authors run an earlier release, or if a malicious peer names an unknown epoch. No round after the end is signed then.
- **Tests:** `TestMembersThatSkippedCancelledEpochSpreadNoOldEnd` fails without a fix, and `TestEndHoldsIfMembersThatSkippedReplacementStateIt` with the first one.
  `TestCancelledCauseCountsIfPeerNamesUnknownEpoch`; `spec/insertion.pml`.
