# A small side, or a split of confirmations and aborts, stays `timed_out`

**Open. Found by** a model that read the journal and the documented limits.

**Cause.** A failure needs `f+1` aborts of members that have not confirmed.

**Why it stays.** At most `f` members see the same whether the other `q` crashed or succeeded. A member that has confirmed cannot abort, because an absent one may hold the certificate. `failed` could be false in both cases.

**Test.** `TestSideOfFMembersDeclaresFailure`, an expected failure.
