# K13: a round lost its relays during a burst

A model found it with seed 1133 of `TestRandomChainPacedScenarios`. Exactly `t` members formed a path, and 102 releases moved a round to backfill
while it was being relayed, so it took 11 s. `TestRoundKeepsItsRelaysDuringABurst` has that topology and those bursts; its seed 43 fails without the fix.
[record-1](record-1-beacon-overload.md) has the cause, the fix, its cost and the tests.
