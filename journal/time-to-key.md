# Time to key on separate machines

## The first full run

At b3cbe46 the first run without faults took 475.1 s, 1.099 times the floor. Its slowest member had used 22.2 CPU-seconds
and sent 41,243 frames, against medians of 4.4 and 5,178. It had the lowest ID, so the first guess was that a busy root
cannot leave the push tree. But it had also received 30,053 frames, far more than the address changes. The cause was a
redial storm after the cold start, which the gossip simulator had shown meanwhile. With c913189 and the other changes up to
ba8318f, no member used more than 6.4 CPU-seconds, and the run took 465.4 s. That gain was not measured for c913189 alone.

## What remained in the first release

The same few machines were the slowest in the bare burn and in every ceremony: 422 and 432 s bare, 453 to 465 s in a
ceremony, with ordinary CPU time and frame counts. Their hosts probably take the core away at each wakeup or fsync; that
was not confirmed. About three quarters of a member's commits store address records. Committing those less often during a
burn might help, and was not tried, because a record must be durable within 2 s.

Not waiting for the reports of members that miss a 1 s liveness check would save up to 9 s when members pause. It was
rejected: failure detection would then influence who is disqualified.

The run without faults was closest to its target, so it was repeated twice at the end: 470.9 and 487.9 s, the second a miss.
The median verification had risen from 417 to 426 and 428 s, while the node's median CPU time rose only from 4.2 to 4.8 s. The
beacon was running by then, and the members made about 13,000 dials per run, probably to lost machines of earlier committees.
Whether the hosts had slowed was not tested: the floor should have been measured again.

## Runs that did not go as planned

- The provider took back eight machines during the series. In the first run with 49 paused proposers, one of the other 101
  was lost. The remaining 100 waited in the second agreement for five minutes, as they must, and succeeded within about 10 s
  of the resumption: 769.4 s, no violation. With 50 faulty members this is outside G3, so the scenario was run again.
- Two members were already lost when the cut-off run began, one of them among the first 48 proposers. Only those 48 were
  failed, for 49 in total. Its slowest members had been down for an earlier announcement and never received it. They sent
  about 35,000 frames each, probably requests for the beacon rounds of an epoch that had ended for the others. That cost
  about 3 CPU-seconds and was left alone.
- From the cut-off run on, several hundred other machines of other tests shared the hosts and the tunnels. The floor was not
  measured again.
- A cold start with 200 validators on each 4-core machine, seeds included, took 71 and 75 s. API replies took up to 17 s, so
  those machines were saturated. With 7 validators per core and the seeds on their own machines it took 16 s; commit 0418ea9,
  which keeps a seed from evicting a joiner before its record arrives, is also between those runs.

## Second release: the floor from the same ceremony

The first release took 460 to 488 s against a floor of 432 s that was measured once. Each member's floor now includes the steal time of that
ceremony, and three machines without a node burn as controls.

The first run (a37953f, 6 offline, 330 validators) had an excess of 33 s at the median and 48 s at worst. The controls had 12 s per 300 s of burn. A
90 s profile of one member showed why: the management agent used 1.7 s, the tunnel 0.9, a kernel memory monitor 0.6, the agent's socket worker 0.3,
and the node 0.5. So the target of 10 s cannot be met on these machines. Three items belonged to the node:

| Finding | Change | Its own gain |
|---|---|---|
| Members finished verifying at a rate of three a second, so a connected one was always about to report, and the whole window passed: 9 s for everyone. | A short wait after the `q`-th report ([readiness.md](readiness.md)) | Median wait for reports 12.3 to 2.4 s |
| Eight members stayed inner nodes of the push tree, sent 10,000 to 15,000 frames, and were the slowest. | Every busy node becomes a leaf ([gossip-during-burn.md](gossip-during-burn.md)) | Worst member 14,566 to 2,275 frames, and 755 to 177 commits |
| Go's monitor thread polled after every socket call and timer. | Raw socket calls ([frame-cost.md](frame-cost.md)); 1 ms of timer slack | With the row above, node CPU time 4.4 to 1.9 s; not separated on these machines |

The second run had 2,000 validators, so these are not controlled comparisons; the linked entries have those. Its worst excess was 26 s.

At a sixteenth of the burn, with 49 offline, members waited for the missing dealers until their last burn had started, and then ran the first agreement
with idle cores. Becoming ready halfway (4e77fa2) lowered the worst excess from 4.1 to 2.7 s. With nobody or 6 offline it was 4.1 and 4.4 s before that
commit; with one offline it was 4.6 s after it, on a machine with 6 s of steal time, and 3.3 s at the median.

On one machine with a 20 ms burn, the burn's new pauses for other cgroups first made 150 members slower: 23.0 to 26.3 s against the release's 19.8 to
21.1, because the burns paused for each other. Ending the pauses under lasting contention gave 19.3 to 19.8 s, against 18.9 to 19.9 s with no pauses at all.

At 1,000 members the observer's history had 446 MB after compression. Its check took minutes, and found no violation.

## Version 2 on four-core machines

The bare burn now runs on the members' own machines. It takes 1.8 s more than its floor at the median, and 2.6 s at worst. Medians of the
three alternating runs without faults, in seconds after the start:

| | Bare burn | 1fc052b | 2041863 |
|---|---|---|---|
| The median member's last burn ends | 96.0 | 97.5 | 96.2 |
| Its key | | 98.5 | 97.2 |

The 1.3 s are what [the last burns](last-burns.md) predict, 1.25 s. The faster [start of a child](pacing.md) does not show here; in `bench/pacing`
the wall time of six burns fell from 1.03 to 1.003 times their CPU time. From the `q`-th last burn to the key both versions take 0.8 s.

With 49 members stopped the quorum needs the slowest machine. From its last burn to the slowest key, 1fc052b took 1.3, 2.3 and 0.6 s, and version 2
took 1.2, 0.2 and 0.2 s. A slow machine hides the wait for the stopped members, so equal machines would show about 1.2 s each time.

Without faults the slowest member was always a machine with 2 to 4 s of steal time per core. It lost up to 4.4 s beyond that, where the one bare burn
lost at most 2.6 s. One run of the control is too few to tell whether the node causes that.

The earlier full-burn runs on one-core machines, with 2,000 validators, address changes and a partition, were not repeated. Their figures are in
`docs/performance/time-to-key.md` at 1fc052b.

## Burn 0 after the changes to readiness

The twelve runs of 256 members were repeated at 9310985, but I released the machines before their results were copied. Only 1fc052b's last run with 85 stopped
remains, at 6.1 s, and the times of the six runs of 150 without faults. So the figures at 256 predate those changes.

One further run of 9310985 had 150 members, of which 49 were stopped after 0.2 s. It took 4.1 s with 148 dealers, and both agreements ended in round 0. The
dealing phase lasted 2.6 s, which matches the wait for a silent dealer. The two absent dealers were probably among the stopped ones, but `bench/timetokey`
neither keeps nor checks their names. In the published runs of 256 every stopped member had dealt, so their 3.2 to 3.4 s do not cover this case.
