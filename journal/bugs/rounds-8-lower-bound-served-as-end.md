# rounds-8: a lower bound is served as an epoch's end

- **Found by:** a model that tested the handover. It is the rest of [ends-5](ends-5-backfilling-members-confirm-low-end.md).
- **Symptom:** Two of four members and a validator missed rounds 6 to 28 of a clock-paced epoch with a chain-paced successor, and returned in one partition.
  They replied 404 for round 28 until the heal.
- **Cause:** Such an epoch ends at the node's highest round, and `f+1` dialed peers that had missed the same rounds ended the 503 after the start.
- **Not fixed.** No fix was tried. A 503 until all members but `f` have stated their highest round would be permanent once the committee has left.
- **Test:** `TestNodesThatMissedTheLastRoundsDoNotDenyThem` is the expected failure.
