# beacon-14: served rounds of an uncancelled epoch were lost

A model that tested the beacon killed all nodes, and then released only the next epoch. The served rounds stayed 404.
[K1](K1-served-round-lost.md) has the cause, the fix, its cost and the tests.
