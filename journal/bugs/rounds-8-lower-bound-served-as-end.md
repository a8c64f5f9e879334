# rounds-8: a lower bound is served as an epoch's end

- **Found by:** a model that tested the handover. It is the rest of [ends-5](ends-5-backfilling-members-confirm-low-end.md).
- **Symptom:** Two of four members and a validator missed rounds 6 to 28 of a clock-paced epoch with a chain-paced successor, and returned in one partition.
  They replied 404 for round 28 until the heal.
- **Cause:** Such an epoch ends at the node's highest round, and `f+1` dialed peers that had missed the same rounds ended the 503 after the start.
- **Fix:** `beacon/unscheduled_end.go`. A round above the node's highest, and due when the node first held the epoch as retired, is 503 until all members but `f`
  have stated no higher round. They include one of its `t` signers. The rule also covers a node that was only cut off.
  A model that tested this showed that statements from before a cancelled successor still counted. A statement now excludes only the rounds that were due when it arrived.
- **Cost:** The 503 never ended on most nodes of a large network: [rounds-9](rounds-9-permanent-503-after-unscheduled-end.md). Its fix also accepts dialed peers.
- **What remains:** The reply is 404 if most dialed peers, and at least four, have missed the same rounds, no holder is reachable, and the active epoch's rounds
  reach the node. For a chain-paced epoch that the node received after its start, one round shows that. The node then receives the same statements as in a healthy
  network in which the epoch ended earlier, and in which it has no link to the other members.
- **Limit:** As for any ended epoch, the reply is 404 if every reachable signer lies, or has signed the round without receiving it.
- **Test:** `TestNodesThatMissedTheLastRoundsDoNotDenyThem` fails without the fix, with and without a restart. So does `TestStatementsBeforeAResumptionExcludeNoRound`.
  `TestFiveNodesThatMissedTheLastRoundsDoNotDenyThem` is the expected failure.
