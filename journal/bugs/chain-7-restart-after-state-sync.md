# chain-7: no start after a stop just after a state sync

- **Found by:** a model that tested the reference chain.
- **Symptom:** Every start panicked with a height mismatch of state and store.
- **Cause:** CometBFT stores the synced state seconds before the first block, and accepts an empty block store only after an offline sync.
- **Fix:** `recoverStores` sets the offline sync height. If the sync's last write, the commit, is missing too, it deletes the state, so that
  the sync repeats.
- **Cost:** None.
- **Test:** `TestChainNodeStartsAfterACrashBeforeItsFirstAppliedBlock`.
