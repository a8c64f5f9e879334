# chain-10: a catch-up made the sidecar burn for ended epochs

- **Found by:** a model that tested the reference chain.
- **Symptom:** After a pause of the chain node, its sidecar obtained the share of every epoch that had ended meanwhile.
- **Cause:** The check for the catch-up ran only at the start, and each share proof calls `sign`.
- **Fix:** Each share proof repeats the check.
- **Cost:** `Sidecar.Run` has another parameter.
- **Test:** `TestChainNodeThatIsBehindRequestsNoShare`.

**Still open.** A later run burned for 2 of 5 ended epochs. By reading, `hasCaughtUp` accepts one peer's height, which can be stale or as far
behind. No test shows it.
