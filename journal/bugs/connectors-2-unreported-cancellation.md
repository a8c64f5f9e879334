# connectors-2: `Reconcile` ignored a mistaken cancellation

- **Found by:** a model that tested the clients.
- **Symptom:** It returned nil for a node that had cancelled the chain's active epoch.
- **Cause:** It compared the cancellations in one direction.
- **Fix:** That is `ErrConflict`. A model that read this fix found that later epochs on the node could push the cancelled one out of the compared list; the reconciler then asks for a longer one. At first it did so for every new epoch, which a model that tested it saw delayed by 4 s (`TestNewEpochWaitsForNoLongerList`).
- **Cost:** A chain node that is behind its sidecar logs it until it has caught up.
- **Test:** `TestCancellationOnTheNodeAloneIsAConflict`.
