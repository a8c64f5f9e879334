# Beacon: releases, relays and one order of work

**Problem.** The beacon assumed that a schedule tells every node which rounds exist, and that only one round is current. A chain that
releases rounds breaks both. Five faults were in the same request path: no round on an incomplete mesh, rounds that only departed members
held, backfill ahead of the burn, 503 for old rounds, and 111 MiB to list 200,000 stored ones.

## Choices

Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| How does a node without a chain node learn of a round that no push brings? | It states its highest round to one link every 2 s. That costs 183 bytes per second. | An offer, once per connection: lost if the receiver has no certificate yet. A poll that progress postpones: a parent that pushes slowly suppresses it. |
| Where does a clock-paced epoch end before a chain-paced one? | At its highest verified round. | At the time of the handover: it differs between nodes, so a late one would expect rounds that nobody signs. |
| How do partial signatures cross missing links? | The request names the unconnected members; the receiver fetches and verifies theirs. | Recursive requests: a malicious member could make an honest one exceed its budget at a third. Flooding over gossip: `t` verifications on 2,000 nodes in every stalled round. |
| How do departed members deliver their last rounds? | A node admits them while it lacks rounds of their epoch. | Dialing them: fails behind NAT, and 2,000 dials exceed the 160 short-lived connections of a small committee. Admitting them for the whole retention. |
| How does a non-member's client get an unsigned round? | A member among its links produces it, or it dials two. | Forwarding: one request floods the network, or a hop limit finds no member among 20,000. |
| What bounds a release of 10^12? | The total of missing rounds: above 2^18, backfill only copies. | A rate alone fills the disk. A limit per gap: malicious members can split the gap. |
| How is the set of stored rounds read? | A cursor that unmaps the pages behind it: 24 MiB against 20 without rounds. | A stored summary: the previous release would not maintain it after a rollback. |

## Each change's gain

| Change | Before | After |
|---|---|---|
| Reserve collectors after 250 ms, not 500: members' p99 with a silent third, simulated | 596 ms | 346 ms |
| First request after 350 ms, not 500: non-members' p99 behind a silent tree, simulated | 834 ms | 687 ms |
| Both: non-members' p99 / maximum with a silent third | 748 / 1,249 ms | 598 / 2,014 ms |
| One commit per 10 s: commits and writes per day, three windows of 100 s side by side | 86,400; 2.86 to 2.87 GB | 8,640; 0.32 to 0.33 GB |
| Backfill in idle time, with a floor of 3% of a core: time to key, relative | 1.8 to 2.2, not measured again | 1.09 to 1.11 |
| A floor of 1% | 1.09 to 1.11 | 1.05 to 1.06 |

The writes miss a tenth, because ten rounds split a leaf page more often than one does, and 10 s is the longest allowed delay. What is
left of the backfill's cost is mostly frames: the burning member still reads each request and each pushed round.

## Wrong guesses

- **Priorities alone do not protect the current round.** Members charge each other 2 ms per signature and read nothing from a peer in
  debt, so 32 backfilled rounds per second would have stopped votes and current rounds on every connection. A member now limits what it
  asks for. That limit allows about 100 rounds per second at 150 members.
- **"Only copy" still signed.** Backfill's first attempt asked two members, which with a threshold of three signed about 1,000 rounds in 30 s
  after a mistaken release. It now asks only gossip links.
- **Independent timers collapse under a burst.** In the second run on separate machines, the driver's schedule slipped, and it released
  about 120 rounds at once while a third of the members were paused. Members' rounds then took 3.8 s (p50) and 18 s (p99), and needed
  35 s to return to 0.2 s. Every round's timers fired while it was still queued, and every member then asked all others. The simulator
  reproduced it with members four times slower:

  | Variant | Requests of 102 members | Result |
  |---|---|---|
  | Independent timers | 5,970,000 in 35 s | Still 5 s behind after 30 s |
  | Only a round's first 24 collectors ask all members; smaller backfill windows | 177,000 in the first second | 5 rounds on a member after 1 s |
  | Also lowest round first, and its jobs restart the later timers | 44,000 in 15 s | Drained in 2 s; in 5 s with members eight times slower |

  With members 16 times slower the simulation still collapses. Its frames preempt all other work, which is harsher than a kernel.
- **A random probe does not find scattered rounds.** After an epoch's end most rounds of a gap do not exist. A stricter checker, which
  requires every round that any honest node holds, failed 1 of 150 seeds, and with one compared gap per probe 9 of 1,700.
- **The clock rule has a price.** Members with at most `f` agreeing peers sign 20 s after a start, which failed 8 of 150 seeds at the
  checker's 10 s. The checker now allows those cases 30 s, or the final repair if the epoch retires meanwhile. Chain-paced epochs have no such wait.

