# interfaces-2: a shorter halt can still discard a committee (open)

- **Found by:** a model that tested the fixes of the clients and the reference chain.
- **Symptom:** With a timeout of 20 s, a threshold of 7 s and a slow ceremony, a halt of 15.5 s gave a new selection.
- **Cause:** A halt without a retry can leave only a quarter of the timeout, and the chain does not know how long a ceremony takes.
- **Fix:** None. A retry after every halt would let silent proposers keep a committee that has no quorum.
- **Test:** `TestCeremonyThatAShorterHaltCutsOffIsRetried`, an expected failure. `TestHaltWithoutARetryLeavesAQuarterOfTheTimeout` checks
  the quarter.
