# chain-5: rounds that blocks include were lost

A model that tested the reference chain killed all sidecars at a handover. The old epoch's last rounds stayed 404.
[K1](K1-served-round-lost.md) has the cause, the fix, its cost and the tests.
