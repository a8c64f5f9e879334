# chain-10: a catch-up made the sidecar burn for ended epochs

- **Found by:** a model that tested the reference chain.
- **Symptom:** After a pause of the chain node, its sidecar obtained the share of every epoch that had ended meanwhile.
- **Cause:** The check for the catch-up ran only at the start. Each share proof calls `sign`, and the sidecar takes each epoch that its peers retain for the active one.
- **Fix:** Each share proof repeats the check. A state is sent only at a peer's height, or after its `ProcessProposal`, which CometBFT omits during a catch-up.
- **Cost:** `Sidecar.Run` has another parameter.
- **Tests:** `TestChainNodeThatIsBehindRequestsNoShare`, `TestChainNodeThatIsBehindSendsNoState`.

**Wrong guess.** Requiring the proposal for a share proof too prevented no burn in 3 runs, and cost a node on a slow disk all its share credits. It was undone.

**Still open.** Two chain nodes that catch up together are at each other's height. Their sidecars burned for up to two ended epochs, in 2 of 4 runs. Requiring more peers
would let false heights withhold the state from a slow node. No test shows it.
