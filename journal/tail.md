# The slowest ceremonies under random faults

## Problem

With 31 processes, no burn and random faults, p99 of the time to key was 3.6, 4.6 and 4.9 s, and the target is 4. The slowest ceremonies had a
split round 0. The guesses were that timer lag inflates the hop, and that round 0 waits out its timer.

## Traces

A temporary build logged each signature, dealing, connection and liveness check with the member's hop time. It ran 72 ceremonies with restarts, moves,
pauses and their mixtures with cuts, as three networks on five busy cores.

The first guess was wrong on that machine: during the splits the hop was mostly 0.31 to 0.40 s. The second was right, but only one of these causes.

| Cause | Cost |
|---|---|
| All members compute and check dealings on the same few cores | 0.2 to 1.4 s until the `q`-th dealing |
| The first liveness check left a hop after the last dealing | 0.3 to 0.6 s |
| A silent dealer's 2 s and a hop | 2.3 s |
| A dealer reconnects to half of the members after the others have prevoted. That half waits for it, and for each further one that returns meanwhile. | up to 2.4 s, and then a split |
| After a split everybody held all dealings within about 0.2 s, but waited two hops in round 0 and two in round 1 | 1.3 to 1.9 s |
| The report of a member that is still catching up | a hop |
| A restart takes 0.14 CPU-seconds, and loaded the running ceremony at a random position among the finished ones | up to 3 s from a connection to the dealing, with ten restarts at once |

A restarted member reaches half of the others up to a second before the rest, because it is the preferred dialer of only half. That is why restarts
split round 0 more often than pauses do.

## Changes

The [lottery](lottery.md) now ends a split round 0 early; every row below includes that. The four rules of readiness:

- **Follow:** once `f+1` members have prevoted values that a member holds, it stops waiting for dealers that it has itself seen disconnected.
- **Check:** the first liveness check leaves with the `q`-th dealing. This adds `n/3` checks and replies per member.
- **Growth:** a new connection renews the wait for other members only before the `q`-th dealing.
- **Report:** the report of an absent dealer is not awaited.

`TestReturningDealersCostNoHealthyDealer`, 300 seeds of 13 members in three regions, with faults of about 1 to 5 s:

| Rules | p50, s | p90 | p99 | Seeds past round 0 |
|---|---|---|---|---|
| None | 3.65 | 5.45 | 6.45 | 44 |
| Follow alone | 3.55 | 5.05 | 6.10 | 9 |
| Check alone | 3.65 | 5.50 | 6.55 | 60 |
| Growth alone | 3.70 | 5.40 | 6.60 | 52 |
| Report alone | 3.65 | 5.45 | 6.45 | 44 |
| **All** | 3.50 | 4.95 | 6.15 | 23 |

Before the lottery's change the first row was 3.65, 5.65 and 7.00 s.

Real processes, `bench/tail -networks 3 -kinds move,mixed,pause,kill -min-duration 1.5s -max-duration 5s`, two alternating runs of 60 ceremonies:

| Rules | p50, s | p50 of pauses | Maximum | Past round 0 |
|---|---|---|---|---|
| None | 3.52, 3.32 | 4.01, 3.42 | 5.71, 7.48 | 10, 4 |
| Follow alone | 3.39, 3.00 | 3.74, 3.00 | 5.78, 6.86 | 2, 4 |
| **All** | 3.33, 2.99 | 3.33, 2.91 | 5.39, 6.42 | 2, 2 |

"Follow" is most of the gain. The other three gain nothing in the simulation, where the earlier deadlines even split more rounds, and 0.1 to 0.4 s for pauses on
real processes, which is near the noise. They stay because the real processes favour them in every column.

Two more changes were not timed alone. A restarted node loads its newest epoch first. And a dealer that had answered that it lacks the announcement kept its
10 s when it then fell silent; the earlier check would have made that common, so its silence now counts like any other.

## Rejected

- Following any `f+1` prevotes. They may include the returned dealing, which would then be in flight to this member, and its vote would cause the split.
- Following them against a dealer that has been connected all along. `f` malicious members and one honest member with a missing link could then omit a
  healthy dealer whose disk or announcement is slow.
- A shorter wait for a silent dealer. It looks exactly like a healthy one that stalls for 2 s.

## Slow disks

A ceremony needs eight commits in sequence, and nine if the announcement arrives at `ceremony_start`. A log of all commits showed a tenth: the beacon's write of
ten rounds waited for the ceremony's commit, and took the disk in the milliseconds before the next. It now waits half a commit time for another writer.

With 400 ms per commit, and 48 ceremonies of each build side by side, the median fell from 9.4 to 8.7 commit times, and the maximum from 11.7 to 11.4. In the slowest
ceremonies a commit was already running at the start, or a member that lagged needed one more for the same steps.

## Result

At 4330c9e, three runs of 336 ceremonies gave a p99 of 4.54, 3.46 and 3.48 s. The host withheld a tenth of
the CPU time during the first. Seven of the 1,008 ceremonies went past round 0. Of the eight slowest in the other two runs, at least seven had paused dealers. Restarts on other addresses took
at most 4.2, 2.8 and 3.4 s, against up to 6.2 s before.
