# Where the time goes after the redesign of dissemination, repair and coordination

## Questions, written before the runs

1. **Do the windows that follow queueing delay work on real links?** One machine has no link delay, and the simulator's TCP is a model. The target needs 512 members with a quarter on
   thin links, so the smallest cluster has 64 machines. The first run is short, and serves to find what the simulator hides.
2. **Do 1,000 members reach their key within the targets, above all after a power loss?** A ceremony needs about 4,000 CPU-seconds and 200 GiB. Smallest cluster: 125 machines.
3. **How far above the burn's floor are threshold dealers on a real chain's stakes,** with nobody and with the heaviest third down? About 226 members burn for minutes. Smallest cluster: 30 machines.
4. **Does a committee of 150 pay for any of this,** with packet loss and an MTU of 1,500, beside the release? And do rounds take one wide-area hop? Smallest cluster: 25 machines.

## Method

`tuvara testnet run` with protocol version 3, a round every 400 ms, 10 address changes per second, a lead time of 10 s and a third replaced. Unless stated, all members deal and the burn is 0.
Virtual machines with 8 cores, with AVX-512 IFMA except in the last run at 1,000, one member per core, and round trips of 90, 160 and 240 ms through tunnels that use those cores. A leaving member shares the core of a joining one.
**The mean steal time was 9 to 25%, and 50 to 78% on the worst machines,** which decide the last member's time. The runs cost 536 core-hours.

| Members | Machines | Links | Faults begin after |
|---|---|---|---|
| 150 | 25 | 1% loss between regions, MTU 1,500 | 0.25 s |
| 512 | 64 | 16 machines have 200 Mbit/s each way; MTU 60,000 | 1 s |
| 1,000 | 125 | MTU 60,000 | 2 s; the power loss after 1.5 to 4 s |

The handovers of one commit ran one after another on one cluster. Only the runs at 150 alternated with the release. The reports for [512](reports/redesign-512.md) and
[1,000](reports/redesign-1000.md) members at b4ad0b1b have the phases, the use of the cores, the tail and the bytes by kind. Every key, share and round of the runs without a burn verified.

The limit at 512 is now 1.85 s, because a member's key needs only 5.8 MB of parts. The targets came from 17 MB and 5.4 s. At 1,000 the limit is 0.8 to 1.1 s of unavoidable cryptography.

## Results

Seconds from `ceremony_start`, or after a restart from the last one. Bold figures miss their target.

| Members | Fault | Commit | Raw: half / 90% / last | Last, without steal time | Target | [Before](time-after-the-deletions.md) |
|---|---|---|---|---|---|---|
| 150 | None | d28061ae | 2.3 / 2.4 / 2.5, 2.2 / 2.2 / 2.3, 2.0 / 2.1 / 2.2 | **2.3, 2.2, 2.0** | 1.5 | The release: 2.5, 2.4, 2.5 |
| 150 | 49 stop | 3127eeac | 7.1 / 7.2 / 7.2 | 7.1 | | |
| 512 | None | 0b992787 | 4.8 / 5.3 / 12.2, 5.4 / 5.6 / 10.2 | 6.1, 6.2 | 7 | 19.4, 22.8 |
| | | b4ad0b1b | 4.1 / 4.3 / 8.6, 4.2 / 4.9 / 9.6, 4.3 / 4.8 / 13.5 | 6.5, **7.2**, 6.1 | | |
| 512 | 170 stop | 0b992787 | 12.9 / 13.0 / 13.2 | **12.9** | 8 | 18.7 |
| | | b4ad0b1b | 12.8 / 12.8 / 12.9 | **12.7; twice no key in 16 s** | | |
| 512 | All killed | 0b992787 | 16.2 / 16.6 / 22.7 from the start | **11.9** | 10 | 19.5 |
| | | b4ad0b1b | 23.3 / 23.7 / 31.1, 23.3 / 23.8 / 29.4 from the start | **19.0, 18.7; once unfinished** | | |
| 1,000 | None | 3553d582 | 7.9 / 8.8 / 19.8 | **11.7**; median **7.3** | 9; 5 | 14.8 |
| 1,000 | 333 stop | 3553d582 | 18.2 / 18.3 / 18.6 | **18.3** | 12 | 33.0 |
| 1,000 | All lose power | 3553d582 | 43.7 / 60.6 / 76.4 from the start | **63.3** | 15 | 100.8 |
| 1,000 | None | b4ad0b1b | 9.0 / 10.1 / 27.1 | **14.0**; median **8.5** | 9; 5 | |
| 1,000 | All lose power | b4ad0b1b | 21.1 / 23.0 / 32.9 from the start | **21.1** | 15 | |

