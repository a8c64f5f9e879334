# The epochs as a state machine

## Problem

`epochs.Manager` held the plan's state behind 5 mutexes, 10 atomics and 5 loops, with 95 methods and 15 callbacks. Twenty reports on retention and the revocable plan
were in it, and it was the only service that no simulator ran. Its tests could stall a disk, but not crash between two chosen commits, and no failure could be replayed.

## Design

`internal/protocol/lifecycle` takes every decision, and `internal/service/epochs` carries out its `Output`. Each event updates one fact and calls `advance`, which
compares every epoch's state with its role. So no event needs to know what it enables. An epoch has five parts: its storage (idle, preparing, committing),
its runner (absent, loading, loaded, running, unloading), its share, its serving position and its dialing.

The hard part is that only the plan is in memory, while a cancellation or a step of the clock can give any stored epoch a role.

| Question | Options | Choice |
|---|---|---|
| How does the machine read the disk? | Keep every record in memory; call a reader; return tasks | Tasks. The first makes memory and the start grow with the chain's age. With the second, one page fault on a stalled disk stops every decision. |
| How is a scan of the index kept consistent with concurrent commits? | Generation numbers and retries, as before; let it only nominate epochs | It only nominates. The machine decides in memory, and a subset of the epochs can only lengthen retention, so a stale scan is harmless. |
| What identifies a request? | An ID per call; the epoch and the change | The latter. A chain node repeats its calls, so IDs would pile up on a stalled disk. |
| Which goroutine runs an event? | One loop; the caller's, under a mutex | The caller's. `SetStandby` must be in effect when it returns, and waiting for a loop that calls other services could deadlock. Commands and notifications have one queue each, so that a dealing delays no mesh. |
| How do the peers' clocks and overdue rounds enter? | Callbacks; readings once per second | Readings. The beacon calls the epochs under its own mutex, so the machine must not call the beacon. |

Three behaviours changed. A cancellation completes after its caller has timed out. Transcripts that are still unloading count against the four that are served, so a stalled disk
no longer lifts that bound. Any failed read of a task stops the node, as the planner's did.

## Cost

The machine is larger than the loops were, because a blocking call became a task, a state and a completion. The service had 2,874 product lines at 32be1b4, and 2,437 without the
[witnesses](period-witnesses.md). With the machine it has about 1,600, and `lifecycle` about 1,750. What is left for goroutines is one mutex around the machine, and three small queues.

The commit before the machine against the one that adds it, alternately, on three cores of a shared Xeon. The first four rows are one node with 34 epochs of 4 members and a retention of 28.

| Measure | Before | After |
|---|---|---|
| CPU time to route one frame | 108, 108, 102 ns | 197, 195, 198 ns |
| CPU time per idle second | 124, 134, 155 µs | 189, 207, 237 µs |
| Opening the store and the epochs | 15.0, 14.5, 18.7 ms | 16.1, 15.5, 16.3 ms |
| Replaying 30 announcements and certificates | 102, 96, 104 ms | 106, 121, 129 ms |
| Second key of `tuvara devnet --validators 20 --committee 16 --burn 20ms --beacon-period chain` | 9.2, 9.4, 9.5 s | 9.0, 9.6, 9.3 s |

It is a little slower everywhere, and not measurably so in a handover. One event takes 33 µs (`BenchmarkEvent`). Most of that recomputes the plan, which is simpler than knowing when that is needed.
A frame for a running ceremony skips it.

## What the simulator found

The service's own tests passed at the first attempt, also under the race detector. The simulator then found two bugs in the machine. Both have a unit test now, because seeds drift.

| Bug | Frequency |
|---|---|
| A node that lost its peers while it pruned evicted the nominated epochs, and did not scan again when the peers returned. | 1 of 400 seeds |
| On a clock that is behind, the scan skips pruned epochs that have yet to start. Nothing repeated it when one started, so an older epoch stayed active. | 1 of 2,500 seeds |

Its other failures were faults of the models: a short stall that shortened a longer one, an epoch with the number 0, and one ceremony whose commits starved the others'.

The seeded bugs showed three gaps in the first scenarios. No member ever connected to a node with a deferred share, so a needless burn could not happen. Burns were too fast for an epoch to end
first. Scans were too fast for a commit to overtake them; even with slow ones, that bug shows in so few seeds that it has a unit test. The simulator detects the other 23 bugs that were seeded for it.

## Not done

retention-7 remains. It needs requests for rounds to cross nodes that have pruned the epoch, which is a change of the beacon's protocol.
