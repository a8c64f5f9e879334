# An adversarial search for the ceremony

## Problem

132,000 random seeds passed at 1fc052b, although 49 malicious members could stop the key of a committee of 150 with 2% of the honest links
missing. The scenarios could not see it. Their attackers followed fixed scripts, none of which answered liveness checks late. And the only
liveness check was a key within 30 minutes, which a committee of 13 meets even when an attack multiplies its time by 20.

## Design

The search measures time instead of waiting for a failure, and has no script for the attack. A plan has over 150 parameters: for each kind of
message or frame, who delays, drops or equivocates it towards whom, from which step on, and how the delay grows; the faulty members'
positions; missing links, clocks and slow disks. The kinds of frame come from the protobuf descriptor, so the relay request of version 2 was
covered without a change. A genetic algorithm keeps eight plans for the delay and eight for omitted items.

Plans do not depend on the committee size, so the search runs at 13 to 31 members, where a trial takes 0.1 to 2 CPU-seconds, and its results
are replayed at 150. Two things had to scale for that: missing links are counted per member, because 2% of 36 pairs is usually none, and
workers shrink with the committee, so that the burns hide as much of the first agreement.

## On the release

The simulator of 1e0af4c, with the search continuing after a violation, ran against the ceremony of 1fc052b: 19 members, 16 workers, seed 0,
2,000 trials, 9 minutes on four shared cores. Only `wrong_clock` was fixed at 0, because that known fault ends every such run without a key.

| Trials | Worst result |
|---|---|
| 48 | A dealer is absent although 13 of 13 honest members held its dealing when they prevoted |
| 304 | 27 s of delay |
| 864 | 145 s |
| 1,520 | **640 s** |

The minimized plan has `missing_links=2`, `fetch_reply.delay=never`, `liveness_reply.delay=2.5s` with `growth=1.3`, the first proposers of the
second agreement, and votes that are late or conflicting. That is the inflation of the measured latency.

| The same plan and seed | Delay |
|---|---|
| Without the late liveness replies | 134 s |
| With a complete mesh | 7 s |
| At 61 members | 49 s |
| At 150 members | **1,428 s**, round 199 |
| At 150 members, without the late liveness replies | 112 s |

So the search found the mechanism, and a key after 24 minutes instead of 24 seconds. It did not reach the 30 minutes of the attack that was
written for it, which as a plan (`late_liveness_replies`) does leave 1fc052b without a key. The result at 61 shows that a plan's effect depends on which links are missing, so one seed at full size proves little.

## On the new agreement

| Finding | Before | After its fix |
|---|---|---|
| `f` honest members commit in 200 ms and the faulty ones withhold votes. The others left each lottery round before the slow votes arrived. | every lottery round failed | 7.5 s for the worst kept plan with slow commits |
| One member without a link to a scheduled proposer asked for the next round, and `f` inflated requests made all follow. Only malicious proposers kept their turns. | 73 s and round 23, version 1 at 19 members | 7.2 s |
| Conflicting dealings just before the window ends | 11.6 s at 150, of which 7.7 s are burns | not fixed: G12 allows those burns |
| `f` false clocks and one wrong honest clock stop a member that has links to only `f+1` honest members | no key | not fixed: plans now keep one more link when a clock is wrong |

Version 1 cannot meet the whole inclusion rule. Its values list reports, so a complaint whose author never reports stays out of the decision,
however many members hold it (random seeds 58, 127, 144 and 268). The check there counts only complaints that a correct member has reported.

The search is weak where three things must coincide within 100 ms. The attack that feeds a new complaint to half of the members before
each lottery was written as a directed test, and its worst seed (16 s) exceeds what the search found.

## Without the attacker's luck

