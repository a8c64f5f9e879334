# A slow member's download, and the dissemination's constants

## Problem

With 170 of 512 members stopped, a live member that lost 60% of its time to steal lacked agreed dealings for 17 s, and the quorum needed it ([runs](time-after-the-redesign.md)). Its counters showed
only that it had turned to parts. No simulator had such a machine, so both got cores that are suspended for 50 to 80% of the time, in bursts of 10 to 500 ms.

Unless stated, figures are from `disseminationsim` with 512 members and seed 0: the seconds until the last member can use every dealing. They differ by about 0.4 s between seeds.

## Causes

`-sim.trace` prints the slowest member's download, in the words that a node now logs. The guess of inflated timeouts and a shrunken window was right, but incomplete.

1. **Stored ranks favoured stopped sources.** A source was ranked at its last status, from the member's latencies then. Those rose, so the sources that had said nothing since came first.
2. **Its own stalls looked like a full link.** The window fell to six parts. Late requests released it only on an idle link, so six silent sources held it: five parts a second, for 3 s.
3. **Timeouts followed stale latencies.** With 41 dealings missing, too many for a second request, it waited 3 s on an idle link and core.

## Rules

- A request times out when a later one has overtaken it by the timeout, as in TCP's RACK, or when nothing has arrived for that long. Neither needs an estimate of latency, and the member's own slowness cancels out.
- After 100 ms without a new dealing, each tick lets a second source be asked for the oldest request. That replaces "the last 16 dealings" and the early release of the window.
- Ranks are computed when a source is chosen, and grow with its silence. A stall, seen as a late timer, is subtracted from the delay samples.

| Scenario | Before | With these rules |
|---|---|---|
| Steal time, and 170 stop | 9.0; seed 1: 6.2 | 4.3 |
| Steal time | 6.6 | 4.5 |
| A third is silent; refuses; is slow | 3.1; 2.7; 2.5 | 2.1; 1.8; 1.9 |
| A real member, stopped and continued in bursts for two thirds of the time, with 170 peers silent after 1 s | 8.1, 3.3, 4.2 | 2.9, 3.0, 3.3 |
| Its key | 9.7, 5.3, 6.4 | 4.6, 5.4, 5.6 |

The real member ran among the scripted peers of `bench/member`, changed to offer and serve all dealings. Each rule's own gain, by removing it from a later version:

| Without | Steal time and a stop, seeds 0 to 2 |
|---|---|
| Nothing | 3.5, 3.5, 3.4 |
| The second source | 5.4 against 4.4, for seed 0 of the first version |
| The rank for silence | 3.4, 3.9, 3.4 |
| The subtraction of stalls | 3.7, 3.4, 3.7 |

The last two are within the noise there. They stay for the causes that the trace showed.

A whole simulated ceremony with steal time and a stop took 9.9 s before, and 7.8 s at the end, with the agreement's changes of that time. Its last member is then limited by its CPU.
On separate machines, the last member of 512 with 170 stopped then had its key after 5.8 and 6.2 s without steal time, instead of 12.7 s or none. At 1,000 with 333 stopped it was 6.9 s instead of 18.3. Those runs include other changes.

**Against `f` malicious sources,** a trickle of unasked dealings could keep a member from being idle while they hold its window. So no request outlasts four timeouts. My simulated attack needed no such limit (4.0 s with
and without); a unit test forces the case. False timestamps add at most 0.8 s to a timeout. **At 1,000 members,** choosing a source reads all candidates, about 300 times in a ceremony.

## Frames

| Change | Statuses and batches of the median member | Busiest source, MB |
|---|---|---|
| Offers end with the first decision, instead of when every peer has had one | 2,010 | 106 |
| A dealer announces to 32 peers, not to all | 1,779 | 30 |
| Two offers per tick, not four | 1,346 | 29 |
| A request has room for two parts | 1,100 | 30 |

These exclude the greetings. I expected the announcement to all to be the fast path. It made members fetch dealings one by one, and then keep their first sources: without it the median member is 0.2 s earlier. A dealer that is 3 s late
now reaches the last member after 0.9 s instead of 0.7. With a third that claims everything and delivers once, the last member needs 3.2 s instead of 2.1, presumably for those members' own dealings.

On separate machines a member of 512 sends 1,600 statuses instead of 2,700, and one of 1,000 sends 2,800. Up to two for each peer are a greeting and its answer, in the lead time. I left those: they measure each link's base delay, and
halving them needs another timer, for about 1.5% of a member's CPU time by the simulator's costs.

## Constants

Most were removed alone, on five scenarios; the merged ones together. 17 of 24 durations remain.

