# ends-4: lagging members sign two rounds past the end

- **Found by:** a model that tested the fixes of an epoch's end, in one run.
- **Symptom:** If the successor got its key before the epoch started, members whose chain nodes were behind signed two more rounds.
- **Cause:** The check ran only in the active epoch. A member dropped earlier statements, and did not ask when its check began, also after a late cancellation.
- **Fix:** The check runs from the epoch's key until it is superseded, and asks whenever it begins or the process was paused. Every node sends each change of its statement.
- **Cost:** One request and reply per peer and epoch, and a wait of 3 s after a long pause or the cancellation of an active successor. Two tests that count frames now include these.
- **Tests:** `TestEndHoldsIfSuccessorGetsItsKeyBeforeTheEpochStarts`, `TestEndHoldsAfterLateCancellation` and `TestEndHoldsAfterPause` fail without the fix; `spec/succession.pml`.
