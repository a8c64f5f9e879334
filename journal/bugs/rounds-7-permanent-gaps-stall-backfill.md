# rounds-7: rounds that nobody can sign block the backfill of others

- **Found by:** a model that checked a record of clients' requests against the promises.
- **Symptom:** Three of four members stopped when about 185 of 2,000 released rounds existed. After 180 s, a returning validator had under half of those that its peers held.
- **Cause:** A stalled backfill probed two missing rounds per attempt. It compared gaps with its peers only after the epoch's end, and only 16 random ones.
- **Fix:** Each such attempt starts a scan of all gaps below the highest round, 16 per 500 ms. When a peer supplies a round, the rest of that gap is compared again.
- **Cost:** One frame per gap and link for each attempt of a stalled backfill, and at most 32 per second, epoch and link.
- **Test:** `TestPermanentGapsBlockNoHeldRound` fails without the fix.
- **Second fix:** In an active clock-paced epoch, nothing compared the rounds above the node's highest. Each attempt now compares them as one more gap, at one frame
  per link. `TestStalledBackfillFindsRoundsAboveItsHighest` fails without that.
- **A fault of the checker:** The first version of that fix was undone, because `TestCancellationOfChainPacedSuccessorRemovesTheStatedEnd` then lacked a round.
  Two members had stopped at their peers' stated end, as they must, and got the successor's key together with its cancellation. The checker restarted its 10 s only
  for a node whose own plan had held the end, so it required the round 30 ms after the second member's cancellation. The old schedule passed by chance: its rounds
  came within 0.5 s, between two checks. The limit now restarts for such a member too.