With selected lottery winners, the search only measured [luck](lottery.md#times-that-peers-cannot-influence). Later runs fixed `leading/1` and `leading/2` at
0 or 2, and also selected for lotteries that fail despite an honest winner. All ran at 19 members, and none found a violation.

| Version, workers | Trials | Lost lotteries | Slow disks and links | Worst delay | Finding |
|---|---|---|---|---|---|
| 2, 16 | 1,600 | none at first | allowed | 32.9 s | Dealers with two dealings always failed round 1; fixed |
| 2, 16 | 1,600 | none at first | no | 15.3 s | A measuring error: the wait of a member with a wrong clock was not counted. It is 6.6 s. |
| 2, 1 | 960 | 4 | allowed | 20.0 s | A member 200 ms further away prevotes too early until round 5; left, since it is outside G12's delays |
| 2, 16 | 1,280 | 4 | no | 12.6 s | No honest lottery failed |
| 1, 16 | 960 | | allowed | 30.2 s | |
| 2, 16, at 9310985 | 1,600 | 4 | allowed | 31.3 s | Rounds of 4 s. Another plan with slow disks and a slow link fails four honest lotteries. |
| 1, 1, at 9310985 | 960 | | allowed | 17.6 s | |

The search missed both attacks of the [review](lottery.md), which need a message at one member within a hop.

The delay counts the burns of dealings that arrive at the end of the window, although the workers were idle for as long before. Without them, the
99th seed of the late dealings at 150 would be 6.1 s instead of 13.8. The definition was kept. Split rounds miss the target by either: five lost
lotteries, two leaderless rounds and two deciding ones take about 10 s.

## The tail on real processes

`bench/tail` first ran version 2 with 13 members: p99 5.0 s in 135 ceremonies. A silent dealer cost 3.6 s. In both slower cases a killed or cut-off
member returned as the others became ready, and its dealing split round 0, which added 1.4 s. Both waits were then shortened by a hop.

With 31 members and 21 networks on 32 cores, p99 was 3.6, 4.6 and 4.9 s. The three slowest ceremonies (5.4 to 6.2 s) had several members restart on
other addresses and return within 1.6 s. The healthy members were ready after 1.5 to 2.4 s, round 0 split, and round 1 decided 3.0 to 4.5 s later,
instead of about 1.2 s. For this kind of fault version 2 is worse than 1fc052b, whose proposer needs no equal values (at most 3.6 s).

The guess was that late timers inflate the hop time, since 91 such ceremonies on a third of the load took at most 2.6 s.
[Traces](tail.md) later showed other causes.

## What failed

- The first version stopped at its first violation. On the release that was always the omitted dealer, which hid everything else.
- The fitness was the delay alone. With one worker the burns hide the whole first agreement, so every plan scored 1 s and the search
  had no gradient. Failed rounds now count too.
- The wait within the windows was first the median member's. The search then "found" 20 s in version 2, by answering the liveness checks of
  a minority only: those members waited for the whole dealing window, and the median did not.
- Computing each member's dealing was 56% of a trial. The simulator now passes a cached one.
- Two checks raised false alarms after other changes: idle workers, when the corrected clock is past the deadline, and the abort rule, when
  only the worker pool had read the clock during a step of 300 ms.

## Version 3 at its freeze

`TestWorstPlansStayWithinLimits` failed for version 3 only because it had no limit, and allowed `(n-1)/3` burns where weights permit `k`. Its ten plans were written against versions 1 and 2.
With the burn of 512 seats they cost version 3 at most 4.7 s, so they proved little. Four new searches ran at 19 members, with a burn of 8.5 s and two lost lotteries in each stage.

| Dealers | Machines | Trials | Worst delay | Cause |
|---|---|---|---|---|
| All | Normal | 960 | **16.75 s** | One wasted burn, and four failed views of stage 2 |
| Threshold | Normal | 960 | 14.75 s | Split views in both stages |
| Threshold | Normal | 960 | 14.35 s | One wasted burn, and split views. It also found [threshold-1](bugs/threshold-1-unasked-substitutes-are-absent.md). |
| Both | Also slow disks, a slow link and a wrong clock | 800 | **29.5 s** | The first row, with 200 ms commits on all honest members but one, which is outside G12's assumptions |

No trial violated G12's bound or a safety check. Neither did 5,000 random seeds at 4 to 13 members, or 300 at 31. The crash sweep's worst excess was 0.45 s.

| Plan, repeated at size | Delay for each seed, s | Wasted burns |
|---|---|---|
| The first row; 512 members with four workers | 14.5, 12.05 | 3, 2 |
| An earlier form of it | 11.9 | 2 |
| The first row; Solana's 216 members with threshold dealers | 11.1, 11.05, 2.7 | 1, 1, 0 |
| The second; the same | 6.95, 6.95, 7.0 | 0 |
| The third; the same | 6.5, 10.0, 5.25 | 1 |
| The fourth; the same | 10.85 | 1 |

So the runs at size meet the 15 s, but **the target does not hold in general**. Each wasted burn adds 2.1 s with four workers, the rules allow four, and a run with all four would take about 16.6 s.
With threshold dealers the delay also hides a cost: light dealers replace the heavy ones that signed twice, so the floor rose from 161.5 s to as much as 272 s.

I considered two remedies, and built neither.

- **Cancel a burn when its dealer's second dealing appears.** It would help against this plan, whose two dealings meet within a second. But the dealer chooses when the second appears, and can wait until the burn is almost done.
- **Let a value waste no burn.** Honest members may have burned different dealings of one dealer, so every value wastes one for somebody, and views would fail until the limit rises. It also changes a voting rule.
