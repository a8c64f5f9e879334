# operator-19: a member that was down at the deadline names healthy members as missing

- **Found by:** a model that tested the fixes of [operator-9](operator-9-missing-members.md).
- **Symptom:** A member that stopped after its dealing, and got the certificate of a retired epoch before its peers connected, named six members instead of three.
  7b5b1aa does the same. A cancellation had that effect too. In another case it named a healthy member whose abort it lacked.
- **Cause:** The node took an incomplete transcript for the state at the deadline, and a missing abort for an absence.
- **Fix:** A member names others only if it ran until the deadline or the cancellation, has synced with `f+1` members and all that answer 20 s after its start,
  or aborted under an earlier release, which took a sync. If it did not see a stalled agreement, it names only those without the previous step's message and without an abort.
- **Cost:** A returning member always waits 20 s. If it has no transcript by then, or the epoch is retired or cancelled, it names nobody.
  Its list can be shorter than that of a member that ran throughout. A model that tested the fix showed two more cases without a list: a paused member that reaches
  only `f` others, and an upgraded member whose epoch was cancelled under the third release before its abort. Both look like a member whose transcript is incomplete.
  `TestUpgradeKeepsMissingMembersOfEpochCancelledBeforeAbort` is an expected failure.
- **Tests:** `TestRetiredFailureNamesNoMemberThatAborted`, `TestReturningMemberRecordsMessagesOnlyAfterSync` and `TestLaterProcessInfersNoAbsenceFromMissingAbort` fail without the fix.
  `TestReturningMemberNamesTheMissingMembersOfAFailure` required any list for a retired epoch, which is this bug's input. It now requires the right one or none there.
