# What a round costs a member, and why rounds are late in a ceremony

## Problem

The time to key may exceed a bare burn by 3 to 5 s, and a member's rounds take their CPU time from its burn. In [the run with threshold dealers](time-after-the-redesign.md#threshold-dealers-with-the-full-burn)
(226 members, 512 seats, a round every 400 ms), the median node used this much beside its burn, in ms per round:

| Joining, so it only verifies | Weight 1 | 2 | 3 to 4 | 5 to 9 | 10 and more |
|---|---|---|---|---|---|
| 5.2 | 7.0 | 8.4 | 8.9 | 12.2 | 18.0 |

A quorum needs members of weight 5 to 9, so rounds add 5 s to a burn of 178 s. Weight costs twice: 0.25 ms per share for signing, and the rest because collectors are drawn by weight.
In the first epoch, without rounds, the nodes used 0.3 s. The median member also lost 7 s to tunnels and to the leaving member on its core, 4 s to steal time, and 3 s to [needless pauses](pacing.md#idle-cores-on-machines-with-steal-time).

The limit is one hash to the curve, one signature and one verification: 1.6 ms with a warm cache, which is 0.7 s of that burn and 2 s of one of 500 s.

A profile of 42 nodes on two cores gave 5.0 ms: verification 1.3, signing 0.7, hashing 0.55, aggregation 0.4, frames 0.7, the scheduler 0.35, the garbage collector 0.3, HTTP 0.2 and the round file 0.15 on tmpfs.

## Options

| Change | Its own gain | Verdict |
|---|---|---|
| No spare processors on one core, from 3 s into the verification | 6.0, 6.5 and 5.4 ms became 4.9, 4.8 and 5.1, and 53 context switches 31, for 12 burning members with a core each. Rounds took as long. | Chosen |
| Square roots in the base field for the hash to the curve | A signature 0.63 to 0.50 ms, and 16 backfilled rounds 7.9 to 5.6, the best of three | Chosen |
| The collector's buckets in lanes, `bench/beacondesigns/lanes.patch` | 52, 172 and 334 shares: 2.5, 8.6 and 14.1 ms became 3.2, 5.2 and 9.3 with IFMA, and 5.0, 8.3 and 16.1 with AVX2 | Rejected: 0.13 ms for the mean member, on some processors, for 140 lines |
| Time slices of 0.1 ms for the node's threads, by `sched_setattr` | None: collected rounds in a ceremony of 1,000 took 128 ms instead of 104, in one run each | Rejected |
| Regional collectors drawn by member | 2 ms at weight 7, by arithmetic | Rejected: a quarter of the stake can be half of the members |

I expected a factor of three from the lanes. But each addition must first move both points into a lane and one back, and the sums of the buckets stay scalar.

With these changes and the new pauses, at 13ff4592, the cores were no longer idle during the burn. The median member was still 16 s above its floor in the handover, and 7.5 s in the first epoch.
For the faster half, the node used 4.8 s beside its burn, of which 1.5 s is there without rounds too. Tunnels, the recorder and the leaving member used 8 s of the same core.

What stands in the way: about 50 frames per round and member, each a system call and a wakeup, and the cryptography. No remaining item is above a quarter of the cost.

## The second attempt: fewer frames

The runs with the burn still missed by 6 to 54 s, and the emulated network costs per packet. So I counted a burning member's frames in the run with 512 seats, per round and sent:

| Ceremony | Partial signatures | Group signatures | Rounds on gossip links | Health reports | Addresses and others |
|---|---|---|---|---|---|
| No fault, 500 rounds | 6.7 | 6.1 | 3.5 | 5.9 | 6 |
| The heaviest third down, 1,600 rounds | 5.9 | 5.0 | 3.2 | 5.4 | 2.7 |

**Up to a quarter were health reports.** The [search for silent members](member-problems.md#finding-silent-members) asked every member every 25 s, which undid the [suspension of heartbeats](heartbeats.md#suspension-during-the-burn).
It had three faults:

| Fault | Rule now | Its own gain, counted in its test |
|---|---|---|
| It asked members whose partial signatures had just arrived. | Any frame postpones the request. | No request to a member that sends once in 25 s |
| A member that only waited asked everybody every 5 s. So the slowest member, still burning, had to answer up to 41 requests a second for 90 s. | One early check per wait | 4 requests in 85 s instead of 16 |
| Nodes that start together tick together, and both ends asked and replied. A first epoch of 150 had 33 frames per pair, where 16 suffice. | Requests that cross answer each other. | Half |

The price of the second: a member that goes silent in the middle of a wait shows after up to 35 s instead of 15.

On separate machines, with the first two rules, a member of 512 seats sent 2,394 reports in a handover instead of 2,928, and the median member was 12.5 s above its floor instead of 16.3. That was another cluster, whose first epoch also
gave 6.2 s instead of 7.5, so the gain in time is not shown. Its first epoch had 3,286 reports, which is both ends asking every 25 s. The third rule has not run there with a burn.

**The round's own frames are not spare.** `BEACON_OPTIONS=two-regional bench/beacondesigns/run 520e2b10 'healthy|members_down|silent_members' -beaconsim.validators 330 -beaconsim.committee 512
-beaconsim.stakes FILE -beaconsim.rounds 60 -beaconsim.block-interval 400ms -beaconsim.loss 0.01` simulates each remedy. Members of 512 seats, two seeds; frames are sent plus received, and delays p50 / p99 / maximum in ms.

| Option | Frames | CPU, ms | Healthy | The heaviest third down | The same, silent |
|---|---|---|---|---|---|
| **None** | 32.5 | 4.47 | 65 / 105 / 107 | 66 / 103 / 106 | 67 / 114 / 444 |
| `no-second-copy`: a collector that another has overtaken stays silent | 32.4 | 4.46 | The same | The same | The same |
| `skip-member-links`: no push on gossip links between members | 32.0 | 4.45 | The same | 66 / 104 / 192 | 67 / 115 / 449 |
| `one-distant-sender`: only the first global collector sends to other regions | 29.9 | 4.35 | The same | 66 / 104 / 115 | 67 / 114 / 443; the maximum at 150 members is 518 instead of 178 |
| `sample-signers`: a third of the members signs only for the reserve | 26.6 | 4.00 | 65 / 103 / 105 | 135 / 143 / 144 | 135 / 180 / 358 |
| `two-regional`: two collectors per region instead of three | 24.8 | 4.01 | 65 / 105 / 116 | 66 / 104 / 153 | 68 / 223 / 599 |
| That and the two above `sample-signers` | 21.7 | 3.88 | 65 / 105 / 298 | 66 / 104 / 107 | 68 / 262 / 600 |
| `global-only`, which a burning member could fall back to | 16.5 | 3.52 | 69 / 181 / 231 | 96 / 191 / 230 | 105 / 352 / 406 |

I expected many duplicates, but the three options that remove only those give 3 frames of 32. The others double the delay under exactly the faults that a handover must survive. The best of them, `two-regional`, saves 0.46 ms
in 400, and about twice that in the tunnels by their cost below: 0.6 s of a burn of 178. So none is in the product. Nor is a rule that spares the slowest member the collecting: that is 0.35 ms of aggregation and about 15 of its frames per round,
and all signers would have to agree on who is slowest.

**Nothing else is large.** `perf record -C` of a core with three members and a non-member, each with one processor beside an idle-priority loop, among 18 nodes in three regions on ext4: the members used 5.3 to 6.3 ms
per round with 34 context switches, and the non-member 3.7.

| Cryptography | Frames, with their system calls | The round file and its sync | HTTP: the release and the event | The scheduler | The garbage collector |
|---|---|---|---|---|---|
| About 60% | 14% | 5% | 6% | 5% | 4% |

One processor does not spin. The burner's checks for a preemption run on the thread's CPU clock, so they are part of the burn, and the pacer and its pauses leave the core idle for 0% of the verification.

**What stands in the way** is already there without rounds. Seconds above the floor, as the median and the last member:

| Run | A first epoch, which has no rounds | The handover | Target |
|---|---|---|---|
| 150 members, threshold dealers, 49 stop, on two clusters | 3.0 and 6.6; 3.3 and 6.7 | 9.4 and 9.5; 6.0 and 6.1 | 3 |
| 150 members, all dealers, 49 stop | 8.4 and 13.2 | 26.1 and 26.4 | 3 |
| 512 seats, threshold dealers, no fault | 7.5 and 11.3 | 16.3 and 32.2 | 5 |

These precede the change of the health requests. So free rounds would miss every row too: the targets are 0.8 to 2.8% of the burn. With all dealers at 150, the faster half lost 2.2 s to the node in the first epoch, 3.3 s to other work
on its core, and 5.3 s waiting for the slower members of the quorum. With 1,166 rounds the first two became 8.2 and 11.2 s, which is 5 ms per round in the node, and 7 in the tunnels and in the leaving member that shares every third core.
Signing, one verification and one sync, at 3 ms, are 2.8 s of that burn by themselves. Only a core beside the burn's would take over that work; that is not measured.

## Four thousand validators

The simulator, with 512 members, 3,488 others, 30 rounds and one seed. With 80 ms between all nodes, a delay counts hops: the members have a round after 125 ms, and the others after 204 at the median, 252 at p99 and 294 at most.
That is two, three and four hops, because 512 members inject each round at once. With three regions and 1% loss, as p50 / p99 / maximum in ms:

| Scenario | Members | Non-members | A non-member's frames |
|---|---|---|---|
| Healthy | 71 / 113 / 130 | 75 / 117 / 469 | 8.2 |
| 170 members down; silent | 71 / 110 / 112; 72 / 117 / 235 | 75 / 122 / 514; 75 / 124 / 519 | 8.1 |
| A third of all nodes silent | 72 / 117 / 244 | 77 / 516 / 2,017 | 7.2 |
| Healthy and without loss, at an eighth of every core's speed | 311 / 504 / 866 | 326 / 365 / 474 | 8.7 |

The last row was to show whether crowded machines multiply the non-members' work. They begin to request at a sixteenth, with 22 frames. Nothing needed a change.

On separate machines, with 94 non-members to a machine of eight cores, the mean member of the first run sent no request in a ceremony. But the non-members were 40 ms behind the members even when idle, where the simulator has 4. That is more than the
[miss](../docs/performance/rounds.md#on-separate-machines) of the median in a ceremony, 12 to 23 ms, and the members alone meet both targets. They all verify and sync at the same moment:
94 times the 3.7 ms above, on eight cores, is 43 ms. That is arithmetic, and I have no profile of such a machine.

## Rounds in a ceremony

The records of 512 and 1,000 members at b4ad0b1b, from `ceremony_start` to the last key, as p50 / p99 in ms:

| Hosts, by their steal time in that window | 512, three ceremonies | 1,000 |
|---|---|---|
| All | 97 / 342, 95 / 544, 92 / 638 | 118 / 701 |
| Below 20% | 92 / 232, 85 / 229, 83 / 246 | 117 / 486 |
| 50% and more, which is one to three hosts | 224 / 688, 226 / 1,021 to 1,889, 177 / 1,236 to 3,540 | 1,567 / 5,342 |

Among the hosts with little steal time:

- **The role does not matter.** Staying, joining and leaving members have a p99 of 208 to 261 ms at 512, and of 459 to 517 at 1,000.
- **Nor does the link.** In the first 3 s of a ceremony, thin links had 140 / 235 ms and the others 110 / 273. Nor does the disk: no late round met disk wait.
- **The region adds 30 ms,** as it does when idle, and nothing while the cores are saturated.
- **The phase does.** At 1,000 the cores have no idle time from 1.6 to 4 s, and rounds then take 250 / 600. The first tenth of the nodes is 120 ms later than when idle, which is the collectors, who share their core
  equally with the ceremony's threads and the tunnels. The median node adds 60 ms, and the slowest 1% another 300.
- **The worst seconds precede the ceremony.** In the first 3 s of the lead time at 1,000, rounds took up to 500 / 1,300. Every handshake had its own goroutine, so each step of a round waited
  in Go's run queue behind all of them. The transport now limits the handshakes that compute at once.

So at 512 the miss is the hypervisor's. The report gives each window with and without such hosts.

With that limit and a cheaper ceremony, at 93137d04, rounds in the ceremony of 1,000 took 149 / 468 ms. Its lead time still had 106 / 748, and 450 / 950 in its second second. No fallback multiplied the work: a member sent 4 requests.
The late rounds come by host: all 11 nodes of one are late together, also the leaving members, while a quarter of their cores' time is idle. About two cores of each host then run neither node. That points to the host's tunnel, which
carries the handshakes of 5,000 connections, or to its recorder. The records cannot separate the two.

## The example chain

Its p99 was 96 to 135 ms against a target of 100. I blamed the chain node's commit, but the release precedes that. All six values above 85 ms in one run were round 6 of their epoch: the block with the
share proofs, whose execution took 45 to 67 ms before the release. The earlier blocks fix a block's round, so `Driver.ReleaseBlock` releases it before the execution. If that block then replaces a lost committee, the old round
is public and unused, like those of the earlier blocks. The checker of `chainstate` now records every release that early.
On idle cores, alternating with the release, the p99 is now 64 to 71 ms. On four cores of a busy machine it was 75, 72 and, beside a build, 127.
At 5830f1aa it is 75 to 79 on four cores. On two, whose 14 processes wait for each other, one run gave 69 / 133, and the release 109 / 175.
With protocol version 2 it was 108 to 111 on the idle cores. Two of its seven proposers are no members, and a value needs two hops of 40 ms to reach them.
The Cosmos module does not call it: with optimistic execution, a block has usually run when it becomes final.

## The interfaces, measured again

`bench/interfaces` no longer finished: 3 of its 1,899 short-lived validators stopped before their address had arrived. They now run again. Most calls are as fast as at 9310985 or faster. But the status went from 0.17 to 0.40 ms,
and an announcement, which took 4.2 and 4.6 ms in two series of 100, now took 10, 19, 25, 34, 43 and 51 ms in six. Each series leaves its epochs pending, so the cost is linear in their number. Neither is traced. A chain has one or two pending.
