# W7: tests were loosened after failures that nobody traced (open)

**Found by** a model that reviewed the tests. The earlier cases ran again at 1715a81. No failure repeated, so no cause is established.

| Case | Result |
|---|---|
| `test/pacing` under the race detector, on four cores | Passed once with the detector in the test, and twice with it in the nodes too |
| `TestHealthyNetworkRaisesNothing` at nice 0, on four cores | Passed its one run |
| The soak test with 72 epochs, on two cores | Passed its one run, in 441 s |
| Redials by both ends after a handler's error | Covered again, by `TestCrossedRedialsAfterHandlerErrorLeaveOneConnection` |
| G7 counts from the first sample of a record without a recorded call or restart | Unchanged: such a record's version does not tell its time |

CI runs the 72 epochs again, and the first two in their looser form. These single observations of K24 were not examined: the timeout of all members among 2,000 processes,
two restarts of 49 s, "burn process unavailable" during an upgrade, and two `absent` dealers.
