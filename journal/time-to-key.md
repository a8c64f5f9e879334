# Time to key on separate machines

## The first full run

At b3cbe46 the first run without faults took 475.1 s, 1.099 times the floor. Its slowest member had used 22.2 CPU-seconds
and sent 41,243 frames, against medians of 4.4 and 5,178. It had the lowest ID, so the first guess was that a busy root
cannot leave the push tree. But it had also received 30,053 frames, far more than the address changes. The cause was a
redial storm after the cold start, which the gossip simulator had shown meanwhile. With c913189 and the other changes up to
ba8318f, no member used more than 6.4 CPU-seconds, and the run took 465.4 s. That gain was not measured for c913189 alone.

## What remains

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
