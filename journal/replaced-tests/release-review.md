# Review of the tests changed between 2c0d2847 and the fifth release

A model that wrote none of these changes reviewed them. It took the list from git.

## Changed by this review

| Test | Change | Reason |
|---|---|---|
| `TestOlderInstanceStandsByAndTakesOver` | **Changed after a failure,** one in three runs with the race detector on two busy cores. It now waits until the older process is active before it starts the newer one. No assertion or limit changed. | The test did not force its situation. In every reproduced failure, the "older" process ended its lookup after the other's takeover, so its record was the later one, and the other rightly entered standby. 112 runs then passed on those cores. |
| `TestWorstPlansWithLongBurnsWasteAtMostOneBurn` | Its older plans have the limit of 15 s again. | c1d10da3 had added a wasted burn to the limit of all plans, but only its three new ones need that. |
