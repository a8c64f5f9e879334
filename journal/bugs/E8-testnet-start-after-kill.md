# E8: `testnet start` failed directly after a SIGKILL

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Its nodes could not start.
- **Cause:** A watchdog kills the previous nodes only after their launcher has died, so they still held their ports.
- **Fix:** The command waits up to 5 s for the peer ports.
- **Cost:** A port that another program holds is reported 5 s later.
- **Test:** `TestTestnetRunsEpochsOnSeveralHosts`.
