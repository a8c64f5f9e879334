# ends-12: members that missed a cancellation keep the old end

- **Found by:** a model that tested the beacon.
- **Symptom:** Three of four members were down while the chain cancelled the certified epoch 2 and started epoch 3. Their chain nodes then sent only epoch 3.
  The rounds of epoch 1 between the two starts were never produced, and were 404 on those members (4 of 4 runs).
- **Cause:** Epoch 2 stays eligible on them, and statements move an end only up to that of the node's own plan.
- **Partial fix:** A node that has lacked the last two rounds before its scheduled end replies 503 up to a later end that `f+1` members of one committee have stated.
- **Regression:** A model that tested the fix cut a member off while an epoch was inserted. The statements from before the cut gave it a lasting 503 (3 of 3 runs).
  Only those from after the node's handover count now: `TestStatementsFromBeforeAnInsertionLeaveNoStatedEnd`.
- **Cost:** If those members only lack an inserted epoch, such a node can reply 503 instead of 404 until its restart.
- **What remains:** The rounds are signed only after the chain node sends the cancellation. They stay 404 on other such nodes, and if the cancelled epoch is chain-paced.
  Signing up to the stated end was rejected: honest members that lack an inserted epoch send the same statement ([ends-9](ends-9-inserted-epoch-extends-predecessor.md)).
- **Test:** `TestMembersThatMissedCancellationSignDueRounds` checks the bound for 503, and is an expected failure for the rounds.
