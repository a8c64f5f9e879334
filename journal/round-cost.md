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
With protocol version 2 it was 108 to 111 there. Two of its seven proposers are no members, and a value needs two hops of 40 ms to reach them.
The Cosmos module does not call it: with optimistic execution, a block has usually run when it becomes final.
