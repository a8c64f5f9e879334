# Where the time goes when the quorum needs the slowest machine

## Questions, written before the runs

The [previous runs](time-after-the-redesign.md) left these. One machine has neither steal time nor link delay, nor cores for so many members.

1. **How far above the burn's floor are threshold dealers on a real chain's stakes,** with nobody and with the heaviest third down? The first attempt's epochs overlapped. Smallest cluster: 30 machines.
2. **Is the stall with a third stopped gone, and what does a restart of all cost now?** The simulator reproduces what we know, and hid the stall before. Smallest cluster: 64 machines for 512 members.
3. **Do fewer frames, steps and CPU-seconds bring 1,000 members within their targets,** and what does the loss of a region cost? Smallest cluster: 125 machines.
4. **Does a committee of 150 reach its key in 1.5 s without the wait for reports,** and how do its rounds compare with the release's? Smallest cluster: 25 machines.

The second runs at 512 and 1,000 repeated 2 and 3 on the newest commit, because the first had one handover without a fault, and its power loss came too late.

## Method

As [before](time-after-the-redesign.md#method). Each row's handovers ran one after another on one cluster, and only those at 150 alternated with the release. No machine was replaced or left out.
All had AVX-512 IFMA. The second runs were built with Go 1.27.3, and all others, the release too, with 1.26.8. Steal time was 8 to 18% of the mean member's core at 512, and 6 to 9% at 1,000. The runs cost 448 core-hours.

The reports have the phases, the use of the cores, the tail and the bytes by kind: [512](reports/slow-machines-512.md), [512 again](reports/slow-machines-512-second.md), [1,000](reports/slow-machines-1000.md),
[1,000 again](reports/slow-machines-1000-second.md) and [threshold dealers](reports/slow-machines-threshold.md). Every key, share and round of the runs without a burn verified.

The limit is the dealings' parts on a 25 Mbit/s link at 512, the unavoidable cryptography on the slowest machine at 1,000, and seven message delays at 150. After a restart it counts from the last one.

## Results

Seconds from `ceremony_start`. After a restart the last two figures count from it. Bold figures miss their target.

| Members | Fault | Commit | Limit | Raw: half / 90% / last | Last, without steal time | Target | Before |
|---|---|---|---|---|---|---|---|
| 150 | None | 9583de30 | 0.33 | 1.4 / 1.4 / 1.6, 1.2 / 1.3 / 1.3, 1.3 / 1.3 / 1.5 | **1.54**, 1.25, 1.30 | 1.5 | The release: 2.35, 2.25, 2.25 |
| | 49 stop | 9583de30 | 0.32 | 2.5 / 2.5 / 2.5 | 2.5 | | 7.1 |
| 512 | None | 13ff4592 | 1.85 | 2.8 / 3.8 / 5.9 | 4.8 | 7 | 6.1 to 7.2 |
| | | 9a6cc727 | 1.85 | 2.4 / 4.0 / 6.7, 2.2 / 4.1 / 6.2 | 5.1, 5.0 | | |
| | 170 stop | 13ff4592 | 1.85 | 5.7 / 5.8 / 6.0, 6.0 / 6.1 / 6.4 | 5.8, 6.2 | 8 | 12.7, and twice no key |
| | | 9a6cc727 | 1.85 | 4.6 / 4.7 / 5.2, 5.6 / 5.7 / 6.0 | 4.7, 5.8 | | |
| | All killed | 13ff4592 | 1.85 | 8.7 / 9.9 / 14.8 | 8.5 | 10 | 19.0, 18.7 |
| | | 9a6cc727 | 1.85 | 8.7 / 9.8 / 11.7, 8.3 / 9.5 / 13.5 | 6.1, 5.7 | | |
| 1,000 | None | 93137d04 | 0.64 | 4.1 / 4.7 / 7.6 | 6.9; median 3.8 | 9; 5 | 14.0; 8.5 |
| | | beee9705 | 0.86 | 4.4 / 5.4 / 11.0, 4.4 / 5.6 / 12.0 | **10.4, 10.8**; median 4.1, 4.2 | | |
| | 333 stop | 93137d04 | 0.64 | 6.8 / 6.9 / 7.1 | 6.9 | 12 | 18.3 |
| | | beee9705 | 0.86 | 8.8 / 8.9 / 9.1 | 8.8 | | |
| | A region is killed | 93137d04 | 0.64 | 7.1 / 11.6 / 17.2 | 11.1 | 15 | Not measured |
| | All lose power | beee9705 | 0.86 | 15.0 / 16.0 / 32.2 | **25.5**; median 11.0 | 15 | 21.1 |

The lead time needed was at most 4.7 s at 512 and 9.1 s at 1,000, except before the power loss: the members that had just resumed left one mesh incomplete until then. The first run's power loss came when
half of the members had their key, so its 8.9 s is no result. The region was killed, and kept its page cache.

These runs contain all changes together. Each one's own gain is in the entries on the [slow member](slow-member.md), [reports](reports-without-wait.md), [restarts](restart-cost.md),
[CPU time](member-cpu-time.md) and [a round's cost](round-cost.md).

| Percent of the mean member's core, until 90% had the key | Computing | Kernel | Tunnels and other nodes | Steal | Disk | Idle |
|---|---|---|---|---|---|---|
| 512, no fault | 32 to 33 | 7 | 14 to 15 | 15 to 16 | 1 | 29 to 30 |
| 512, a third stopped | 17 to 19 | 4 | 8 to 9 | 10 to 13 | 1 | 56 to 60 |
| 1,000, no fault | 46 to 49 | 9 to 11 | 20 to 21 | 8 | 1 | 13 to 14 |
| 1,000, power loss | 40 | 9 | 27 | 9 | 0 | 15 |

## What stands in the way

No row is within twice its limit: the last member of 512 needs 2.5 to 4.6 times that, and of 1,000 ten times and more.

1. **At 512 the tail is the thin links.** Nearly all of the last tenth have one. The key needs 5.8 MB of parts, but by a second later they had received 16 MiB, so remainders probably still share the link with parts,
   above all where eight members share one. That is not traced. They also had about 1 s more steal time.
2. **With a third stopped, everybody waits for the slowest machine in each step.** The median member has verified after 2.4 to 3.1 s, and is then idle for most of another 2 to 3 s.
3. **At 1,000 the tail is five machines of 125.** The same five were last in all three handovers that I examined, 8 to 12 s without a fault and 28 to 32 s after the power loss, where the sixth needed 8 and 20.5.
   One had 45 to 53% steal time. The other four had 4 to 23%, but used 1.7 to 2.2 times a typical machine's CPU time even in the lead time, whose work is about the same everywhere. So they were slower under load,
   which steal time does not show. The median machine was a fifth slower than in the first run. I suspected the newer commit or toolchain; on idle cores `bench/member` gave 2.3 to 2.5 CPU-seconds against
   2.4 to 2.9 for the older one, and in one pair on busy cores 3.3 against 2.8.
4. **A power loss of 1,000 costs 8.4 CPU-seconds instead of 4.5,** and the cores are idle for 15% of the time. A machine at half speed cannot do that in 15 s. The additional work is a second mesh of
   up to 1,333 connections, and the catch-up. Session resumption and a cheaper key exchange are not tried.
5. **At 150,** the one miss had a machine with 0.4 s of steal time, and lost packets stretch the dealings to 1 s.

## With the burn

Threshold dealers, one run each, at bb926764 and, for 150 members, 9583de30.

| Committee | Fault | Dealers | Bare burn | Raw: half / 90% / last | Above the floor: half / 90% / last | Target |
|---|---|---|---|---|---|---|
| 512 seats on 226 members | A first epoch, without rounds | 21 | 178.5 | 190 / 199 / 218 | 7.5 / 7.9 / 11.3 | |
| | None | 21 | 178.5 | 201 / 215 / 245 | 16.3 / 18.8 / **32.2** | 5 |
| | The heaviest third down | 59 | 501.5 | 646 / 646 / 646 | 53.6 / 53.7 / **53.8** | 5 |
| 150 members | A first epoch, without rounds | 52 | 130 | 133 / 135 / 138 | 3.0 / 4.4 / 6.6 | |
| | 49 stop | 52 | 130 | 162 / 162 / 162 | 9.4 / 9.4 / **9.5** | 3 |

**The cores are no longer idle during the burn:** 0% instead of 2 to 4%. What remains above the floor is work on the member's one core. With the heaviest down, the tunnels and other nodes took 28 s of the
median member's core, and its own rounds and checks 16 s. The ceremony's waits are 4.8 s before the burn, which overlap with it, and 0.7 s after the slowest member's. A round cost the median member 7 to 10 ms,
so on one core the rounds alone exceed these targets. The target would take a second core, or far cheaper rounds; they have since become [about a fifth cheaper](round-cost.md).

**Both runs report failed checks.** All concern the 21 and 49 stopped members, which resumed 4 to 10 s before the end and needed the whole burn. They lack their share, and nine of them 6,209 rounds.
Every other node's keys, shares and rounds verified, and nothing was wrong. The row with all dealers at 150 is not measured.
