# rounds-2: a node whose clock is ahead sends 5 to 8 times the requests

A regression. **Found by** a model that tested the beacon.

**Symptom.** With 14 nodes, a period of 1 s and two clocks 50 s ahead: 607 and 728 requests per second at b2d8f36, 55 to 114 at 7b5b1aa. No round is early or late.

**Cause.** The epoch always looks stalled, so each arriving round called `resumeCurrentRounds`, which restarted the attempts of up to 64 rounds.

**Fix.** A round below the highest due one restarts only once, and on a member only if it is due on the peers' clocks. The first rule alone left 161 requests per second.

**Cost.** A round that is missing through two stalls is left to backfill.

**Test.** `beaconsim.TestClockThatIsAheadCausesFewRequests` allows 150 requests per second, and counted 693 without the fix. Real processes were not run again.
