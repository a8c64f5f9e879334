# beacon-1: an ended epoch's last round waited minutes after a heal

**Found by** a model that tested the beacon, and as chain-2 by one that tested the reference chain.

**Symptom.** The round stayed 503 for 90 to 223 s after a partition had healed, and no block got a value.

**Cause.** A retired epoch has no mesh. Its members were dialed only in a request's attempts, whose backoff grows to 5 minutes, and a client's
request did nothing for a round with timers.

**Fix.** `beacon/dials.go` keeps dialing the members that it has not reached while a current round is missing. Retirement and a late share restart
the round's attempts, and a client's request starts a fetch once the backoff has passed 2 s. Renewing the lease alone would not do, because the mesh's
own backoff reaches 2 minutes. The two reproductions got the round 0 s and 2 s after the heal.

**Cost.** One dial per second, member and such epoch, until the round exists or the epoch is pruned.

**Test.** `beaconsim.TestLastRoundOfAnEndedEpochFollowsAHeal`.
