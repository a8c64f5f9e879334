# beacon-2: a returning member burned for ended epochs

A model that tested the beacon saw 3 to 22 s of burns although the peers held every round.
[beacon-12](beacon-12-backfill-starves-epochs.md) has the cause, the fix, its cost and the tests.
