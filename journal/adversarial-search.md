# An adversarial search for the ceremony

## Problem

132,000 random seeds passed at 1fc052b, although 49 malicious members could stop the key of a committee of 150 with 2% of the honest links
missing. The scenarios could not see it. Their attackers followed fixed scripts, none of which answered liveness checks late. And the only
liveness check was a key within 30 minutes, which a committee of 13 meets even when an attack multiplies its time by 20.

## Design

The search measures time instead of waiting for a failure, and has no script for the attack. A plan has about 140 parameters: for each kind of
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

So the search found the mechanism, and a key after 24 minutes instead of 24 seconds. It did not reach the 30 minutes of the attack that was
written for it. The result at 61 shows that a plan's effect depends on which links are missing, so one seed at full size proves little.

## What failed

- The first version stopped at its first violation. On the release that was always the omitted dealer, which hid everything else.
- The fitness was the delay alone. With one worker the burns hide the whole first agreement, so every plan scored 1 s and the search
  had no gradient. Failed rounds now count too.
- The wait within the windows was first the median member's. The search then "found" 20 s in version 2, by answering the liveness checks of
  a minority only: those members waited for the whole dealing window, and the median did not.
- Computing each member's dealing was 56% of a trial. The simulator now passes a cached one.
- Two checks raised false alarms after other changes: idle workers, when the corrected clock is past the deadline, and the abort rule, when
  only the worker pool had read the clock during a step of 300 ms.
