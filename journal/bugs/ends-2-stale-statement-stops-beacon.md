# ends-2: stale statement stops beacon

- **Found by:** a model that tested the fixes of epoch ends and the period.
- **Symptom:** After a cancellation, `t` connected members whose chain nodes were behind did not resume.
- **Cause:** The statements of members that had stopped never expired.
- **Fix:** A statement expires after five unanswered requests, so the beacon resumes within 30 s. If the successor is still active, those members then extend the epoch, as in [retention-1](retention-1-departed-members-extend-epoch.md).
- **Tests:** `TestStatementsOfAnEndHoldAfterACancellationAndExpire`.
