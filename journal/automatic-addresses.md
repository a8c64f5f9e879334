# Automatic addresses

Problem: behind NAT a node could neither learn its IP nor notice a change. A third of the validators may lie.

| Rule | Result with a lying third |
|---|---|
| Majority of the 8 outbound peers | wrong at 8.8% of the nodes (binomial, 5 or more of 8) |
| The same, plus a probe of the new address | no better: a lying prober dials the true address and returns a valid proof |
| Lead of 20 among those who answer | 2^-20 only if honest validators answer. In a new network or a partition only liars may |
| Lead of 20 over all other draws from the registry (chosen) | 2^-20 whatever is reachable |

The first three were rejected by calculation. The simulated liars use the false probe, and both cases of the third row are
tests. The chosen rule departs from "most outbound peers"; their reports only start the poll. It costs 32 handshakes when
everybody is honest, and needs about half of a large registry to answer.

A new network has nobody to poll, so the first address falls back to the seeds. A lying majority of seeds can make that one
address wrong, until a poll succeeds.

The links of a node whose IP has changed drop packets silently. Waiting 3 s for a pong instead of a whole tick starts the new
dials 3 to 7 s sooner.
