# chain-14: a retry was ordered after its successors

- **Found by:** a model that tested the fix of [interfaces-2](interfaces-2-shorter-halt.md), which caused it.
- **Symptom:** Sidecars kept the retry active and served its round as the latest, while blocks took their values from later epochs.
  With `--retain-epochs 1`, a fault-free ceremony failed.
- **Cause:** `epoch_start` was the deadline, and a retry has twice the timeout.
- **Fix:** It is at least that of the previous epoch. The number breaks the tie.
- **Test:** `TestEpochAfterARetryIsOrderedAfterIt`.
