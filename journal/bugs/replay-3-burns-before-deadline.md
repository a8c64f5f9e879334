# replay-3: a replay burned for ended epochs whose deadline was still ahead

- **Found by:** a model that tested the clients.
- **Symptom:** A running sidecar got three ended chain-paced epochs from the reconciler, and burned for all of them (2 of 2 runs).
- **Cause:** In the milliseconds between an announcement and its certificate the member began to deal, and a member that has taken part always finishes.
- **Fix:** Taking part counts only while the peers do not report the epoch's end.
- **Cost:** Such a member obtains its share on demand, as after a later replay.
- **What remains:** If `f+1` connected members lag too, they report the epoch as in use, and the member burns. That rule protects a running ceremony.
- **Test:** `TestReplayBeforeTheDeadlineDefersShareOfEndedEpoch` fails without the fix.
