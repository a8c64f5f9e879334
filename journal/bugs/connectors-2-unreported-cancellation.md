# connectors-2: `Reconcile` ignored a mistaken cancellation

- **Found by:** a model that tested the clients.
- **Symptom:** It returned nil for a node that had cancelled the chain's active epoch.
- **Cause:** It compared the cancellations in one direction.
- **Fix:** That is `ErrConflict`.
- **Cost:** A chain node that is behind its sidecar logs it until it has caught up.
- **Test:** `TestCancellationOnTheNodeAloneIsAConflict`.
