# Where the time goes at the freeze of version 3

## Questions, written before the runs

One machine has neither cores for so many members, nor steal time and link delay. The [previous runs](time-with-slow-machines.md) left these.

1. **How far above the floor is the full burn with all dealers at 150,** with 49 stopped? It was never measured on this design. Smallest cluster: 25 machines.
2. **Do the stopped members get their shares** with threshold dealers and the burn, and what do cheaper rounds gain there? Both earlier runs ended too early. Smallest clusters: 25 and 30 machines.
3. **Does the target hold at its full size,** 512 members among 4,000 validators, and how does the release compare on the same machines? Smallest cluster: 99 machines.
4. **What do 1,000 members need on the final code,** above all after a power loss of a region and of all, and how do the release's rounds compare? Smallest cluster: 125 machines.

## Method

As [before](time-after-the-redesign.md#method). No machine was replaced, and the runs cost 686 core-hours. The release was built with Go 1.26.8, and this code with 1.27.3.

| Committee | Commit | Machines | Order | Reports |
|---|---|---|---|---|
| 512 among 4,000 validators | 5830f1aa, the final product code | 64 for members, and 35 with 94 or 95 non-members each; no AVX-512; 3 to 6% steal time | Three runs that alternate with the release, each with new processes and one handover of each row | [1](reports/freeze-512-first.md), [2](reports/freeze-512-second.md), [3](reports/freeze-512-third.md); the release: [1](reports/freeze-512-release-first.md), [2](reports/freeze-512-release-second.md), [3](reports/freeze-512-release-third.md) |
| 1,000 | The same | 125 with IFMA; in each handover 13 to 24 had over 20% steal time, and 2 to 8 over 40% | One run of six handovers, and then one handover of the release | [Ours](reports/freeze-1000.md), [the release](reports/freeze-1000-release.md) |
| 150 with the burn | 2c0d2847, with the driver of e5722128 | 25 with IFMA | One run each | [All dealers](reports/freeze-150-all-dealers.md), [threshold](reports/freeze-150-threshold.md) |
| 512 seats with the burn | 67be9423 | 30 with IFMA | One run | [Threshold](reports/freeze-512-seats-threshold.md) |

Every key, share and round verified, except in the last row. The limit is the dealings' parts on a 25 Mbit/s link at 512, and the unavoidable cryptography on the slowest core at 1,000.

## The target's size

Seconds from `ceremony_start`. After a restart the limit and the last three columns count from the last one.

| Fault | Limit | Raw: half / 90% / last | Last, without steal time | Target | The release |
|---|---|---|---|---|---|
| None | 1.85 | 2.4 / 3.2 / 4.8, 2.5 / 3.2 / 4.3, 2.5 / 3.0 / 3.8 | 4.4, 4.3, 3.7 | 7 | 23.5, 24.3, 24.0 |
| 170 stop | 1.85 | 5.2 / 5.2 / 5.4, 5.0 / 5.1 / 5.3, 4.9 / 5.0 / 5.0 | 5.2, 5.2, 4.9 | 8 | 19.8, 18.9, 18.7 |
| All killed | 1.85 | 8.8 / 9.5 / 12.4, 8.5 / 9.3 / 10.9, 8.8 / 9.5 / 12.3 | 6.8, 6.4, 7.2 | 10 | 35.7, 42.3, 35.1 |

The lead time needed was at most 3.4 s, and a restarted member received 1.0 to 1.2 times what it lacked, against the release's 7.4 to 8.3. The
[previous runs](time-with-slow-machines.md) took 4.8 to 5.1 s without a fault, but on other machines, so only the simulator shows the own gain of the [remainders' pause](thin-links.md).

| When half / 90% / the last had finished, in the first run | Dealing | First agreement | Verifying | Reporting | Second agreement | Key |
|---|---|---|---|---|---|---|
| None | 1.3 / 1.7 / 2.6 | 1.6 / 3.0 / 4.6 | 1.7 / 3.2 / 4.8 | 2.0 / 3.2 / 4.8 | 2.2 / 3.2 / 4.8 | 2.4 / 3.2 / 4.8 |
| 170 stop | 1.3 / 1.6 / 2.1 | 2.7 / 2.9 / 4.4 | 2.8 / 2.9 / 4.4 | 4.5 / 4.6 / 4.6 | 4.8 / 4.9 / 5.1 | 5.2 / 5.2 / 5.4 |
| All killed, and back after 4.1 s | 7.3 / 8.0 / 10.2 | 7.8 / 9.2 / 11.4 | 7.9 / 9.5 / 12.4 | 8.4 / 9.5 / 12.4 | 8.6 / 9.5 / 12.4 | 8.8 / 9.5 / 12.4 |

| Percent of the mean member's core, until 90% had the key | Computing | Kernel | Tunnels and other nodes | Steal | Disk | Idle |
|---|---|---|---|---|---|---|
| None | 45 to 46 | 7 to 8 | 18 | 4 to 5 | 0 to 1 | 24 to 25 |
| 170 stop | 24 to 26 | 4 | 10 | 3 to 4 | 1 | 55 to 58 |
| All killed, with the outage | 30 to 31 | 5 to 6 | 19 to 20 | 4 to 6 | 0 | 39 to 41 |

The rows take 2.0 to 2.4, 2.7 to 2.8 and 3.5 to 3.9 times the limit. What stands in the way:

1. **Without a fault, the tail is the thin links.** In the first run 51 of the last 52 had one. A member asks for whole dealings until the delay shows that its link is thin,
   so even in the simulator the link carries 7 MB instead of 5.8. On one host [that turn came late](thin-links.md).
2. **With a third stopped, each step needs every live member.** The median member has verified after 2.8 s, and then waits 1.7 s for the slowest one's report. Three wide-area steps follow.
3. **After a restart,** a member repeats the lead time's work on the clock: 4.3 CPU-seconds instead of 2.4. [No remedy](restart-work.md) removed more than 3% of it.

**Rounds miss their target at this size, for the non-members.** During a ceremony members have a round after 101 to 118 ms, and 226 to 280 at p99. All validators together need 132 to 153 and 304 to 412, against 130 and 350.
Non-members are 42 ms behind the members even when idle, where the [simulator](regional-collectors.md) gives 4 ms. Here 94 of them verify and store each round at the same instant on eight cores, which at 3 ms each takes 35 ms.
The records show that spread: in the ceremonies without a fault, a round reached such a machine's first node after 109 to 117 ms, and 183 to 203 at p99. Its median node followed 40 to 42 ms later, and its last one 112 to 124;
on a members' machine the median followed after 5 ms. The first of 94 is early by selection too, and no run gave the non-members a core each. With 704 validators, the previous runs had 98 to 112 and 248 to 374.

## 1,000 members on overloaded machines

**Every target is missed, and these are the worst figures of version 3.** Bold figures miss.

| Fault | Raw: half / 90% / last | Without steal time: median; last | Last, without host 66 | Target | [Previous runs](time-with-slow-machines.md) |
|---|---|---|---|---|---|
| A first epoch | 9.0 / 9.9 / 59 | 8.2; 23 | 9.1 | | |
| None | 9.0 / 9.9 / 104 | **8.7; 57** | 10.2 | 5; 9 | 3.8 to 4.2; 6.9 to 10.8 |
| None | 4.9 / 6.0 / 94 | 4.5; **58** | 8.1 | | |
| None | 8.0 / 8.8 / 164 | **7.6; 119** | 8.8 | | |
| 333 stop | 13.1 / 13.3 / 13.8 | 12.7; **13.2** | 13.2 | 12 | 6.9, 8.8 |
| A region loses power; from its restart | 13.5 / 14.6 / 65 | 9.1; **41** | 31 | 15 | 11.1, killed |
| All lose power; from the restart | 12.3 / 15.3 / 35 | 4.3; **20** | 20 | 15 | 25.5 |
| The release: a first epoch, and a handover | 17 / 19 / 38, 21 / 27 / 52 | 16; 22, and 19; 33 | | | |

- **One machine fell behind and stayed behind.** Host 66 lost 61% of its time to steal during the first ceremony, and its cores were idle for 3%. Its members needed up to 17 CPU-seconds, the median one 5. Handovers came every 28 s, so
  it began each with the earlier ones unfinished. A member there dialed up to 1,768 times and received up to 255 MiB, so **on such a machine shortage still multiplies the work.** I kept no log of that host, and have not traced it.
  The release's first epoch met it with 25% steal time, and its handover with 41%; its last member was faster than ours.
- **That machine also delayed the others.** The logs of a healthy member show 998 or 999 dealings after 3 s, and then up to 4 s of waiting for the rest, because every connected member deals. In the one handover in which the mesh stayed incomplete,
  the median was as before. The lead time needed was 7 to 14 s at the median, against a target of 10 for the last.
- **After the region's power loss,** the last members outside host 66 were on a machine with 7% steal time whose cores were 78% busy for 32 s. The report takes the next power loss for this one's
  last restart, because host 66 finished after it; the table uses the region's, at 3.4 s.
- **The power loss of all came too late,** about 4 s after the start, when 92% of the members had finished the dealing. So it is an easier case than the row asks for, and the previous 25.5 s stands.
- Peak RSS was 212 to 267 MiB at the median of a handover, and up to 500. A first epoch took 148, and the previous runs 170. Members serve the unfinished epochs of late ones, which may explain it; that is not traced.

I cannot tell these machines from a regression by this run alone. The median member's CPU time is 4.8 to 5.2 s against 4.5, a member alone [meets its CPU target](../docs/performance/time-to-key.md#cost-per-member), and the runs at 512 have the same executable.
In three alternating pairs of `bench/member` at 1,000, 2c0d2847 took 2.35, 2.41 and 2.73 CPU-seconds and 161 MiB, and the final code 2.33, 2.56 and 2.43, and 161, 165 and 166 MiB.
The run on separate machines was not repeated. A wrong guess: I chose 15 s between a start and its adoption from the previous runs, which left a slow machine no time to recover.

## With the burn

| Committee | Dealers | Fault | Bare burn | Raw: half / 90% / last | Above the floor: half / 90% / last | Target |
|---|---|---|---|---|---|---|
| 150 | All | A first epoch, without rounds | 375 | 388 / 396 / 432 | 8.4 / 9.6 / 13.2 | |
| | | 49 stop | 375 | 466 / 466 / 466 | 26.1 / 26.1 / **26.4** | 3 |
| 150 | Threshold | A first epoch | 130 | 135 / 139 / 149 | 3.3 / 3.6 / 6.7 | |
| | | 49 stop | 130 | 176 / 176 / 176 | 6.0 / 6.0 / **6.1** | 3 |
| 512 seats on 226 members | Threshold | A first epoch | 178.5 | 186 / 188 / never | 6.2 / 7.5 / never; 9.3 without host 25 | |
| | | None | 178.5 | 193 / 196 / never | 12.5 / 14.7 / **never**; 23 without host 25 | 5 |
| | | The heaviest third down | 501.5 | 1,183 / 1,183 / 1,300 | Not a valid row | 5 |

- **At 150 the stopped members got their shares,** within 417 s of resuming, and 144 s with threshold dealers. The driver now waits for their burn.
- **Even a first epoch without rounds misses 3 s.** With all dealers, the median member's own work besides the burn is 2.5 s, and the tunnels and other nodes take 3.3 s of its core. Rounds raise those to 9 and 11 s.
  The ceremony's own waits are 1.3 s after the slowest member's burn. The slowest machine lost 65 s to steal time, which is why 466 s exceeds the release's published 435 on other machines.
  The [simulator](../docs/performance/ceremony.md#512-seats), in which the burn has its cores to itself, is at most 1.3 s above the floor; no run on real machines gave a member a second core. The [remedies for a round's cost](round-cost.md) are used up.
- **The run at 512 seats failed its check.** Host 25 lost 35 to 49% of its time to steal, and its members began each ceremony with the earlier burns unfinished. At the end three of them still lacked their shares of the first two epochs, so six
  of the 678 members' results are unverified. All other shares verified, the stopped members' too, and so did every round.
- **With the heaviest third down, the quorum needed that machine.** 90% had verified after 545 s, but the stopped members resumed at 670 s, before any key, and it was their burn that completed the quorum. The previous run's 646 s, and 54 above the floor,
  remain the only valid figures of that row.
