# Replaced tests: pacing

| Removed | Reason | Replacement |
|---|---|---|
| `TestRunnableCountIncludesTheCaller` | The burn no longer reads `/proc/loadavg`. | `TestRunQueueDelayGrowsBesideBusyThreads` tests the reading that it uses instead, and `TestPauseEndsAfterConsecutiveProbesWithoutDelay` the rule. |
