# Tests that changed with the regional collectors

| Test | Before | Now | Reason |
|---|---|---|---|
| `beaconsim.TestHealthyRoundNeedsNoRequest` | Three regions, at most 3 aggregations per round | The same seed and delays, with at most 3 per round and region. A second run in one region keeps the limit of 3. | It asserted three collectors in all. `TestRoundTakesOneWideAreaHop` adds the new rule's limit: 110 ms instead of 290. |
| `beaconsim.TestScheduledEndDoesNotDependOnWhichSuccessorSignsFirst` | The expected failure of ends-16, with seed 9 | The first failing one of the seeds 1 to 100, now 8 | The bug is a race, and other frames moved it to other seeds. It is still open. To count as fixed, it must now pass all 100. |
| The seeded bug `beacon/has_no_reserve_collectors` | Detected by `TestReserveCollectorsReplaceSilentOnes`, which is unchanged | Detected by the new `TestReserveCollectorsServeACommitteeWithoutRegions` | Regional collectors now meet the old test's limit alone. |

`meshservice`'s router tests, the beacon's test networks and the registry's tests follow changed signatures, with the same assertions.
