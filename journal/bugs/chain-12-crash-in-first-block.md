# chain-12: no start after a crash in the first block

- **Found by:** a model that tested the reference chain.
- **Symptom:** With an initial height above 1, every start panicked.
- **Cause:** CometBFT's handshake expects that an unapplied first block has height 1.
- **Fix:** `recoverStores` applies that block to CometBFT's state. Deleting the block was rejected: if all nodes crashed there, they could
  commit another first block.
- **Cost:** None.
- **Test:** `TestChainNodeStartsAfterACrashBeforeItsFirstAppliedBlock`.
