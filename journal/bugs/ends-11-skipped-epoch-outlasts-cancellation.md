# ends-11: members that skipped an epoch undo its cancellation on all nodes

- **Found by:** a model that fixed ends-9, with the script of one that had tested its earlier fix.
- **Symptom:** Two of four members skipped a clock-paced epoch, and confirmed round 14 as the end of its predecessor. The chain then cancelled the skipped epoch.
  All ten nodes kept that end, and replied 404 for later rounds instead of producing those up to 32 (4 of 4 runs).
- **Cause:** The two named no successor in their statements, so the nodes that held the cancellation took them for the sign of an epoch that they lacked
  ([ends-9](ends-9-inserted-epoch-extends-predecessor.md)). They confirmed the old end too, and no node was left to state the later one.
- **Fix:** That check ignores a statement without a successor if its end is at the start of a cancelled clock-paced epoch.
- **Cost:** A node that misses a replacement with the same start learns that end only from nodes that hold the replacement.
- **Tests:** `TestMembersThatSkippedCancelledEpochSpreadNoOldEnd` fails without the fix; `spec/insertion.pml`.
