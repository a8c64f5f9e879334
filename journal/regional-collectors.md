# A round in one wide-area hop

## Problem

With round trips of 90, 160 and 240 ms between three regions, members had a round after 85 ms at p50 and 219 at p99, and non-members after 119 and 333.
The partial signatures went to three collectors anywhere, and the round came back. The limit is one hop from the nearest `t` shares: 45, 45 and 80 ms,
plus about 10 for the aggregation, two verifications and a sync. Non-members then waited for a tree that ignores regions, and gives a leaf one path, so
1% of lost packets put a retransmission right at p99.

## Designs

`bench/beacondesigns/run ccced68 'healthy|silent_members|invalid' -beaconsim.validators 600 -beaconsim.rounds 60 -beaconsim.block-interval 400ms -beaconsim.loss 0.01`.
Simulated: 150 members, three seeds, and one for direct delivery. Delays are p50 / p99 in ms. Costs are per node and healthy round, in both directions.

| Design | Members | A third silent | A third lying | Non-members | Member: frames, kB, CPU ms | Non-member: kB, CPU ms |
|---|---|---|---|---|---|---|
| Three collectors, as before | 60 / 185 | 96 / 342 | 151 / 346 | 99 / 265 | 14, 3.8, 3.1 | 0.7, 1.45 |
| The same, and a hint that names the next proposer | 60 / 179; the proposer 52 / 92 | 96 / 340; 57 / 93 | 149 / 344; 58 / 154 | 98 / 264 | 16, 4.5, 3.2 | 0.7, 1.45 |
| Regional collectors | 56 / 97 | 61 / 139 | 88 / 174 | 64 / 222 | 30, 8.7, 3.9 | 0.7, 1.45 |
| **Regional collectors and two shortcuts** | 56 / 97 | 61 / 115 | 63 / 161 | 59 / 102 | 32, 9.2, 4.0 | 2.1, 1.71 |
| Direct delivery and two shortcuts | 57 / 98 | 58 / 97 | 58 / 153 | 61 / 102 | 302, 100, 18.5 | 2.1, 1.71 |

- Direct delivery is best under faults, and costs 4.6 times the CPU time at 150. That grows with the committee, and the other designs' means do not.
- The hint is cheapest, and 5 ms better for one node. But it needs a call from every chain, helps only a proposer that is a member, and misses when a proposer fails.
- A shortcut is a push on a near gossip link outside the tree. With one, non-members' p99 was 147 ms among 1,000 validators and 187 among 4,000; with two, 109 and 117.

| Other networks, one seed with 4,000 validators and else three | Before: members | Non-members | Now: members | Non-members | A member's CPU ms |
|---|---|---|---|---|---|
| Regions of 60, 30 and 10% | 20 / 111 | 26 / 218 | 19 / 99 | 21 / 103 | 3.1 to 3.9 |
| Seven cities, with no two distances equal | 50 / 134 | 91 / 259 | 36 / 116 | 52 / 150 | 3.1 to 4.0 |
| 512 seats of Solana's stake, 4,000 validators | 69 / 191 | 107 / 315 | 65 / 105 | 69 / 112 | 3.4 to 4.5 |
| The same, the heaviest third silent | 103 / 315 | 144 / 358 | 67 / 114 | 71 / 147 | 3.2 to 4.0 |
| The same, the heaviest third lying | 152 / 350 | 200 / 362 | 96 / 232 | 101 / 238 | 5.6 to 7.4 |
| 512 members, 4,000 validators | 76 / 234 | 110 / 312 | 71 / 113 | 75 / 117 | 3.1 to 4.0 |
| The same, a third silent | 106 / 318 | 125 / 358 | 72 / 120 | 76 / 124 | 3.1 to 3.8 |
| 1,000 members, 4,000 validators, 30 rounds; one region happened to hold `t` | 84 / 165 | 94 / 253 | 46 / 95 | 47 / 96 | 3.1 to 4.0 |

The simulator has no ceremony and no thin links. It charges a pairing check for each member in a search for invalid signatures, which is more than the product needs.
That search tests random combinations and halves them, so a heavy liar costs the checks of a light one. It happens once per collector and liar in an epoch.

## How a signer finds the regions

