# ends-15: members ignore the end that a later committee states

- **Found by:** a model that ran a random simulation of inserted, cancelled and replaced epochs that some nodes skip.
- **Symptom:** `t` members missed an inserted epoch as in [ends-9](ends-9-inserted-epoch-extends-predecessor.md), and signed rounds after the end (15 of 300 seeds),
  although `f+1` members of the active committee had stated that end to them. On seven real processes, the epoch got 32 rounds instead of 14.
- **Cause:** The succession check counted only the epoch's own members, of whom at most `f` stated the end, and the gossip peers outside the committee.
  Those were too few, or one that the member had dialed had missed the epoch too.
- **Fix:** For a superseded epoch, the check counts `f+1` members of each committee that can confirm the end. Those of a later committee must name an epoch that the node lacks.
  Without that condition, a staggered cancellation of a chain-paced epoch left due rounds missing in 7 more of 300 seeds.
- **Cost:** More nodes need a confirmation before they sign an ended epoch's missed rounds. If the chain then cancels a chain-paced epoch that the members skipped,
  the rounds up to the new end can stay missing, as in [ends-12](ends-12-missed-cancellation-keeps-old-end.md).
  That added 4 of 1200 seeds, in each of which the members had signed those rounds before the cancellation. The active epoch is not affected.
- **What remains:** `t` members that hear at most `f` members of each committee, and no agreeing non-members, still sign.
  That is [retention-1](retention-1-departed-members-extend-epoch.md).
- **Tests:** `TestEndHoldsIfOnlyLaterCommitteeStatesIt` fails without the fix, and `TestFalseEndOfLaterCommitteeStopsNoActiveEpoch` if it also applies to the active epoch. `spec/insertion.pml`.
