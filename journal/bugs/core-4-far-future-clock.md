# core-4: far future clock

- **Found by:** a model that tested wrong clocks.
- **Symptom:** With a schedule, one start after the year 2200 made the data directory unusable. Smaller errors left future epochs in the list.
- **Cause:** Derived announcements were stored without validation, and validated when read.
- **Fix:** Only valid ones are stored, and a start deletes the invalid ones of older releases. The list omits epochs that the schedule has not announced yet.
- **Tests:** `TestClockFarAheadLeavesNoEpochBehind`.
