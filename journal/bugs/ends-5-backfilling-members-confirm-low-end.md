# ends-5: backfilling members confirm too low an end

- **Found by:** a model that read the fix of [retention-1](retention-1-departed-members-extend-epoch.md). It is shown in `beaconsim` only.
- **Symptom:** A validator that had skipped a chain-paced epoch took 10 for the last round of the epoch before it, which had 70, and kept that end after it had them all.
- **Cause:** Behind a chain-paced successor, a node states its highest round as the end. `f+1` members that had missed the same rounds agreed on theirs.
- **Fix:** Such a statement is marked as a lower bound. `f+1` of them, whatever their rounds, confirm only that the epoch ends at the highest verified round.
- **Cost:** One field in `BeaconLastRound`.
- **Test:** `TestBackfillingMembersConfirmNoLowEnd` fails without the fix.
