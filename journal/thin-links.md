# Thin links, overload and memory: what stands in the way

Four rows had missed their aim. Each section gives the result, the measurement that shows the cause, and the remedies with their own gains.

## The last key at 512 members

### What competed with the parts

The median member had its key after 2.3 s, and the last after 5 s without steal time, against a limit of 1.85 s ([runs](time-with-slow-machines.md)). The members' logs have the state of each download.

| The 128 thin members, in three ceremonies without a fault | |
|---|---|
| Their mean rate of dealings until the first votes | 2.9 to 3.0 MB/s of the link's 3.1 |
| Those that were still downloading 2 s after those votes | 48, 63, 75 |
| The parts that their median lacked at its last log line | 9, 15, 18 |
| The whole dealings that it had gained since the first votes | 198, 137, 164 |

So the link was full, but of remainders. The certificate ended their pause, and it came after 2.3 s, before these members' keys. Each arriving remainder also counted as progress, which prevented the hedge of a stalled part.
The simulators had shown little of this, because their fast members are slower, so their certificate came later. `disseminationsim` now has the row `512_thin_steal`, with full cores and steal time on the thin members.

Its trace showed a second cause. The link is done after 2.4 s, but when a member's neighbours finish, its window grows tenfold. The new requests went to untried sources at random. Two thirds of those are far away, and their cold
connections need three round trips, or 0.5 s, while near sources that answer in 15 ms are idle.

### Remedies

That row, for seeds 0 to 2. `bench/disseminationdesigns/last-parts` has the designs that lost.

| Design | The last member has its parts, s | Remarks |
|---|---|---|
| Before: the certificate ends the pause | 3.48, 3.31 | The worst thin member had received 11.4 and 12.6 MB by then |
| **The pause always lasts until 5 s after the last part** | 3.20, 3.08, 2.97 | 7.7 to 8.0 MB |
| With it, an earlier turn to parts | 3.23, 3.16 | Fast members turn too |
| With it, a member on parts hedges all slow requests | 2.60, 2.58, 2.80 | Duplicates |
| The same for all members | 3.17, 3.02, 2.60 | The median is 0.1 s earlier, for a tenth more bytes |
| With it, all members rank untried sources by the kernel's round trip | 2.46, 2.53, 2.55 | At 1,000 the last has its dealings after 5.8 s instead of 4.7 |
| And skip far sources at the end | 2.55, 2.50, 2.44 | No further gain |
| **With it, only members on parts rank by the round trip** | 2.57, 2.60, 2.46 | 1,000 members are unchanged |
| The same, but a member's own key ends its pause | 3.12, 3.19, 3.12 | |

The rank for all members was on main for 20 minutes, because I had run the rows at 512 first. It had helped against sources that deliver once (2.5 s instead of 3.2), and without near peers (4.4 s instead of 5.2). I infer that at 1,000 it
keeps dealings in their region for longer.

