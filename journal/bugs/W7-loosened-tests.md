# W7: tests were loosened after failures that nobody traced (open)

**Found by** a model that reviewed the tests. The earlier cases ran again at 1715a81. Only the first failure has repeated, so the others have no established cause.

| Case | Result |
|---|---|
| `test/pacing` under the race detector, on four cores | Passed three times. In a later series it failed 9 of 12: the test and its nodes then took 0.4 cores from four burns on four cores. It needs five |
| `TestHealthyNetworkRaisesNothing` at nice 0, on four cores | Passed its one run; later also six on six cores, beside the other health tests |
| The soak test with 72 epochs, on two cores | Passed its one run, in 441 s |
| Redials by both ends after a handler's error | Covered again, by `TestCrossedRedialsAfterHandlerErrorLeaveOneConnection` |
| G7 counts from the first sample of a record without a recorded call or restart | Unchanged: such a record's version does not tell its time |

CI runs the first two cases again, on ten cores, and the 72 epochs. These single observations of K24 were not examined: the timeout of all members among 2,000 processes,
two restarts of 49 s, "burn process unavailable" during an upgrade, and two `absent` dealers.
