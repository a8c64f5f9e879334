# A malicious double signer completes both certificates

**Open. Found by** a model that read the journal and the documented limits. The cases with honest members are [fixed](operator-1-failover-in-partition.md).

**Cause.** The certificates need `q + f+1 = n+1` signatures, so they overlap in one member.

**Why it stays.** Take `f` cut-off members B, one member M, and the other `q-1`, A. If M is honest and on the side of A, they must succeed. If M is honest and on the side of B, they must fail. A malicious M plays both runs at once, and neither side can tell. So no rule keeps both promises; a failure certificate of `2f+1` would exclude it, but a committee split in half would then never fail. Likewise a withheld confirmation looks like the delayed one of an honest member that holds the certificate and has reported `succeeded`, so it must be accepted.

**Test.** `TestDoubleSignerCompletesOnlyOneCertificate`, an expected failure.