The observer's history of the multi-machine runs reports violations of G11, because the driver's releases are not in that history.
All 28 seeded bugs of the beacon are detected; relaying an unverified partial signature survived until it got a test of its own.

## A burst on real processes

`go test -tags e2e ./test/beacon -run Burst -v -beacon.burst-members N` pauses `f` members, and releases 20 single rounds and then 120 at once.
All processes share a few cores, so the times show that machine's capacity. "Without" lacks the restart of timers and the limit on askers, and
takes the highest round first. The cost is a round's CPU time in the burst, relative to a single round.

| Members; running processes per core | Runs | Burst | Cost | Requests | Without: cost, requests |
|---|---|---|---|---|---|
| 16; 8 | 3, alternating | 3.3 to 6.7 s | 0.7 to 1.0 | 13,000 to 21,000 | 0.7 to 1.2; 39,000 to 56,000 |
| 31; 13 | 1 | 12 s | 1.4 | 76,000 | 1.1; 147,000 |
| 61; 23 | 1 | 32 s | 1.8 | not counted | 1.9, with the lowest round first |
| 150; 26 | 1 | 54 s | 2.3, above the test's limit of 2 | 1,680,000 | not run |

In the last three rows, an earlier form of the test read events instead of requesting each round. Every node got every round. No further round was
released meanwhile, unlike on the separate machines, where the burst has not been repeated. The fix saves half to two thirds of the requests, but the
test's limit holds without it too; only the simulation guards it.

The timers restart for at most 2 s, so a longer drain still ends in requests to all members. Applying that cap only to the first attempt cost
19 instead of 21 CPU-seconds at 31 members, which is within the noise. It changed nothing in the simulator with members four and eight times
slower, and was dropped. The 56 oldest rounds are backfill, so they arrive last unless a client asks for them.

### Which work multiplies

The simulator ran that scenario with temporary counters: 150 members, 49 of them silent, four non-members, and on each honest node a client that
reads the rounds in order. Each row is one seed, counts all nodes' work per round, and ends 15 s after the release at the latest, plus 3 s
without clients. The cost is the modelled CPU time relative to a single round at the same speed, and includes the silent members' cryptography.
This breakdown was not confirmed on real processes: two runs at 150 members on four cores got no key, because `-beacon.ceremony-timeout` was left at 10 s.

| CPU slower by | Rounds | Requests | Sent partials | Aggregations | Signatures | Cost |
|---|---|---|---|---|---|---|
| 1 | Single | 12 | 300 | 3 | 150 | 1 |
| 1 | Newest 64 | 16 | 338 | 3 | 150 | 1.0 |
| 1 | Oldest 56 | 1,863 | 654 | 2 | 150 | 1.5 |
| 8 | Newest 64 | 82 | 458 | 2 | 150 | 1.0 |
| 8 | Oldest 56 | 3,218 | 1,175 | 3 | 164 | 1.9 |
| 11 | Single | 35 | 699 | 3 | 150 | 1 |
| 11 | Newest 64 | 4,189 | 2,284 | 7 | 150 | 2.3 |
| 11 | Oldest 56 | 7,024 | 1,611 | 2 | 294 | 2.7 |
| 11, without `maxTimerRestart` | Newest 64 | 566 | 1,070 | 5 | 150 | 1.2 |
| 11, without `maxTimerRestart` | Oldest 56 | 5,184 | 1,433 | 2 | 240 | 2.2 |

Mostly frames multiply, not cryptography. There are three causes:

1. A backfilled round has no collectors. Each node that lacks it asks its links, and each producer asks all 149 members. That costs half
   as much again on idle cores, and grows with every retry.
2. Current rounds that are still queued after `maxTimerRestart` go through every fallback. That is a cliff, between 8 and 11 times slower.
3. Old rounds are signed twice. By reading: a pending round that is not current expires after `slotTimeout`, with this member's signature.

No small rule removes them all, so nothing changed. Without the cap the burst drains in 12 s instead of more than 15, but the old rounds
still cost 2.2. At 16 times slower the current ones cost 2.4 even then, with only 43 of 120 produced. The cap is also what keeps a peer that pushes
slowly from adding a delay to each of 64 rounds. A wrong guess was that the clients' fetches are at fault, since every member may ask all others
for them: limiting those askers saved 3% of the old rounds' cost, and removing the clients 5%. Not tried: signing a bounded number of old rounds
in order through their collectors, which would address the first and third cause.

## Parts of the state machine

`Machine` had 80 methods on one struct. It now routes events to parts with 5 to 12 methods, and the package has the same length. For 36 seeds each of
the clock-paced and chain-paced random scenarios, the scheduler's fingerprint, the random generator's next value, and each node's frames, bytes and
served rounds with their times were identical before and after. `epochState` and `pendingRound` remain records that several parts write.
