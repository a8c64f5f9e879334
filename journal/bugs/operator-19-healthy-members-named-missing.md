# operator-19: a member that was down at the deadline names healthy members as missing (open)

- **Found by:** a model that tested the fixes of [operator-9](operator-9-missing-members.md).
- **Symptom:** A member that stopped after its dealing, and got the certificate of a retired epoch before its peers connected, named six members instead of three (3 of 3 runs).
  7b5b1aa does the same. In another case it named a healthy member whose abort it lacked (4 of 4, without a control).
- **Cause:** By reading, `convertView` and `ExplainFailure` take that member's incomplete transcript for the state at the deadline.
- **Fix:** Not attempted. A member that did not run at the deadline could name nobody, or fetch the transcript first.
- **Test:** `TestRetiredFailureNamesNoMemberThatAborted`, an expected failure. The second case has none.