Rejected by reasoning:

- **Collectors ask for the partial signatures.** That is another frame to every member from every collector in every round.
- **Collectors stay for many rounds.** At 1,000 members a collector spends 30 to 40 ms on a round, so nine members would lose a tenth of their core and be the ceremony's tail.
- **Members announce a region.** A liar names a region of its own, and then collects every round. The bounds against that need a frame, a table and a rule for small regions.

Members that are near each other are equally far from any third one. So a signer groups the first 24 of the round's order by its own round trips, which the kernel
already measures. The converse can fail, and then a far region gets fewer collectors from this signer. The first three of the order are always among them, so the
earlier rule, its fallbacks and nodes of the fourth release work unchanged. With equal round trips, as on loopback, nothing differs but the shortcuts.

## Wrong guesses

- **A signer without a neighbour should send to all 24.** That is right for the example chain's five members. With 150 members at 80 ms from each other it raised a member's
  CPU time from 3.1 to 5.4 ms, and moved neither percentile. It now applies only if the 24 are the whole committee. A large committee without regions keeps two hops.
- **A regional collector serves only its region.** A member without neighbours counts itself as regional, while all others count it as a reserve collector. One that completes
  a round late therefore sends it to all.

## Cost

A member's round costs 0.9 ms more in the model. Hashing the round once, and decoding the group key once, gives back 0.4 ms of each verification (1.40 to 1.01 ms, the best of three runs). A node at the highest slowdown
returns to three collectors, so an overload costs what it did.

## On separate machines

One run each, with 20% steal time, as p50 / p99 in ms.

| Members | Window | Before | Now | Target |
|---|---|---|---|---|
| 150, 1% loss, at 3127eea | Idle, members, five windows | 85 / 219 | 54 to 72 / 116 to 149 | 65 / 130 |
| | Idle, non-members | 119 / 333 | 57 to 79 / 142 to 162 | 90 / 220 |
| 512, a quarter on thin links, at 0b99278 | Two ceremonies, all validators | 126 to 132 / 786 | 100 to 109 / 390 to 452 | 130 / 350 |
| | The 15 s after a third stops | 159 / 489 | 108 / 261 | 150 / 400 |

The tail at 512 is the machines' and not the links'. In the 11 s from those two starts, two of the 64 hosts had 54% and 40% of the rounds above 350 ms, and their steal time
was 45 and 50%. On the three quarters of the hosts with less than 20%, p99 was 326 and 292 ms; on the thin ones among them, 357 and 288.

## After a restart of all members

That run also showed 2,100 comparisons, 1,400 requests and 1,700 group signatures per member after a restart. Each new mesh connection was asked for each missed round, and
compared for each retained epoch, which would be 14,000 frames with 28 epochs. Now 8 connections per 2 s are, and the others only by the members that ask everyone anyway.
In `TestRestartOfAllMembersCausesFewFramesPerConnection` that lowers the frames per connection from 59 to 36, with all rounds after 2 s either way. Almost half of the rest are relayed
partial signatures, because the simulated mesh is still incomplete when the members ask. The real run had only 17 of those.

That was not the main cause. At 1,000 members and commit 3553d582, a power loss still cost each member 13,300 requests and 13,750 group signatures. A simulation with counters by call site showed why:
while the mesh forms, a member is first among its few connections, so almost all members asked all others. Each receiver then asked, as a relay, every member that the asker lacked.

200 members at a quarter of the speed restart within 4 s after 20 missed rounds. Their mesh forms over 24 s, while rounds continue. One seed, per member:

| Change, each added to the previous | Frames | Requests as a relay | CPU, s | The first 30 rounds on all members, s |
|---|---|---|---|---|
| None | 24,265 | 1,604 | 8.9 | 9.9 |
| Only the first 24 receivers relay, within their limit on fallback frames | 18,968 | 1,042 | 7.6 | 9.0 |
| The askers are the first of the whole committee, not of their own connections | 7,279 | 181 | 3.5 | 5.1 |

I expected the first change to suffice. But the first 24 of few connections are most of them, for the relays as for the askers. The price: if only one of many connections leads to
the other signers, it takes more attempts to find it. [Separate machines](time-after-the-redesign.md) then showed 870 requests per member.
