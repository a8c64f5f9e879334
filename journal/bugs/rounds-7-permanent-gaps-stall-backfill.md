# rounds-7: rounds that nobody can sign block the backfill of others

- **Found by:** a model that checked a record of clients' requests against the promises.
- **Symptom:** Three of four members stopped when about 185 of 2,000 released rounds existed. After 180 s, a returning validator had under half of those that its peers held.
- **Cause:** A stalled backfill probed two missing rounds per attempt. It compared gaps with its peers only after the epoch's end, and only 16 random ones.
- **Fix:** Each such attempt starts a scan of all gaps below the highest round, 16 per 500 ms. When a peer supplies a round, the rest of that gap is compared again.
- **Cost:** One frame per gap and link for each attempt of a stalled backfill, and at most 32 per second, epoch and link.
- **Test:** `TestPermanentGapsBlockNoHeldRound` fails without the fix.
- **Open:** In an active clock-paced epoch, nothing compares the rounds above the node's highest. `TestStalledBackfillFindsRoundsAboveItsHighest` is an expected failure.
- **Tried and undone:** Sending the highest round to all links with each attempt passed that test. But `TestCancellationOfChainPacedSuccessorRemovesTheStatedEnd` then
  lacked a round after 10 s. That is not traced, and may be another bug that the changed schedule exposes.
