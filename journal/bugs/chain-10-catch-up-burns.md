# chain-10: a catch-up made the sidecar burn for ended epochs

- **Found by:** a model that tested the reference chain.
- **Symptom:** After a pause of the chain node, its sidecar obtained the share of every epoch that had ended meanwhile.
- **Cause:** The check for the catch-up ran only at the start. Each share proof calls `sign`, and the sidecar takes each epoch that its peers retain for the active one.
- **Fix:** Each share proof repeats the check. A state is sent only at a peer's height, or after its `ProcessProposal`, which CometBFT omits during a catch-up.
- **Cost:** `Sidecar.Run` has another parameter.
- **Tests:** `TestChainNodeThatIsBehindRequestsNoShare`, `TestChainNodeThatIsBehindSendsNoState`.

**Wrong guess.** Requiring the proposal for a share proof too prevented no burn in 3 runs, and cost a node on a slow disk all its share credits. It was undone.

## Two chain nodes that catch up together

- **Symptom:** Two of seven chain nodes were paused. Afterwards each sidecar burned for 5 of 5 ended epochs; with the fix, for 0 of 6.
- **Cause:** The two are at each other's height, and can send each other proposals.
- **Fix:** A node is also behind while at least half of its peers are ahead, its last block is over 10 s old, and it applied that block within 5 s.
  Requiring more peers alone would let false heights withhold the state.
- **Cost:** A validator whose clock is 10 s fast, and half of whose peers claim false heights, sends its sidecar no state while blocks arrive.
  Nor does one that stays over 10 s behind, so it counts as faulty: with two such members of four and a third down, values stopped until the heal.
- **Test:** `TestPeerAtTheOwnHeightDoesNotEndACatchUp`.
