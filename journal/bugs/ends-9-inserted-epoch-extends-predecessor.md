# ends-9: members that stored a later epoch on time extend an ended one

- **Found by:** a model that checked a record of requests, and one that tested upgrades.
- **Symptom:** The chain announced epoch 3 ahead, and then a retry that started before it. `t` members missed the retry, returned during epoch 3, and signed rounds after the end of epoch 1.
  So did members that had stored epoch 3 late under the third release, which writes no marker for that.
- **Cause:** A successor without that marker counted as proof that no epoch lay before it, so the node asked nobody.
- **Fix:** The succession check also runs for a superseded epoch that lacks its last two rounds. If it finds an earlier end, the end needs a confirmation.
  Requiring that the node ran at the handover was rejected: after a halt of all nodes, none could state an end, and the missed rounds would never be signed.
- **Second case:** A model that tested the fix still extended the epoch if the missed one was chain-paced (3 of 3 runs). The statements were lower bounds that named the
  active epoch, which the node held, so it ignored them. They now count. `TestEndHoldsIfInsertedSuccessorIsChainPaced` fails without that.
  That made a staggered cancellation of a chain-paced epoch leave the old end on all nodes (4 of 4 runs; `TestStaggeredCancellationOfChainPacedEpochMovesTheEnd`).
  So they counted only on a node without a later cancelled chain-paced epoch.
- **Third case:** `t` members that held such an epoch and missed its retry extended the epoch from round 18 or 19 to 44 (3 of 3 runs). A lower bound now names its cause in
  the new field `chain_paced_epoch`, and counts on a node that lacks that epoch. `TestEndHoldsIfRetryOfCancelledChainPacedEpochIsMissed` fails without that.
  `spec/insertion.pml` models the rule.
- **Cost:** After a start, such an epoch's missed rounds wait 3 s, and each connection carries one request for it.
- **What remains:** `t` such members that get too few statements still sign, as in [retention-1](retention-1-departed-members-extend-epoch.md).
  In the third case, a statement does not count if its author has skipped the retry too or lacks the cancellation, or if the retry has the number 0.
- **Test:** `TestEndHoldsIfSuccessorIsAnnouncedAfterLaterEpoch` fails without the fix.
  `TestRoundsMissedByAllMembersAreProducedLater` required a signature right after the start of `t` members, which is this bug's input. Its limit now counts from the end of the 3 s.
