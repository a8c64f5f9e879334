# K24: a flood of round changes exceeded its CPU limit once

- **Found by:** the test suite, in one of three full runs.
- **Symptom:** The victim used 13.4 s of CPU time in 40 s; the limit is 13.0.
- **Cause:** Not established. Each such message is also stored, but its sender paid only for the signature check.
- **Fix:** The sender also pays 100 µs for the storage. Alone on two cores, in one run each, the victim used 9.5 s, against 9.9 s before and
  9.3 s at 7b5b1aa. So the failure did not repeat, and the gain is small.
- **Cost:** None seen.
- **Test:** `TestLastingFloodStaysWithinResourceLimits`, unchanged.
