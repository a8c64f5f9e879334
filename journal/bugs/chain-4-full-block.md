# chain-4: a proposer panicked on a full block

- **Found by:** a model that tested the reference chain.
- **Symptom:** `CONSENSUS FAILURE` on one proposer after another, with a small `max_bytes`.
- **Cause:** `BaseApplication.PrepareProposal` sums the transactions' lengths, but CometBFT checks their protobuf size.
- **Fix:** The application truncates by the protobuf size.
- **Cost:** None.
- **Test:** `TestProposalFitsTheBlock`.