| Constant or rule | Verdict | Without it |
|---|---|---|
| The machine's latency in timeouts; queue delays in backoffs; the median latency in upload timeouts; the rank of dealers; a minimum window in bytes | Deleted | No change; the last was removed only with the others |
| The limits of a late request and of hedges | Replaced by the rules above | |
| The window's gain from the median latency | One constant | No change |
| A latency above which the window does not grow | The transfer's timeout | |
| A rank per failure; the age of a reported delay; the longest backoff; the wait for a push; two intervals of 1 s | Merged with the constants that they stood for | No change |
| A timeout multiplies a source's pause by 8 | It doubles it, so a pause outlasts a failure by at most its duration | |
| Ticks stretch with the queue delay | Kept | 845 frames instead of 530 at 2 Mbit/s |
| The first batch is small | Kept | Silent sources cost 4.2 s instead of 2.7 |
| Refusals shrink the window; a busy upload offers nothing | Kept | 3.6 s there |
| Pushes shrink the window | Kept | With larger requests, 11.3 s instead of 10.4 at 2 Mbit/s |
| The rank for load | Kept | The busiest source sends 44 MB instead of 38 |
| An upload waits 150 ms for the window | Kept | 4.4 s instead of 3.7 after a restart, and no order among greedy peers |
| A request takes an eighth of the window | Kept | With a quarter, 25% fewer frames, but 1.5 times the bytes after a restart |
| A target that rises as the window shrinks | Deleted, and restored | 0.2 s for the last thin member, in three seeds |
| Four deliveries must show a lag | Deleted, and restored | False claims and delays cost 6.2 s instead of 3.8 |
| The remainders' pause of 5 s | Deleted, and restored; see below | No key |
| The congestion mean, the allowance per peer, TCP's round trip | Kept, not removed in a run | [They ended collapses](dissemination.md#wrong-guesses) |
| Parts only below a burn of 10 ms | Kept. It bounds what `f` decoy parts waste, which "the worker is idle" would not with many workers. | |
| Batches are awaited below a burn of 1 ms | Kept. That is the cost of one check, and a longer burn must not wait. | |

So runs without a burn still use parts and awaited batches, and the default burn does not. Requests, windows and timeouts are the same for both.

**The pause.** I replaced it by a rule: a remainder waits for the certificate exactly if `f+1` members have vouched for its dealing. That was on main for 25 minutes, until one of 400 random seeds had no key. A member that the
quorum needed had links only to members with parts, which needed nothing more themselves. The rule stays, and the pause ends it.

**Remainders now keep half of the queue.** Since the certificate comes before the thin members' keys, those that had finished took a shared link from their neighbours. The whole simulated ceremony's last key came after 4.0 s instead of 4.4, and the median queue fell from 40 to 25 ms.

## Missed

**With 90% of 150 members closed,** the busiest reachable member sends 31 to 35 MB on real processes, and 33 in one run before; the target is 20. The mean is 19 to 21, of which 14 are the dealings without any duplicate, and 3 relayed votes. So only a nearly even load meets it. On four
cores a member's share follows its upload window, which follows the scheduler's delays. `bench/disseminationdesigns/closed-ports/even-load.patch` has three remedies:

| Remedy | Busiest member, MB |
|---|---|
| Each transcript served counts as one latency in the rank | 28 |
| Every offer is answered, so that no source's claims are stale | 32, 37, 32 |
| Sources above the mean load are skipped for a second | 31; with the answers 29 |

Waiting two median latencies before any second request saved 2% of the bytes there, and cost the slow member 0.5 to 1.1 s.

**A restarted member of 60** receives 2.5 times the 0.11 MiB of dealings that it lacks, in one run. Only 21 of its 287 KiB were dealings. Votes had 57, inventories 40, gossip and the beacon 25 each, and I attribute the rest mostly to handshakes.
No change to the dissemination reaches 1.3 at that size. At 512 on separate machines the ratio is 0.96.

The row at 2 Mbit/s needs 12 cores and was not repeated. 64 real members at 0.4 Mbit/s had their key after 14.7 s at 9583de30, and 16.0 s before, in one run each.

**After a restart of all,** base delays are measured under load, so a thin member's window overshoots. It receives up to 1.2 times what it lacks in the simulator, where it was 1.09.

**Far below the target's links the new rules cost time.** With 32 of 512 members at 2 Mbit/s each way, the last has its parts after 40 s instead of 34, and receives 1.12 times what it lacks instead of 1.07, in one seed.
Presumably a dealing there takes longer than the 100 ms that count as idle. I had also missed that dealings of 262 kB always do; 3bae2fa2 lengthens their timeouts.
