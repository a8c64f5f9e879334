# operator-2: restore extends epoch

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A restore by the runbook left a false `rounds_missing`, and `t` restored members extended an ended epoch.
- **Cause:** That of [beacon-10](beacon-10-skipped-epoch-extends-predecessor.md).
- **Fix:** The same.
- **Tests:** `TestMembersThatSkipAnEpochSignOnlyUpToTheTrueEnd`.
