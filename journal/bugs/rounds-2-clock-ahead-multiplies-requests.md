# rounds-2: a node whose clock is ahead sends 5 to 8 times the requests

**Open.** A regression. **Found by** a model that tested the beacon.

**Symptom.** With 14 nodes, a period of 1 s and two clocks 50 s ahead: 607 and 728 requests per second at b2d8f36, 55 to 114 at 7b5b1aa. No round is early or late.

**Suspected cause,** from reading only. The epoch always looks stalled, so each arriving round calls `resumeCurrentRounds`, which restarts the attempts of up to 64 rounds.

**Test.** `beaconsim.TestClockThatIsAheadCausesFewRequests`, an expected failure: 693 requests per second. Its limit of 150 is the rate of real processes of 7b5b1aa plus a margin. The test was not run on that commit.
