# chain-16: a chain node neither exited nor recovered after a full disk

- **Found by:** a model that tested the reference chain. It repeated in 10 of 10 runs.
- **Symptom:** The process ran and answered queries, but applied no block, also after space was added.
- **Cause:** After a failed write, CometBFT ends only its consensus routine.
- **Fix:** The node waits for that routine, and exits with 1. It did so in 14 of 14 runs, and caught up after the 13 restarts that were checked.
- **Cost:** The RPC port closes after a consensus failure.
- **Test:** `TestChainNodeExitsAfterAFailedWrite`.
