# Links and CPU time in the ceremony's simulator

## Problem

The simulator had unlimited bandwidth, and only burns, commits and budgets took time. So it showed none of the release's worst failures: 50 MB of repair on thin links, no key on one
core, and no key after a power loss of 1,000 members. A redesign of repair needs a model that fails as the real nodes do.

## Links

| Model | 150 members at 2 Mbit/s | Verdict |
|---|---|---|
| Real nodes, fourth release | 131 to 172 s at the median, 43 to 59 MB, 439 to 637 timeouts | |
| All writes share a link equally, and a write that takes 10 s closes its connection with some probability | 8.9 s, 2.2 MB | Wrong. All dealings arrive at the same instant, so nobody looks late. |
| A drop-tail queue of 200 ms, and TCP with slow start, retransmission backoff and the 10 s timeout | 79 s, 24 MB, 27 timeouts | **Chosen** |

The wrong guess was that the rate matters. What starts the repair is the unfairness of loss: some connections finish early, and others back off for seconds.

## CPU time

A process runs one action at a time, and pays its cost to cores that it may share. It reads one frame per action, so timers run between connections' frames as they do between
goroutines. With a plain queue they would run after all waiting frames, and never fire early. The costs in `resource_cpu.go` are set so that a member of 150 needs about the
release's 1.05 CPU-seconds. They predate the faster mathematics.

## The model against real runs

Commit 70c0d88, seed 0, one run each. The real runs on one machine are the fourth release's, whose repair is unchanged.

| Scenario | Simulated: median / last key, s | MB sent, CPU-s | Real: key, s | MB sent, CPU-s |
|---|---|---|---|---|
| 150, a core each | 0.6 / 0.6 | 1.7, 0.9 | | 2.0, 1.05 |
| 150, 5 Mbit/s | 4.1 / 4.5 | 2.1 | 10.9, of which 9 were its CPUs' floor | 2.5 |
| 150, 2 Mbit/s | 79 / 87 | 24 | 131 to 172 | 43 to 59 |
| 150 on four cores | 33 / 33 | 3.2, 1.0 | 49 to 56 | 12 to 13, 1.4 to 1.5 |
| 150 on one core | 159 / 160 | 4.1, 1.1 | None in 420 | 43 to 45, 2.8 |
| 512, a quarter thin | 8.0 / 8.2 | 52 received at 90% | 8.9 to 9.2 / 24 to 29 | 56 to 58 MiB received by the last tenth |
| The same, 170 stop | 22.7 / 23.2; round 3 | | 18.7 / 18.8; round 2 | |

**It shows** the collapse on thin uplinks, the threefold download of thin members, and the failed rounds with a third stopped.
**It does not show** the collapse on one core, nor the tail at 512. Its mesh forms in a fixed time whatever the CPUs do, a busy process never delays an acknowledgement, and each member has its
own thin link, where eight real ones shared one. Those are the likely causes, and are not tested.

## 1,000 members

A run needs a million checks and 64 GB of bodies, so all members deal one dealing and share its body. Three ways of sharing it failed for memory first: only stored values; a periodic pass, which left
48 GB of copies; and frames in transit in both encoded and decoded form. A run still takes half an hour and 42 GB, so CI runs the scenario at 31 members.

A power loss at a fixed 2 s showed nothing on the release's rules: the simulated members had stored all dealings by then, and caught up within 3 s. The collapse needs a long catch-up, so the
power now fails when half of the dealings are read, and a member gets 60% of its core, as on the tunnelled machines.

| Power loss of 1,000, seed 0, one run each | The release's rules (dae2dd2 with this model) | The new rules (b0a0f25) |
|---|---|---|
| Members still catching up after 12 s and 15 s | 1,000 and 609 | 471 and 3 |
| Frames sent per member after 20 s | 32,708 | 9,465 |
| Longest wait of a frame | 15.8 s | 1.7 s |
| Key | 25.2 s at the median, and 26.5 s for the last | 21.4 s at the median, and 21.8 s for the last |

**The simulation shows the clock queries exhausting the budgets, but not the collapse.** Frames waited one second longer in every second, until the catch-ups ended and the queries with them.
A simulated catch-up takes about 10 s, and a [real one](time-after-the-deletions.md) several times as long, so real members may reach the rounds of queries that go to all peers.

### On a third of a core

The next attempt gave each member a third of a core, and also charged it for signing and checking clock readings, which the model had omitted. The nodes start again 5 to 7 s after
`ceremony_start`. Protocol version 2, seed 0, one run each.

| | The release's rules: `bench/releaserules/simulation.patch` | The new rules and repair (da8bfb68) |
|---|---|---|
| Members still catching up after 11 s and 24 s | 1,000 and 1,000 | 0 and 0 |
| Frames sent per member after 24 s | 37,464 | 12,063 |
| Unread bytes per member after 14, 19 and 24 s | 10, 16 and 19 MB | 1.2 MB, 0 and 0 |
| Longest wait of a frame after 14, 19 and 24 s | 6.9, 11.8 and 16.4 s | 3.1 s, from before the power loss |
| Connections closed per member | 2, from 23 s on | 0 |
| Key | 49.6 s at the median, and 54.2 s for the last | 32.0 s at the median, and 32.3 s for the last |

```sh
go test -tags e2e ./test/sim/ceremonysim -v -timeout 0 -run 'MeasureLoad/power_loss_slow' -sim.version 2 -sim.load-size 1000    # with the patch: power_loss, and no version
```

The first attempt on the release's rules was stopped at 24 s, after 73 minutes and 68 GiB, and looked like the real collapse: nobody had caught up, each frame waited longer than the one before,
and connections began to time out. With the unread frames kept encoded, the same run fits into 44 GiB and ends after 89 minutes. **It recovers.** Members caught up from about 27 s on, which ended their queries. The longest
wait of a frame was 41 s, the median member sent 262 MB, four times the dealings' size, and closed 7 connections, and round 0 still decided.

**So the simulation shows the exhausted budgets and their cost, but not the collapse.** A member queries more peers each time, for as long as it lacks a link. The simulated mesh is complete 8 s after a restart, whatever the
CPUs do. The release's real mesh needed 29 to 67 s after a region's power loss, and never completed in the collapse. The patch's `-sim.restart-mesh 40s` models that. At 600 members it changed nothing: three quarters had caught up
after 10 s, and I stopped it. At 1,000 it is not tried, because two more rounds of queries would take four times the frames, and so about six hours and more memory than one machine has.
The evidence for the collapse and its fix remains the [runs on separate machines](time-after-the-deletions.md).
