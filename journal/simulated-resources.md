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

## A power loss of 1,000 members

On separate machines the fourth release (32be1b4) had [no key after 343 s](time-at-full-size.md), and one after 33 s without its clock queries. 512 members survived.

### The ceremony's simulator recovers

A run needs a million checks and 64 GB of bodies, so all members deal one dealing and share its body. Three ways of sharing it failed for memory first: only stored values; a periodic pass, which left
48 GB of copies; and frames in transit in both encoded and decoded form. A run still takes half an hour and 42 GB, so CI runs the scenario at 31 members.

The power fails when half of the dealings are read; at a fixed 2 s the members had stored them all, and caught up within 3 s. Protocol version 2, seed 0, one run each, seconds from `ceremony_start`.
The release's rules ran as `bench/releaserules/simulation.patch` of commit 2c0d2847.

| Share of a core | The release's rules: median / last key | Longest wait of a frame | The new rules: median / last key | Longest wait |
|---|---|---|---|---|
| 60% | 25.2 / 26.5 | 15.8 | 21.4 / 21.8 (b0a0f25) | 1.7 |
| A third; readings cost a signature | 49.6 / 54.2 | 41 | 32.0 / 32.3 (da8bfb68) | 3.1 |

```sh
go test -tags e2e ./test/sim/ceremonysim -v -timeout 0 -run 'MeasureLoad/power_loss_slow' -sim.version 2 -sim.load-size 1000
```

The slower run on the release's rules took 89 minutes and 44 GiB. At 24 s it looked like the collapse, and then recovered. Its mesh is complete 8 s after a restart, whatever the CPUs do, so it lacks the loop below.

### The loop

1. A restarted member signs nothing until `f+1` members have synced with it or sent it a clock reading. While it lacks one link, it queries 8 peers, then 16, and so on up to all.
2. Each queried peer forwards the query to every member that the requester lacks, and returns each signed reading. With `p` peers and `k` missing links, a query causes up to `3pk` frames. A member with at most `2f` links also repeats another's query to all its peers.
3. Handshakes wait for the CPU behind those frames, so `k` stays large. Each new peer brings the next query forward to 2 s.
4. A reading counts only for the last query, and for 16 s. Once the frames wait longer, all that work is useless, and syncs wait in the same queues.
5. A query costs its requester the whole allowance at each peer, which then stops reading. TCP's window closes, the connection times out after 10 s, and a link is missing again.

### A model of only that loop

[`bench/collapse`](../bench/collapse) has dials, run queues, budgets, TCP's zero window, syncs, relays, queries and seven steps of messages, with the release's constants. A waiting frame takes 4 bytes.
The new rules are the same model without queries. Their larger reserve and faster budget table changed no figure at 1,000, so that variant is removed.

```sh
cd bench
go run ./collapse -queries=false    # 1 minute on one core
go run ./collapse -members 512      # 15 s
go run ./collapse                   # 17 minutes and 9 GiB; -duration 30s shows the stall in about 2 minutes
```

**One parameter is fitted, and it decides the result.** I fixed all parameters from the code and the published runs before the first run, with the CPU costs of the ceremony's simulator. That model **recovered**: its median key came after 45 s.
But without queries it needed 11 s and 7 CPU-seconds, half of what the real members did; the model has no beacon, gossip, startup or garbage collection. So I doubled all CPU time, checked that against the run without queries, and only then ran the other rows.

Seconds from the restart, and the median member's counts. The real restart is known to about a second. The real limits of 120 and 343 s count from `ceremony_start`, 9 s earlier.

| Run | | Real | Model, seed 0; further seeds |
|---|---|---|---|
| 1,000 without queries (**fitted**) | Median key | 23 | 22.3; 22.3 |
| | CPU-seconds | About 15 | 14 |
| | Members with a key after 56 s | 983 | 984; the last after 111 s |
| | Throttled peers, and timeouts | 0 and 0 | 0 and 0 at the median key; 6 timeouts later |
| 512 with queries | Median / last key | 13 / 39 | 14.4 / 33; 13.4 / 30; 13.9 / 93 |
| 1,000 with queries | Certificate | **None after 120 s, and after 343 s** | **None after 343 s**, nor after 520 s; none after 140 s, when I stopped it |
| | Members catching up after 110 s | 906 | 948; 934 |
| | The same after about 340 s | 202 | 481 |
| | Timeouts after 110 s and 180 s | 85 and 226 | 182 and 351 |
| | Links of 1,332 | Up to 1,323, then about 1,200 | Up to 1,221, then 1,150 to 1,200 |
| | Frames sent and read, millions | 1.25 and 0.39 | 1.43 and 0.20 after 180 s |

### Sensitivity

1,000 members with queries, seed 0, one change each.

| Change | Result | Median key without queries | At 512 with queries |
|---|---|---|---|
| CPU time not doubled | **Key after 41 s** (45 s before a change to the dialer's scan) | 11.1 | 5.5 |
| 1.5 times instead of 2 | No certificate in 343 s; 79 are catching up | 16.6 | 8.3 |
| None | No certificate in 520 s; 426 | 22.3 | 14.4 |
| 3 times | Not run | 33.8 | No certificate in 120 s |
| Disks hold a third, or 90%, of the dealings instead of two thirds | No certificate in 60 s; 1,000 or 369 | | |
| Machines start within 6 s instead of 2 | No certificate in 60 s; 975 | | |
| TCP's window is 1 MiB instead of 128 KiB | No certificate in 60 s; 989 | | |
| Budgets are 1,000 times as large | No certificate in 120 s; 958 | | |
| 750 members | No certificate in 120 s; 137 | | |

**In the model, the exhausted budgets are a symptom.** The collapse starts before the median member throttles a peer, and larger budgets change little: the queries' CPU time suffices. We had blamed the budgets, and raising them would not have helped.
No real run has tested that.

### Limits

- The agreements have one value and no timeouts, and every reading is accepted as a witness. The real run had 798 members caught up at its end, and failed view after view. The model cannot show that. Its main run has no key because fewer than a quorum catch up.
- Where a quorum does catch up, two of the model's own choices prolong the stall, so those rows are weaker evidence. A prevote waits for all dealings, where a real member stops waiting: at 1.5 times, 878 had caught up after 160 s,
  but 618 had voted. And the checks of dealings get one time slice per pass of the run queue, which takes seconds: that is what remains at 512 members and 3 times.
- The model's collapse is deeper than the real one: members read half as many frames, and more connections time out. It recedes slowly, and I did not follow it to the ceremony's deadline.
- It is a second implementation, not the release's code. It has no bandwidth limit, no thin links at 512, no disk, and none of the new repair. The new rules' real code runs in the ceremony's simulator above, and on [separate machines](time-after-the-deletions.md).
- The test runs 128 members with budgets in proportion, and cores slow enough to show the stall. It checks the mechanism, and predicts nothing.
