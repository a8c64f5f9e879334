# How dealings move

## Problem

A dealer pushed to all at once, and timers started relays, inventories and fetches of bodies that were only late. Thin members at 512 received 57 MiB instead of 17, a member
at 2 Mbit/s sent 50 MB instead of 2, and after a power loss of 1,000 the median member received 582 MiB instead of 62 ([runs](time-after-the-deletions.md)). A dealer with
10 Mbit/s needs 13.5 s to send to 511 others, so no pacing of pushes could be enough.

A whole simulated ceremony of 512 takes five minutes. So I first wrote `disseminationsim`, with the same links and TCP but no CPU, in which one takes 20 s. Unless a section says
otherwise, figures are from there, for seed 0: the seconds until the median and the last member hold every dealing.

## Two ways to spare a thin upload

- **Swarm, chosen.** Members advertise bitmaps of dealers, and pull from any holder.
- **Tree** (`bench/disseminationdesigns/tree.patch`). The dealer names 24 forwarders, which pull from it. The others pull from those, and from the dealer as a last resort. It has the
  same windows, and no offers.

Both at commit 6c6adbd, with 512 members. In the last three rows a quarter has uploads of 10 Mbit/s, and in the attacks a third is malicious.

| Scenario | Swarm: s | Frames | Tree: s | Frames |
|---|---|---|---|---|
| Fast links | 1.05 / 1.80 | 3,600 | 1.36 / 2.38 | 3,600 |
| Thin uploads | 1.44 / 1.87 | 3,600 | 2.30 / 3.87 | 3,900 |
| Silent forwarders, which claim what they do not deliver | 2.11 / 2.96 | 3,600 | 3.82 / 6.08 | 13,500 |
| Slow forwarders | 1.58 / 2.31 | 3,600 | 3.53 / 5.62 | 14,600 |

The tree's first version never finished under attack. A malicious dealer names honest forwarders and withholds its dealing, so their refusals made honest sources look faulty. The
patch now drops only that one claim, at the cost of 4,000 useless requests per member. With a third stopped it still leaves some dealings undelivered, because a dropped claim
never returns. In a swarm a member claims only what it holds itself, so a false claim always blames the right peer.

**An erasure code was not built.** It spares the dealer's upload, which the swarm already does. But pieces that survive a third of faulty forwarders are 1.5 times the dealing if all are
sent, and the thin download is the limit of the target. If they are requested, the design is the tree with more frames.

**Signed headers were not needed.** They would tell everybody which dealings exist. An unsigned bitmap does that for all protocol versions, because it may only delay a step.

## The windows

The signal is one-way delay, as in LEDBAT, with a correction in proportion to the distance from the target. A window from the delivery rate alone would keep one round trip of data
queued, which is 160 ms for every beacon round. A sample includes the queue at the other end, so the estimate is the third lowest of eight.

The changes were measured one after another, so each gain is over the version before it.

| Change | Gain |
|---|---|
| Initial window 512, 256 or 128 kB, while pushes were paced | All at 2 Mbit/s each way: 13.5 / 18.0, 10.9 / 12.5 and 9.7 / 10.9 s. At 512, with 128 kB and second sources, the thin downlinks' p99 queue fell from 172 to 98 ms. |
| Untried sources in a secret order, instead of the latest announcer first | The busiest member sent 41 MB instead of 180. Everybody had chosen the same few, and then kept them. A rank for load alone had not helped. |
| A second source for the last 16 dealings | 150 with 1% loss: 0.58 / 1.39 to 0.43 / 1.06 s. With a third stopped, the last from 1.10 to 0.75 s. |
| Parts first | Thin members can use every dealing after 3.1 s instead of 6.2. |
| A target that rises as the window shrinks | Eight members behind one link: the last has its parts after 3.7 s instead of 4.6. Purely multiplicative windows never converge to equal shares. |
| Intervals that grow with the queue delay | All at 2 Mbit/s: 925 frames instead of 1,508. |

## Wrong guesses

1. **Small committees need paced pushes.** I assumed so, since pushing to all had collapsed at 2 Mbit/s. But the collapse was the repair, not the push. Whole simulated ceremonies of 150,
   last key: with 1% loss 1.8 s paced and 1.3 s unpaced; at 2 Mbit/s 9.7 and 9.4 s. On 100 real processes at 1 Mbit/s, one run each: 12.0 s paced and 12.8 s unpaced. So pushes bypass the window.
2. **My own timeouts would not mistake late for lost.** In the simulator they did not. On 48 real processes at 0.5 Mbit/s, members received 4.4 times the dealings. A trace showed
   three causes: a push was requested again from its dealer, on the same stalled connection; timeouts followed only completed transfers, of which there were none; and a reply to a
   replaced request was not counted as a duplicate. Timeouts now also follow the queue delay of any status. That halved the bytes, and the refusal of a pending push came on top of it.
3. **The peak delay is the cautious signal for timeouts.** With a quarter of thin peers it is nearly always high, and a third stopped took 3.0 / 4.1 s on fast links. The mean gives 2.4 / 3.6.
4. **Fewer, larger requests are better.** Limiting single-dealing requests to 200 a second saved 650 of 3,900 frames, about 50 ms of CPU time, and cost 0.3 s. If any large offer went first,
   silent liars took the window: 6.0 s instead of 3.0. It was dropped. So fast members still get most dealings one by one, and statuses are as many as votes.
5. **Connections are reliable, so nothing needs repeating.** A node drops frames while it lacks the announcement or is backlogged, and the simulator drops them at random. Three states could
   then last for ever, in about 1 of 1,000 seeds: an allowance that never refilled, a flag that a push was pending, and an offer that was sent once. The sync now fetches dealings when none arrives.
6. **Remainders can follow the parts at once.** In the first run on 512 real members, one thin member idled for 3.5 s. I read that as a part that was requested from a stopped source, while the
   remainders counted as missing and kept the link busy, which both prevented a second request. The run has no trace that proves it. Remainders now wait for the certificate.

## Results

The timeouts, hedges and announcements [changed later](slow-member.md).

The figures are in [the manual](../docs/performance/ceremony.md#links-and-slow-machines). Before, the same whole simulated ceremonies took 87 s and 24 MB at 2 Mbit/s, 8.2 s at 512 with thin links, and
23.2 s with a third stopped ([model](simulated-resources.md)). Those gains include the new sync, readiness, parts and batched checks. With this mechanism but the old sync and readiness,
2 Mbit/s still took 143 s, and the last thin member at 512 took 13.8 s.

## What stands in the way

- **Greedy peers with false timestamps.** If a third of 512 members request from everybody four times a second, and their statuses look late, the last member needs 13.7 to 17.5 s instead of
  2.3, and the median 6. If they acknowledge nothing, it was 6.8 / 8.2 s, and is 5.1 / 6.0 now that such peers get only half of a window. Taking the mean delay only from answers gave
  2.5 / 4.4 s there, but cost the last member at 2 Mbit/s 3 s, so it was dropped. Ignoring acknowledgements as samples, and scaling the intervals by the low quantile, gained nothing.
- **Queues at the start.** The median queue of a thin link meets its target, but its p99 is 100 ms, from the first second. After a restart of all, the base delays are measured under load,
  and the median is 125 ms.
- **Members without near peers** need more round trips to open their windows: 3.2 / 8.5 s instead of 1.3 / 6.0 if no round trip is below 80 ms.
- **Frames.** A member of 512 sends 3,000 statuses, a third of them in the lead time. The busiest source sends three to four times the median member's bytes.
