# core-5: fast clock leaves ceremony

- **Found by:** a model that tested wrong clocks.
- **Symptom:** With a schedule, a member whose clock was several epochs ahead took no part in ceremonies.
- **Cause:** It derived only the two epochs of its own clock.
- **Fix:** It also derives those of the time that its peers confirm.
- **Tests:** `TestMemberWhoseClockIsEpochsAheadTakesPart`.
