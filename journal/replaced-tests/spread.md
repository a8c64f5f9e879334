# Tests replaced by the dissemination of dealings

| Test | Change | Reason |
|---|---|---|
| `TestHiddenLocksFailNoLotteryOnSlowDisks` | It tries up to 16 seeds instead of seed 0. Each must be free of violations. | It is the expected failure of K16. Further frames changed the random schedule, so seed 0 no longer shows the bug, and a later seed does. |
| `TestFramesAreClassifiedByTheirPayload` | A requested dealing counts as `ceremony_dealing`, and a requested report as `ceremony_fetch_reply`. | A request is now the normal delivery of a dealing, and no longer repair. |
