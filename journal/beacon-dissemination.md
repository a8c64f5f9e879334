# Beacon: collectors, tree push and timed requests

**Problem.** Only members had the rounds, and each sent and received 149 frames per round on the core that also burns. The
other 1,850 validators need every round within 1 s, for at most 1,000 wire bytes, which is four frames.

## Designs

`bench/beacondesigns/run`: 2,000 simulated nodes, three regions, 60 rounds. Each row changes one thing in the chosen design.
"Silent" has a third of all nodes connected but sending nothing. Costs are per node and round, in both directions.

| To non-members | p99, ms | Bytes | Silent p99 / maximum, ms | Silent bytes |
|---|---|---|---|---|
| Tree push; ask 4 links after 500 ms (**chosen**) | 270 | 525 | 748 / 1,249 | 1,457 |
| The same with 2 links | 270 | 525 | 1,152 / 4,164 | 1,076 |
| Push on all links | 180 | 7,180 | 600 / 722 | 5,975 |
| Push on a random quarter of the links | 500 | 1,847 | 664 / 1,250 | 1,726 |
| No push; ask 2 links at the due time | 367 | 1,428 | 736 / 1,744 | 1,831 |

One frame per node, counted at both ends, is 476 bytes, so the tree is within 11% of the minimum. Announcements would cost
almost as much as the 96-byte round, and the schedule already tells a node what it lacks. I began with two links; four cost
nothing in a healthy network and keep the target with a silent third.

| Among members | Frames | CPU, ms | p50 / maximum, ms | Silent p50 / maximum, ms |
|---|---|---|---|---|
| All to all, as before | 299 | 22.6 | 55 / 98 | 62 / 101 |
| Three collectors, nine in reserve (**chosen**) | 13 | 3.1 | 61 / 220 | 105 / 602 |
| One collector | 5 | 2.7 | 102 / 220 | 218 / 644 |

This is a real trade-off: only all-to-all keeps the members' 340 ms with 49 malicious members. Crashed members cost nothing,
because collectors are chosen among connected ones, and frames are what slows a burning member. Old members need no special
path: they send their partial signature to everyone, and accept a group signature that they did not request.

Two devnets of 150 members, side by side on 8 cores, used 17.9, 18.5 and 19.4 ms of CPU per member and round at commit
847ca2c, and 7.0, 7.7 and 7.9 ms with collectors. Those figures include the commit, idle work and the other changes between
the two binaries.

## Recovery from a halt

My first backfill took the oldest missing rounds, as before. After a six-hour halt all 150 members then produced the same
eight rounds at once, for about 500 frames and 27 ms per member and round in the first 1.6 simulated seconds; I stopped the
run. Beginning each window at a random missing round divides the work, and the tree spreads the results: 39 frames and 4.8 ms
per round in the same 200-node network, and all 720 rounds in 9 s. Small scenarios had passed either way.

## Why the old beacon gave wrong answers

| Fault | Cause | Why the tests missed it |
|---|---|---|
| No rounds after a failed ceremony | An epoch ended at the next announcement's start | That was the specification |
| A served round became 404 | A read checked the schedule before the archive | No test moved an epoch's end into the past |
| A changed period renumbered rounds | The period came from the current network file | No test restarted with another file |
| Rounds of a halt were never produced | Requests needed the mesh | The test network never closed a connection |
| 35,000 frames from a member without the next announcement | Each round had its own backoff, of at most 16 s | No test counted frames while rounds failed |

Such a member now sends 2,447 requests in the first 400 s and 564 in the next.

## What the simulator found

- A member without peers at its last timer had no median clock, and slept until 500 ms after the due time.
- A clock that stepped back during a verification let the node serve a round early (seed 667 at the time).
- When most clocks were two hours ahead, a future round was produced. After they returned it would have stayed the "latest"
  for two hours (noticed through seed 1095). The latest round is now the newest one that is due.
- A node whose clock stepped past a round that had arrived early never verified it, and did not ask its senders again (4 of
  2,000 seeds, none in the default range).

Five failures were errors of the checker. It expected a resumed epoch's round about 1 s after the cancellation (three seeds), a
fetch of a round that was not due, and no short-lived connection for an epoch that still lacked rounds.

Of 18 seeded bugs (`go run ./test/seededbugs -run ^beacon/`), the simulator detects 13. The service's tests detect the other
five: signing in standby, forgetting an unsynced round, free extra signatures, no quota, and no request on a new connection.

## First run on real processes

With 150 processes and 11 members on three busy cores, non-members served a round after 121 ms (p50) and 238 ms (p99), for 607 wire
bytes. `docs/performance/network.md` had the commands and figures of a run at full size at 7b5b1aa.
