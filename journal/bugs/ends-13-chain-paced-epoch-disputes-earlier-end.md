# ends-13: a chain-paced epoch makes all nodes dispute an earlier epoch's end

- **Found by:** a model that tested the beacon.
- **Symptom:** Three of four members stopped 10 rounds before a clock-paced successor, and returned after a chain-paced epoch had followed it. The missed rounds were never produced.
  They were 404 if two of the members had skipped the successor (2 of 5 runs), and otherwise could stay 503. 7b5b1aa produced them.
- **Cause:** A verified round of any later chain-paced epoch limited the succession check to the highest round. Since [ends-9](ends-9-inserted-epoch-extends-predecessor.md),
  that disputes the scheduled end, so no node was left to state it.
- **Fix:** A non-member in a later committee ignores chain-paced epochs after a clock-paced one with a round. It keeps stating the end, which confirms it on the members.
- **Regression:** The first fix applied to all non-members. A random simulation showed that one outside all committees, which had skipped an inserted epoch,
  then asked for no confirmation and kept too late an end. `TestNodeOutsideCommitteesConfirmsEndAfterChainPacedEpoch` fails with that fix.
- **What remains:** The rounds stay missing if neither later committee has `f+1` running members outside the epoch's own, as with an unchanged committee.
  The same rule on members was tried and rejected: members that lack an inserted epoch would sign after its start in more cases.
- **Tests:** `TestChainPacedEpochAfterSuccessorKeepsScheduledEnd` fails without the fix. `TestUnchangedCommitteeKeepsScheduledEndAfterChainPacedEpoch` is an expected failure.
