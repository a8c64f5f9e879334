# ends-4: lagging members sign two rounds past the end (open)

- **Found by:** a model that tested the fixes of an epoch's end, in one run.
- **Symptom:** If the successor got its key before the epoch started, members whose chain nodes were behind signed two more rounds.
- **Cause:** By reading, a member that was idle does not ask the others for the end in time.
- **Fix:** Not attempted. The case was not run again after the fixes of ends-2 and ends-3.
- **Test:** None.

**Attempt.** A [patch](../attempts/ends-with-successor.patch) names the successor in each statement of an end. Its five `TestEndHolds…` tests fail without it; they also
cover a late cancellation and a pause, and ends-4 gave 65 extra rounds. It is not applied, because `TestCommitteeWithoutChainNodesStopsAtTheEnd` then violates G9.
Dropping its rule that most gossip peers can state an end should avoid that.
