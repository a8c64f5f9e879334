# chain-17: no node could join an upgraded chain whose genesis file exceeds the new limits

- **Found by:** a model that tested the reference chain's upgrade.
- **Symptom:** A node with `[statesync]` exited with "halt_threshold_ns is 15s, expected at most 12s". The third release accepts that file.
- **Cause:** The fix of interfaces-5 ran `InitChain` for every node without a state. A state sync never calls it.
- **Fix:** The check is omitted if state sync is on.
- **Test:** `TestStateSyncAcceptsAGenesisFileOfEarlierLimits`.