**No rule replaces the 5 s.** The last row is the rule that a member can check: nothing competes before its own key. It gives up the whole gain of the rank, because the members that finish first take the shared link from the others.
A member cannot see who is behind its link. To wait for all confirmations would let one stopped member decide, and the pause needs a bound anyway, for [a member that reaches only holders of parts](slow-member.md#constants).
So the certificate's exception went, and the existing timer stayed.

**Retrievability is unchanged.** It rests on the first `f+1` prevoters, which hold every dealing whole, and `checkRetrievability` tests it at each decision. The thin members' further copies come about 5 s later.
The review found that my first version let any part renew the pause after the decision, so `f` dealers outside the agreed set could have held back the remainders for `5f` s. Only a vouched part renews it now.

### Result, and what remains

In whole simulated ceremonies (`shared_links`), the last key came after 4.0 and 3.9 s before, 3.5 s with the pause alone, and 3.4 s with both changes. The median stays at 2.6 s. With a third stopped it stays at 3.9 s, and a restart of all takes 9.1 s instead of 9.8, with other changes.
Five cores could not test this on real processes, because 512 members would be limited by the CPU. The first two runs on separate machines, at 5830f1aa:

| Without a fault | Half / 90% / last, raw | Last, without steal time | Received by the last tenth, MiB |
|---|---|---|---|
| Before: a first epoch | 2.6 / 3.6 / 5.8 | 4.8 | 16.4 |
| Two handovers | 2.4 / 4.0 / 6.7, 2.2 / 4.1 / 6.2 | 5.1, 5.0 | 16.4, 16.7 |
| Now: two first epochs | 2.5 / 3.1 / 4.2, 2.3 / 2.9 / 3.5 | 4.0, 3.4 | 10.0, 8.8 |
| Two handovers | 2.4 / 3.2 / 4.8, 2.5 / 3.2 / 4.3 | 4.4, 4.3 | 11.4, 9.7 |

These were other machines, with far less steal time, so the figures without it are the fairer comparison. **A handover's last key is at 2.3 to 2.4 times the limit, so the aim of twice is missed.**
[Time to key](../docs/performance/time-to-key.md) has all final runs. What stands in the way:

- **On some thin machines the windows miss the full link.** I read the logs of three. On two, the members had their keys by 3.1 s. On the third they needed 4.0 to 4.5 s: two members saw queues of 0 and 24 ms, had
  windows of 5 and 6 MB, and had fetched 250 and 282 whole dealings without turning to parts. One showed a latency of 1 ms, so I infer that peers on the same machine, whose frames bypass the link, supplied the low quantile of the delay samples.
  The simulators have no such peers. A turn to parts on a large lag alone, without a queue, is not tried.
- **The link carries 7 MB, not 5.8,** even in the simulator. A member fetches 20 to 35 whole dealings before it can see that it lags, and votes and headers add 0.6 MB. That is 2.4 s.
- **Shares of the link are uneven.** The last simulated members get a third of their parts in the last 0.2 s, and then check them for 0.5 s. Real members needed 0.1 to 0.3 s for that step.
- **After a restart,** a member that holds half of the dealings never turns to parts, because no source can have twice as many.
- Against a third that trickles dealings and reports long delays, a thin member's remainders take over a minute, as before. Its key does not wait for them.

## 150 members that upload at 2 Mbit/s

On 12 cores the last key came after 14.0, 14.9 and 14.4 s, and no connection timed out. The worst member sent 2.9, 2.9 and **3.1 MB**, until a second after its key, so one run of three misses the target of 3.
No member of the release had a key after 60 s.

The report's record has each member's bytes by kind. In a run on five cores, the median member sent 2.3 MB, and the worst 2.8:

| kB sent | Median | The three worst members |
|---|---|---|
| Dealings by push and by dealer, of which 1,490 are the pushes | 1,794 | 1,865, 1,794, 1,876 |
| Replies to fetches by hash | 21 | 287, 190, 426 |
| Gossip, while the new network's tables fill | 21 | 139, 292, 19 |
| Votes, inventories, statuses and liveness checks | 250 | 263, 273, 264 |

So all members repeat a fifth of the dealings, which were requested while their pushes were only late. The worst ones also answer fetches, which bypass the upload window. I infer that they voted first, and so were their values' only known holders.

One run each, on four cores of a loaded machine, where the CPU was short too. `bench/disseminationdesigns/overload` has the remedies.

| Remedy | Sent, MB: median, worst | Most fetch replies, kB | Last key, s |
|---|---|---|---|
| None | 2.6, 4.2 | 782 | 27.8 |
| `hash`: no fetch by hash while pushes are awaited | 2.4, 3.2 | 439 | 26.7 |
| And `push`, `request`: both waits grow with the member's peak timer lag | 2.0, 2.4 | 448 | 15.9; the load had fallen |

The second removes the duplicates when the CPU is short, but not the fetch replies. Neither was adopted. With the first, `f` late pushes could each postpone the fetch of a dealer's second dealing. The second restores
the timeouts that [stalled a slow member](slow-member.md#causes) with a third stopped, and would give a member that resumes from a pause timeouts of 20 s.

## 150 members on one core

The median member used 0.74, 0.70 and 0.74 CPU-seconds, against 0.48, 0.41 and 0.44 on four cores in the alternating runs: **1.5 to 1.7 times,** where the target is 1.25. On a second machine, beside other
benchmarks, it was 1.02, 1.11 and 0.85 against 0.52, 0.71 and 0.56. The earlier 1.4 to 1.5 was on a less loaded host; I did not alternate with that commit.

The excess is added work: 4,100 frames per member instead of 2,500, 1 MB of repeated dealings and values, a second view of the first agreement, and up to 40 more dials. Each comes from a timeout in real time,
while one step of the committee takes 5 to 10 s. So I measured an upper bound for each remedy, with the same patch. One run each; equal runs differ by 0.04 s, and by more when the machine's load changes.

| Remedy | Median CPU-seconds | Last key, s | Frames | Sent, MiB | Dials | Highest view |
|---|---|---|---|---|---|---|
| None | 0.70 | 106 | 4,078 | 2.9 | 112 | 1 |
| `push`: a push is awaited for four peak lags | 0.78 | 118 | 4,207 | 3.0 | 113 | 1 |
| And `request`: requests time out two peak lags later | 0.69 | 106 | 3,830 | 2.3 | 104 | 1 |
| `hop`: a hop includes four peak lags | 0.69 | 104 | 3,106 | 2.7 | 111 | 0 |
| `pass`: periodic syncs wait eight latencies more | 0.70 | 108 | 4,016 | 2.9 | 105 | 1 |
| `health`: no request for a health report | 0.72 | 110 | 4,092 | 3.0 | 100 | 1 |
| `dial`: the other end dials 30 s later | 0.69 | 103 | 4,078 | 3.0 | 75 | 1 |
| All of them, twice | 0.56, 0.60 | 83, 89 | 2,492, 2,527 | 1.8 | 74 | 0 |
| All but `dial`, at a load of 500 | 0.84 | 144 | 3,090 | 2.2 | 132 | 0 |

The last run's keys came after its epoch's start, and one node did not serve two rounds in time, so its final check failed. All other runs verified.

No single remedy gains more than the noise. All together remove the added work, and reach 1.2 to 1.5 times the healthy 0.41 to 0.48 s. **None was adopted, so the target is missed.** They work by waiting tens of seconds after one late timer, and a
process cannot tell a 150th of a core from a pause or from steal time. That would lengthen the runs with a third stopped, which matter more, and the late dials would break G8.

I also ran all variants at once on a slower machine. Only one of 24 runs had any key before my limit of 115 s, so that says nothing about the remedies.

## A member's memory at 1,000

Three runs peak at 161 to 162 MiB. At 512 they peak at 84 to 85, and at 90 on a processor without IFMA, whose buckets are presumably larger.

A heap profile at the collection with the most live bytes, and the runtime's classes at the peak of 163 MiB:

| Part | MiB |
|---|---|
| The running ceremony's dealings | 63 |
| 1,333 connections: TLS input buffers 7, certificates 2.4, keys and state 7 | 16 |
| The batch check's buckets | 8 |
| Signature tables, two transcripts and the rest of the live heap | 20 |
| The collector's headroom; unused parts of spans | 10; 7 |
| One stack for each connection; the runtime's metadata | 11; 7 |
| The executable's pages | 21 |

| Remedy, one run each | Peak RSS, MiB | CPU-seconds |
|---|---|---|
| None | 162 | 2.53 |
| Buckets of at most 4 MiB instead of 12 | 158 | 2.57; by counting, a fifth more additions |
| And half of the headroom (`bench/member/smaller-heap.patch`) | 154 | 2.89 |
| [Drop each dealing once it is checked](dealings-in-memory.md#what-stands-in-the-way-of-the-target), measured earlier | 13 less | Unchanged, but it cannot serve them |

**The target of 150 MiB is missed,** and no remedy reaches it without CPU time, which is what limits the time to key at this size. So none was adopted. `crypto/tls` has no way to free a connection's buffer or certificate.
Only dealings on disk, while they are still checked and served, would leave a margin.
