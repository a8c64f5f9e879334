# chain-18: an upgrade during a selection made every chain node panic

- **Found by:** a model that tested the reference chain's upgrade.
- **Symptom:** "index out of range" on all nodes, also at every restart.
- **Cause:** The third release starts a selection when a ceremony fails after a short halt. The fix of interfaces-2 then also announced a retry.
  The selection's value arrived while that was undecided, and was no longer at hand afterwards.
- **Fix:** No retry is announced once a selection has started. Only the third release produces that state.
- **Test:** `TestSelectionOfTheThirdReleaseCompletesAfterAShortHalt`.
