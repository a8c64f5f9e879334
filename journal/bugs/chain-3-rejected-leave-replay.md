# chain-3: anybody could repeat a rejected leave

- **Found by:** a model that tested the reference chain.
- **Symptom:** A leave that a block had rejected was copied from that block and accepted later, which removed the validator.
- **Cause:** Only an accepted request incremented the sequence, and no request expired.
- **Fix:** Every included, authenticated request increments it. A request also signs its last valid block, at most 100 ahead, for those that
  no block includes.
- **Cost:** A new transaction format: blocks with the earlier one do not replay.
- **Test:** `TestRejectedLeaveCannotBeRepeated`, `TestOmittedRequestExpires`.
