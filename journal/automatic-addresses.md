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

## Publish what a probe proves

Problem: a poll started only on a peer's report, and three exceptions skipped the poll or the probe. In namespaces, commit 1fc052b
kept a dead address for as long as its old connections lived, published a load balancer's IP or nothing, published a blocked IPv6
address, and published an IPv6 privacy address. `test/discovery/auto_linux_test.go` fails on it in all of these cases.

A peer could probe only the IP that it observed. A request now names the IP, which gives a validator nothing that its signed record
did not. One procedure then serves interfaces and winners.

| Option | Result |
|---|---|
| One address per family, by the majority of the probers | rejected by calculation: liars are the majority of 8 outbound peers at 8.8% of the nodes, and keep a dead address there |
| Any address that one peer reaches stays | one liar among 8 peers (96%) keeps the dead address listed, and each move takes two records, the second after an 8 s timeout |
| The same, but an earlier winner needs all peers once a new one is proven (chosen) | one record per move; liars can only swap two proven addresses |

Wrong guesses that the simulator and the process tests found:

- A withdrawn address stayed a candidate of its search. A liar "reached" it, so it displaced its replacement: 42 records in one test.
- Letting any proven candidate displace the others would let one liar replace a working address with a blocked interface address.
- With fewer than three peers of a family, the node dialed another auxiliary link. That closed the previous one, which carried the
  probe. A node with one seed then never published, in 1 of 2 runs.
- After a change of the IP, most links are broken but not yet closed. A probe through eight random ones raised the simulated time for 20
  changes from 25 to 39 s. Preferring peers that observe the new IP gave 35 s, and repeating an unanswered probe on a new link 25 to 26 s.

The first address now needs a probe too, so a node without inbound ports has no record. `gossip-standby.md` has the consequence.
The seeds still decide a poll in a new network: behind NAT there is no other source, and the probe follows.

## Review before the second release

A model that wrote none of the code [read it](gossip-standby.md#review-before-the-second-release). Each test fails without its fix.

| Fault | Fix | Test |
|---|---|---|
| A connection through NAT64 was described by its IPv4 target, so `auto` would accept the translator's address. | It is described by the address that was dialed. | `TestIPv6OnlyHostDialsThroughNAT64` |
| A dual-stack node whose links all used IPv4 kept a stale IPv6 address, and repeated its poll. | It opens an auxiliary link in that family. | `TestDualStackNodeFollowsEachFamily`: 2 of 9 runs failed before, 0 of 150 after |

Wrong guess for the second fault. The first fix dialed when the probe started. That link replaced the one auxiliary link, which carried the
probe, and 7 of 60 runs failed. A random link would avoid that, but would let the few validators of one family displace all
others. The dial now follows a failed probe.

Left alone then; "version 1" is the first release's wire version:

- A poll that cannot be won, for example among peers of version 1, repeats each minute with up to 256 dials.
- A dual-stack node adds its second family only once a link uses it, and never withdraws a family.
