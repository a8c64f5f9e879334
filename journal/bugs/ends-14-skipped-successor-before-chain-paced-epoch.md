# ends-14: members that skipped a successor and return in a chain-paced epoch sign no missed round

- **Found by:** a model that tested the beacon.
- **Symptom:** Three of four members stopped at round 3 of 11, skipped the clock-paced epoch 2, and returned during the chain-paced epoch 3.
  Round 11 stayed 404 on them, and 503 on the other nodes (3 of 3 runs). Sending epoch 2 repairs it.
- **Cause:** In their plan the epoch has no scheduled end, so they ask for no confirmation and end it at their highest round.
- **Open:** No fix was attempted. It needs a new rule that lets a member sign above its highest round behind a chain-paced epoch, up to an end that `f+1` members state.
  Honest members that lack an inserted epoch state too late an end, so that rule could extend an ended epoch.
- **Test:** `TestMembersThatReturnInChainPacedEpochSignDueRounds` is an expected failure.
