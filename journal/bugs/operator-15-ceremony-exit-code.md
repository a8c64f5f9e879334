# operator-15: `tuvara ceremony` exited with 1 although the node replied

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Exit code 1 without an epoch, or for an unknown one, as for a dead node.
- **Cause:** Both replies were returned as errors, and the test expected that.
- **Fix:** They are printed as the first line, or with `--json` as an `error` object.
- **Cost:** None.
- **Test:** `TestViewsSayWhatTheNodeWaitsFor`.
