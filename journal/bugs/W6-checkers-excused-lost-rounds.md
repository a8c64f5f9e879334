# W6: the checkers excused a lost round

A model that read the tests found that the history checker accepted 404 after a crash, and any 503, for a served round.
Both are violations, with a case each in `TestCheckerReportsEachChainPacedViolation`; only a stopping node may reply 503.
[K1](K1-served-round-lost.md) has the cause, the fix, its cost and the tests.
