# W7: a replaced seeded bug, and the simulator's coverage threshold

**Found by** a model that listed loosened tests.

**`addresses/unproven_is_published`.** b38aea0 replaced its mutation. The original lets `selectFamilyIPs` keep an unproven IP, and `gossipsim`'s
address tests now pass with it. By reading, the tracker's `provenIPs` removes that IP again before it publishes. The replacement forges the
probe's result, which passes both filters, so it stays. No test is known to cover the first filter alone.

**`-sim.coverage`. Not restored.** The documented command requires each path in 1 run instead of 8, because random scenarios rarely reach both
certificates. `TestSuccessReplacesFailureAfterDoubleSignature` requires that path in each of 8 seeds; the other paths keep the lower threshold.
