# chain-8: accepted parameters let a proposer discard a committee

- **Found by:** a model that tested the reference chain.
- **Symptom:** With a timeout of 20 s and a halt threshold of 15 s, a halt took the whole ceremony, and a new committee was drawn.
- **Cause:** A halt counts only above the threshold, and any threshold below the timeout was accepted.
- **Fix:** The threshold is at most the lead time plus a quarter of the timeout, which leaves a committee that quarter after a halt without
  a retry. A limit of half would leave it no time. The fault scenario's own threshold, 4 s, broke the rule and is 3 s.
- **Cost:** Such genesis files are refused.
- **Test:** `TestInvalidGenesisIsRefused`.
