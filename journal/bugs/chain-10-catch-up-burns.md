# chain-10: a catch-up made the sidecar burn for ended epochs

- **Found by:** a model that tested the reference chain.
- **Symptom:** After a pause of the chain node, its sidecar obtained the share of every epoch that had ended meanwhile.
- **Cause:** The check for the catch-up ran only at the start, and each share proof calls `sign`.
- **Fix:** Each share proof repeats the check. After a pause the peers' heights are stale, so a proof also needs a `ProcessProposal` at the
  state's height, which CometBFT omits during a catch-up. That alone still burned for 2 of 5 ended epochs, in 3 of 3 runs: the sidecar took each epoch
  that its peers retained for the active one. So a state is sent only with its proposal, or at a peer's height.
- **Cost:** `Sidecar.Run` has another parameter. A chain node that never receives a proposal in time proves no share.
- **Tests:** `TestChainNodeThatIsBehindRequestsNoShare`, `TestChainNodeThatIsBehindSendsNoState`.
