# tools-4: a second `testnet observe` reported false violations

- **Found by:** a model that tested the operator's tools.
- **Symptom:** With a shorter `--ceremony-timeout` than the first run, it reported connections to departed members.
- **Cause:** Nodes order epochs by `epoch_start`, so the new epoch preceded the old one. The command compared only numbers.
- **Fix:** It refuses such a first epoch, and names the missing time.
- **Cost:** None.
- **Test:** `TestTestnetRunsEpochsOnSeveralHosts`.
