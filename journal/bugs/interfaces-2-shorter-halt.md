# interfaces-2: a shorter halt could still discard a committee

- **Found by:** a model that tested the fixes of the clients and the reference chain.
- **Symptom:** With a timeout of 20 s, a threshold of 7 s and a slow ceremony, a halt of 15.5 s gave a new selection.
- **Cause:** A halt without a retry could leave only a quarter of the timeout, and the chain does not know how long a ceremony takes.
- **Fix:** A committee is replaced only after an attempt that had a whole timeout outside halts. By itself, that rule would let silent proposers
  keep a committee without a quorum for ever. So a retry has twice the timeout, and is repeated only if halts take half of it.
- **Cost:** After a short halt, a committee without a quorum is replaced after three timeouts instead of one.
  `TestSlowBlocksDoNotKeepFailedCommittee` demanded the replacement that was the bug. It now causes halts in both attempts.
- **Test:** `TestCeremonyThatAShorterHaltCutsOffIsRetried` and `TestHaltWithoutARetryLeavesThreeQuartersOfTheTimeout`.
