# rounds-3: backfill stalls on a throttled node

**Open.** A regression that depends on timing. **Found by** a model that tested the beacon.

**Symptom.** A node that ran for 25 ms of every 100 ms fetched 250 rounds in 44 s at bb7e175, with no progress for 34 s. It took 13 to 21 s at b2d8f36, and 8 to 9 s at 7b5b1aa.

**Suspected cause,** from reading only. `recordFrames` does not cap `priorityBackfill`, so frames sent at 4,096 per second drain at as few as 2.4.

**No test.** One simulation, with the node throttled from its start, did not show the stall. Backfill was slow (41 rounds were missing after 60 s), but never paused for more than about 5 s. A throttle that begins during backfill was not tried.
