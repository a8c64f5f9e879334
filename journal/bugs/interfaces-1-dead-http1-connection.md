# interfaces-1: a dead HTTP/1.1 connection stopped the passes for 60 s

- **Found by:** a model that tested the fix of connectors-1, which caused it.
- **Symptom:** After a lost connection and a restart of the sidecar, an announcement and a repeated release took 60 s instead of 5.
- **Cause:** A pass began with the status, under the pass's long timeout, to learn the chain ID.
- **Fix:** Once the chain ID is known, the releases come first.
- **Cost:** None.
- **Test:** `TestPassOutlastsADeadConnection`.
