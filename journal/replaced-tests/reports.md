# Tests that changed when version 3 stopped waiting for reports

| Test | Change | Reason |
|---|---|---|
| `TestOwnReportSufficesOnlyIfQuorumNeedsEveryRunningMember` | Replaced by `TestOnlyVersion3PrevotesWithOwnReport`, `TestVersion3AwaitsReportsOnlyAfterFewLongBurns`, `TestNoReportIsAwaitedBeyondQuorum` and `TestRoundHasNoTimeoutBeforeQuorumOfReports` | [Its rule is replaced](../reports-without-wait.md). |
| `TestAdoptedReportWithoutItsComplaintAllowsNoPrevote` | All seven members run, instead of five. | The own report now suffices with any number. |
| The seeded bug `readiness/votes_early_with_spare_members` | Replaced by `readiness/times_out_before_reports` | Its code is deleted. |
