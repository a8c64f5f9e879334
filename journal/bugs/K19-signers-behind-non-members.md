# K19: signers that were connected only through non-members produced no round

**Found by** a model that read the documented limits; another showed it with four members behind one non-member.

**Cause.** Partial signatures travelled only on the mesh.

**Fix.** A node on which a round has been stalled for 3 s subscribes to partial signatures on its gossip links, and relays those that it has
verified. Flooding every stalled round would cost each validator up to `t` verifications per round in an ordinary halt. So a stall probes with its first round,
every 32nd or [one per 6 s](rounds-1-relays-stop-after-restart.md), and one that stays the highest; only a success enables the others. A push without subscription was rejected: a peer whose round
stalls a little later would drop it.

**Cost.** Such rounds take 3 s or more. A halt costs every validator those verifications for each probe. Partial signatures of due rounds
reach non-members.

**Second fix.** A non-member relayed only rounds with timers, so neither old ones nor those that its chain node had not released. `gaps.go` relays a node's lowest missing
round when that has stayed the same for 3 s, if a link subscribes or the node would sign it; after a success, the lowest 16. Connected nodes agree on that round, and no peer can
select it. Any other progress of backfill restarts the 3 s, so a committee with a mesh floods nothing.

**Its cost.** If blocks are over 3 s apart, malicious members can make every validator verify one partial signature of each of them per round. The simulator's check that a relayed
round is released on the relay contradicted the fix. It now requires that no honest partial signature is relayed before an honest member's release.
`TestLastRoundOfAnEndedEpochFollowsAHeal` used the bug to withhold a round, and now restarts the relays instead.

**Tests.** `beaconsim`: `TestThresholdMembersSignThroughNonMembers`, `TestStallRelaysFewRoundsOnLinks`; for the second fix `TestThresholdMembersSignThroughNonMembersWithoutTheRelease`,
`TestThresholdMembersSignOldRoundsThroughNonMembers`, `TestSubscriptionsCauseNoRelayWhileRoundsArrive`.
