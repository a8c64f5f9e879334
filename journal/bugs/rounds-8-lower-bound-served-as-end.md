# rounds-8: a lower bound is served as an epoch's end

- **Found by:** a model that tested the handover. It is the rest of [ends-5](ends-5-backfilling-members-confirm-low-end.md).
- **Symptom:** Two of four members and a validator missed rounds 6 to 28 of a clock-paced epoch with a chain-paced successor, and returned in one partition.
  They replied 404 for round 28 until the heal.
- **Cause:** Such an epoch ends at the node's highest round, and `f+1` dialed peers that had missed the same rounds ended the 503 after the start.
- **Fix:** `beacon/unscheduled_end.go`. A round above the node's highest, and due when the node first held the epoch as retired, is 503 until all members but `f`
  have stated no higher round. They include one of its `t` signers. Dialed peers do not count, and the rule also covers a node that was only cut off.
  A model that tested this showed that statements from before a cancelled successor still counted. A statement now excludes only the rounds that were due when it arrived.
- **Cost:** On a node that reaches fewer members, as in a large network or after the committee has left, those rounds of this one epoch stay 503 until it is pruned.
  With 10 members and a clean rolling restart, a model that tested the fix saw that on 6 of 30 nodes, and on 50 of 60.
  A node that learns of the successor late waits for the members' next periodic comparisons: over 110 s in one run of 10 nodes.
- **Limit:** As for any ended epoch, the reply is 404 if every reachable signer lies, or has signed the round without receiving it.
- **Test:** `TestNodesThatMissedTheLastRoundsDoNotDenyThem` fails without the fix, with and without a restart. So does `TestStatementsBeforeAResumptionExcludeNoRound`.
