# rounds-6: a corrected clock waits up to 40 s

- **Found by:** clock-paced seed 20036 of `beaconsim` at 8bba874. It is shown there only.
- **Symptom:** One of exactly `t` connected members had a clock that was behind. It still signed nothing 33 s after the correction; G9 allows a wait of 20 s.
- **Cause:** `ConfirmedClock` held one claim. A forward jump waited for the end of the pending one, and then for its own 20 s.
- **Fix:** A jump of 1 s or more starts its own claim, at most one per second. A proven time must still have been supported for 20 s.
- **Cost:** At most 21 claims per clock.
- **Test:** `TestCorrectedClockIsConfirmedAfterRedialTime`.
