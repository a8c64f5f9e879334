# record-1: a late beacon stayed saturated by its own requests

**Found by** a model that checked clients' records under faults. K11 and K12 are earlier sightings.

**Symptom.** 70 members shared a core, and a 1 s beacon used half of it. After a pause of 15 s the core stayed full, and 165 rounds were missing
90 s later.

**Cause.** Timers took lateness for loss. A healthy round costs O(n) frames, and its last fallback O(n^2).

1. A clock-paced round lost its collectors when the next one became due, and its partial signatures 4 s later. A chain-paced one did so 64 releases later.
2. Each new round inherited the attempt count, so it began with requests to all members.
3. In backfill every member produced at least one missing round at a time, however few were missing.
4. Nothing related the rate of fallbacks to the CPU time that was left.

**Rule.** A late round keeps its work, and a node that lacks CPU time sends fewer fallbacks, not more.

**Fix.** `current.go` keeps a round current until it completes or its fallbacks have failed, and sends a whole burst through collectors. Only a
stall is inherited. Backfill rounds its share randomly, so it can be 0. `load.go` derives a slowdown from the lag of the node's own timers and
jobs, postpones fallbacks by it, and divides their frame rate by its cube.

| Real processes, one run each | Before | After |
|---|---|---|
| That pause: missing rounds and requests per second, after 90 s | 165; 123 | 0; 0. One was missing after 30 s. |
| A ceremony beside that beacon, timeout 170 s (K11) | No key, in the tester's 3 runs | Key after 160 s, no round missing |
| 120 releases at once, 101 of 150 members on 4 cores (K12) | Unfinished after 100 s; 1.1 million requests on 7 cores | 23 s; 1,164 requests |

The ceremony is slow because the healthy beacon still takes over half of the core.

**Cost.** A node whose mean lag exceeds 5 ms reacts later to real losses, by up to 2.75 s per fallback, and backfills more slowly.

**Rejected by reasoning.** Timeouts from the measured round delay: a malicious collector or parent could inflate them. A fixed window of rounds with
fallbacks, or a fixed low frame rate: an incomplete mesh needs the fallbacks in every round.

**Steps in the simulator,** as CPU time of late rounds relative to timely ones: 1.71 before; 1.34 with the fix; 1.31 when a reserve partial signature
counts as three frames; under the test's 1.25 once the limiter covered the queries for peers' syncs.

**What remains.** Slow links alone cause no lag, so they still trigger the fallbacks, until the CPU becomes short.

**Tests.** `beaconsim`: `TestSlowMembersRecoverFromAPause`, `TestOverloadDoesNotMultiplyTheWork`, `TestBurstOfReleasesCausesFewRequests`.
