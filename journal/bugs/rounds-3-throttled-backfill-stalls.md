# rounds-3: backfill stalls on a throttled node

A regression that depends on timing. **Found by** a model that tested the beacon.

**Symptom.** A node that ran for 25 ms of every 100 ms fetched 250 rounds in 44 s at bb7e175, with no progress for 34 s. It took 13 to 21 s at b2d8f36, and 8 to 9 s at 7b5b1aa.

**Cause.** The limiter of [record-1](record-1-beacon-overload.md) also covered the first attempt of a backfill window: 32 frames, at as few as 2.4 per second.

**Fix.** That attempt is exempt. It asks for copies, and follows the verification of the previous window, so a lack of CPU time already slows it.
Retries, which make the members sign, stay limited: a throttled node still waits if none of the first four links has a round.

**Test.** `beaconsim.TestCPUQuotaDoesNotPauseBackfill` requires 250 rounds in 20 s on a throttled member, and fails without the fix. Real processes were not run again.