In the two runs without a key in 16 s, the stopped members resumed at the adoption, and the certificate followed after 17 and 25 s. Those times are therefore not results under the fault.
In the unfinished run, 90% had the key 12.5 s after the start, and the next restart came before the members of one machine with 75% steal time had theirs.

**Bytes are no longer the problem.** A member of 512 receives 18 MiB instead of 26, and a thin one 17 instead of 57. After the power loss of 1,000 the median member received 62 MiB instead of 582, which is 1.10 times
what it lacked. No connection timed out in a run without a burn, and round 0 decided in all but one of them.

## What stands in the way

1. **With a third stopped, the quorum needs the slowest machine.** In the run that finished, all but one member had their dealings after 7 s. The last had 6.2 s of steal time and finished verifying at 9.6 s; the three
   remaining steps then took 3.3 s. The others are idle for 60% of the time.
2. **One live member stalled for 17 s.** In the first run with a stop at b4ad0b1b, it voted at 3.0 s, and lacked agreed dealings until the stopped members resumed. Its core was idle for 6.5 s of that, and stolen for 9.5.
   The other 341 had theirs by 7.2 s. Requests to stopped sources, with timeouts that its own delays lengthen, are the likely cause. **It was [traced and fixed](slow-member.md) later.** The simulator has no machine
   that loses two thirds of its time in bursts, and shows 5 to 6 s.
3. **After a restart everybody waits for the slowest dealer,** because every live member must deal. At 512 the median member was in that wait until 21 s, half of it idle. The last machine had 60% steal time, and needed 21 to 26 s
   to connect, catch up and download. A restart costs 5.3 CPU-seconds instead of 2.6.
4. **At 1,000 the cores are busy.** Without a fault they are idle for 17% of the time: 40% computing, 11% kernel, 19% tunnels and the leaving member, and 13% steal time. A member uses 6.1 CPU-seconds, where the benchmark with
   scripted peers shows 3.7.
5. **The first power loss of 1,000 showed a storm of the beacon:** 13,300 requests and 13,750 group signatures per member, and 14.8 CPU-seconds. [Its fix](regional-collectors.md#after-a-restart-of-all-members) left 870, 990 and 9.8 s.
   The second run had other machines and one epoch fewer, so the times do not isolate that change. Its cores were idle for 19% of the time.
6. **At 150, members wait 0.6 to 0.7 s for the last reports,** so that a member that lags can still complain. Lost packets stretch the dealings to 1 s. The limit is 0.35 s.

## Threshold dealers with the full burn

512 seats of Solana's stakes gave 226 members on 30 machines, with a burn of 8.5 s, at 60654103. **The run did not measure its rows:** I chose adoption delays for 30% steal time, and some machines were slower.
[Its report](reports/redesign-threshold.md) lists the missing keys and shares; none was wrong.

| Epoch | Dealers | Bare burn | First agreement | Certificate | Last member |
|---|---|---|---|---|---|
| First | 21 | 178.5 s | 1.6 s | 198.5 s | One had no share when it was paused at 492 s |
| Handover | 21 | 178.5 s | 1.8 s | 207.7 s | Nine had no share at the end |
| The heaviest third down | 59 | 501.5 s | 5.0 s | None in 720 s | The median member had verified after 569 s, and 90% after 712 s |

- A member that is still burning when the next ceremony starts gives that one precedence, so it lacks the active epoch's share for as long as that takes. The next run needs one epoch's burns to end before the next begins.
- **The burn pauses on a machine with steal time.** One member's core was idle for 23 s and stolen for 40 s of 236, while burns remained. The idle samples are those with steal time. The burner counts a quantum as
  contended if it has a context switch and lost time, and cannot tell whose time that was. The thread's run-queue delay would separate the two; that is not tried.
- The beacon and the tunnels take 10 to 15% of a member's core, which a bare burn on an idle machine does not show.

## What went wrong in the runs

- **The longest run at 1,000 is lost.** It had three handovers without a fault, a stop, a killed region and a power loss at b4ad0b1b, and cost 125 core-hours. Its records and logs exceeded what I could copy, and I released the machines
  before I looked. The repetition had time for only two handovers, so a region's loss is not measured, and the stop only at 3553d582.
- The adoption delays at 512 came from the earlier run, and were too short for a cluster with slower machines. Late members then carried their work into the next epoch.
- In the last run the first epoch's mesh was not complete before its adoption, on any member. [The dial budget was empty](restart-cost.md#the-lead-time).
