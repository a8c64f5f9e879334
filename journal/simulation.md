# Simulation: check rules and possible decisions, not only keys

## Problem

A split key needs a rare schedule and a malicious member that acts at the right moment. A simulator that only compares
final keys would pass with most protocol bugs. The checks therefore read a global ledger of what each member signed,
synced and sent, and assume that Byzantine members have signed everything. A malicious member runs the production state
machine behind a rewriting proxy, which keeps a strategy to about ten lines and lets strategies combine.

## Faults found in the product

| Fault | Evidence | Fix |
|---|---|---|
| A restarted member of a retired epoch never synced, so it never caught up and never revealed. A cheated member stayed without a share. | `G6 late share`, 2 of 1,000 seeds | It syncs while it owes a reveal. |
| After a flood, catch-up did not finish on links with round trips above the fetch timeout: every peer advertised messages of blocked members that the restarted member never admits. | `G3 liveness`, 1 of 2,000 seeds at size 31; 3 of 120,000 small seeds show the same pattern | The first sync with a peer skips messages that were already declined. `TestCatchUpAfterFloodOnSlowLinks` fails without it. |
| Two peers that withhold fetch replies were asked for a message in turns until the deadline. | `G3 liveness`, 1 of 120,000 seeds | Peers are asked in order of their total fetch time. |
| A `timed_out` member of a retired epoch never synced. | `G6 late share`, 1 of 60 seeds | It syncs on connect and every 30 s. |
| One proposal admitted `n` dealings of a blocked member. | `bounded state`, 14 of 1,000 seeds | A value admits one item per author. |
| Members at half speed delayed the others by 10.6 s, with a 10 s window: the round change past their turns came after it. | duration test, 13 members | Readiness comes at nine tenths of the window: 9.6 s. |
| An equivocating proposer cost two timeouts. | 50.3 s against 33.0 s without faults, 13 members | Two proposals end the round: 37.4 s. |
| Two scans over all members ran on every event. | 40% of a CPU profile at 150 | They run after a change. Three runs each on a shared machine: 33.9, 43.8, 45.6 CPU-s before; 30.3, 34.2, 36.3 after. |

No run showed a safety violation.

## Seeded bugs

Each was applied alone to a copy, and run against `TestRandomScenariosSize4To13`. The default range is seeds 0 to 59.

| Bug | Check that caught it | First seed |
|---|---|---|
| Agreement quorum one lower | G1 quorum | 0 |
| Send before sync | G5 sync | 0 |
| No lock | G1 lock | 16 |
| Unlock on an older quorum | G1 lock | 1738 |
| Fresh randomness after a restart | G5 conflict | 4 |
| Unchecked complaint | G6 proof | 21 |
| Report accepted without a proof | G6 proof | 21 |
| Confirm after abort | G5 conflict | 7 |
| Confirm after the deadline | G4 deadline | 1 |
| Abort after confirm | G5 conflict | 30 |
| No catch-up | G5 catch-up | 3 |
| Catch-up with `f` peers | G5 catch-up | 4 |
| Catch-up ends before the fetches | G5 history | 523 |
| Certificate reported before its sync | G2 durability | 0 |
| No reveals | G6 late share | 29 |
| Unchecked reveal | G3 liveness | 65 |
| Reveal without a proof | secrecy | 3 |
| No muting | bounded state | 18 |
| Votes of blocked members never admitted | G3 liveness | 55 |
| No signature check | authenticity | 3 |
| Signing in standby | G5 standby | 7 |
| No joining of `f+1` round changes | **none in 3,000 seeds**; `rounds.pml` catches the same mutation | |

Timeouts probably replace the missing join, so that it costs only time. The first pass also missed the early catch-up,
caught the lower quorum only at seed 820, and caught the confirmation after an abort only at seed 175. That led to the
`G1 quorum` check, a `G5 history` check that inspects the transcript instead of waiting for a conflict, and a clock step
after an abort. Those three rows are from commit 0680359, the others from 5d3c837.

## Wrong guesses

- **"With at most `f` malicious members the certificates exclude each other."** `outcome.pml` refuted it at once:
  `q + f + 1 = n + 1`, so one double signer and `f` cut-off honest members give both. The simulator had the same wrong
  check. It now requires the double signer to be Byzantine, and success to reach everyone.
- **Random faults reach lock changes.** They did in 5 of 4,000 runs. Dropping whole frames of fixed rounds did not help (5
  of 2,000), because it also blocked the repair of dealings. Dropping single votes until the first precommit gave 147 of 2,000.
- **The `timed_out` failure above is a gap of the simulator,** because gossip would bring the certificate. A runtime test
  failed for the same reason, so the product was fixed and the simulator's substitute removed.
- **Breadth-first search in spin.** It stores the states inside atomic sequences, and ran out of 8 GB at 80 million.
  Depth-first search needed 16.4 million; sorting the members and checking inside the transition, 702,350.

## Cost

Committees are shared across seeds, so checks of honest dealings are cached; signature checks are cached per run. A small
seed costs about 80 ms. `Deal` is 30% of that; caching it would need another test hook in the product, and was not done.

## Open

- 49 silent malicious proposers in a row in both stages, with 3 s commits on every member, miss the deadline. A round then
  costs a timeout of 11 to 13 s plus a commit, and 98 rounds leave 14 s each. The scenario gives each stage its own 49
  malicious members, which is more than G3 assumes. Allowing two commits per timeout instead of three might fit; it was not tried.
- An inventory lists every vote of every failed round. 98 equivocating rounds make that about 10,000 hashes (320 kB) per
  sync. Those scenarios with 1 s and 3 s commits were stopped unfinished, in inventory code. Listing only the votes of
  the current round and of quorums would bound it.

## Long runs

All at commit 0680359, before the two `G3 liveness` fixes above, on a heavily shared machine.

| Size | Seeds | Result |
|---|---|---|
| 4 to 13 | 0 to 119,999 | 4 failed (29515, 57179, 59166, 105276). Every path was reached in at least 660 runs, except `both_certificates` (496). |
| 31 | 0 to 1,999 | 1 failed (1874). |
| 150 | 68 of 0 to 99 | All passed. Seeds 0 to 17, 34, 35, 40, 41, 76 and 77 were in batches that were stopped unfinished, so they have no result; 92 to 99 were not started. |

With both fixes the five failed seeds pass, and so do seeds 120,000 to 121,999 (7 more runs with both certificates). A
changed schedule alone can make a seed pass, so the fetch fix was also enabled at 200 s in the old schedule of seed 29515:
the blocked member succeeded at 203 s.

## Repeat at ca31bef

Two latencies per timeout instead of three brought the silent proposers with 3 s commits from a missed deadline to
1,656.8 s, and with 1 s commits from 773.6 s to 726.2 s. That closes the first open item. With 10 ms commits the same case
rose from 482.6 s to 505.9 s, because timeouts now also allow for the quorum's round trip.

Seeds 0 to 129,999 at sizes 4 to 13 and 0 to 99 at size 150 all passed, with every path reached at least 500 times.
At e7fa3fc, whose state machines are the same, so did seeds 0 to 2,015 at size 31 and 6,400 seeds of the gossip simulator.

## No race detector

| Finding | Change |
|---|---|
| Under the race detector `gossipsim` had not finished after five minutes. | A simulation has one goroutine, so CI runs the simulators only without the detector. |
