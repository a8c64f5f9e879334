# Replaced tests: pacing and the soak

| Removed | Reason | Replacement |
|---|---|---|
| `TestRunnableCountIncludesTheCaller` | The burn no longer reads `/proc/loadavg`. | `TestRunQueueDelayGrowsBesideBusyThreads` tests the reading that it uses instead, and `TestPauseEndsAfterConsecutiveProbesWithoutDelay` the rule. |
| The case `--epochs 99` in `test/process/measure_linux_test.go` | A measured run may have 100 handovers instead of 24, so that a soak outlasts the retention. | `--epochs 102`, the lowest refused value |
