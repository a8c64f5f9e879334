# ends-4: lagging members sign two rounds past the end (open)

- **Found by:** a model that tested the fixes of an epoch's end, in one run.
- **Symptom:** If the successor got its key before the epoch started, members whose chain nodes were behind signed two more rounds.
- **Cause:** By reading, a member that was idle does not ask the others for the end in time.
- **Fix:** Not attempted. The case was not run again after the fixes of ends-2 and ends-3.
- **Test:** None.

**Attempt.** A [patch](../attempts/ends-with-successor.patch) names the successor in each statement of an end. It is not applied, because the chain-paced
seeds 111 and 134 of `beaconsim` then violate G9.
