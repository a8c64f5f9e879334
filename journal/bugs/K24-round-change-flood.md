# K24: a flood of round changes exceeded its CPU limit once

- **Found by:** the test suite, in one of three full runs.
- **Symptom:** The victim used 13.4 s of CPU time in 40 s; the limit is 13.0.
- **Cause:** In 40 s one peer may spend 8.2 s of estimated costs, so the limit fails once the real cost is 1.6 times the estimate. The flood
  signs 16 round changes and repeats that frame. It had taken 9.5 s alone on two cores, so neither estimate left room for a busy machine.
  This follows from the figures below; no profile was taken, and the failure did not repeat.
- **Fix:** An author pays 1 ms for a round change more than one round ahead of the recipient. Each received message costs 10 µs instead of 3,
  because a duplicate too is decoded, hashed and sorted.
- **Cost:** An honest member pays that 1 ms when it skips proposers, and 7 ms more per 1,000 messages that it serves.
- **Tests:** `TestOnlyAuthorPaysForDistantRoundChange`, `TestDuplicatesAreChargedForDecoding`; `TestLastingFloodStaysWithinResourceLimits` is unchanged.

| Charges | Victim's CPU time, one run each on four cores |
|---|---|
| Signature check and storage | 4.64 s |
| With distant round changes | 3.70 s |
| With decoding too | 2.14 s |

The first attempt only added 100 µs for storage, which gave 9.5 s against 9.9 s. Why those runs took twice the table's first row is unknown.
