# K19: signers that were connected only through non-members produced no round

**Found by** a model that read the documented limits; another showed it with four members behind one non-member.

**Cause.** Partial signatures travelled only on the mesh.

**Fix.** A node on which a round has been stalled for 3 s subscribes to partial signatures on its gossip links, and relays those that it has
verified. Flooding every stalled round would cost each validator up to `t` verifications per round in an ordinary halt. So a stall probes with its first round,
every 32nd or [one per 6 s](rounds-1-relays-stop-after-restart.md), and one that stays the highest; only a success enables the others. A push without subscription was rejected: a peer whose round
stalls a little later would drop it.

**Cost.** Such rounds take 3 s or more. A halt costs every validator those verifications for each probe. Partial signatures of due rounds
reach non-members.

**What remains.** A non-member relays only current rounds, and needs their release.
`TestThresholdMembersSignThroughNonMembersWithoutTheRelease` is an expected failure.

**Tests.** `beaconsim`: `TestThresholdMembersSignThroughNonMembers`, `TestStallRelaysFewRoundsOnLinks`.
