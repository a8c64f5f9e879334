# replay-1: an epoch with its successor's `epoch_start` never ended on the peers

- **Found by:** a model that tested the clients.
- **Symptom:** Five chain-paced epochs had one `epoch_start`. A node whose chain node was down served epoch 1 as `/v1/beacon/latest` while epoch 5 was active (2 of 2 runs).
- **Cause:** The comparison with the peers' reports used only the start, and epochs are ordered by start and then by number.
- **Fix:** It uses both, at no cost. `announcement_missing` still counts every unknown epoch with the active one's start, so it misses none.
- **Test:** `TestHigherNumberEndsAnEpochWithTheSameStart` fails without the fix.
