# Soak test: missed deadlines and disk growth

`TMPDIR=/dev/shm go test ./test/discovery -v -run StayFlat -discovery.epochs=72` runs 24 nodes with a committee of 12, a
1 ms burn and a 5 s ceremony timeout. Four of its first five runs missed that timeout on a shared, overloaded machine with
32 cores. The guess was starvation of the idle-priority burn. No limit of the test was changed.

## Causes

1. **The pacer escalated late (fixed in 411de39).** Samples of `/proc` showed idle-priority children that were runnable for
   up to 19 s without CPU time. The pacer counted no progress as a speed of 0.3%, at which the last few milliseconds of work
   seemed to finish in time. So it waited until about half the timeout, and times to key clustered at 2.5 to 3.1 s. A window
   at that speed now always escalates. With the default burn and timeout, it nearly always did before.
2. **A new child can block in the kernel (not fixed).** Once, after that fix, a normal-priority child stayed in
   uninterruptible sleep in `execve` (`elf_load`, `vma_prepare`) for 10.6 s, and its member got its share after the deadline.
   The likely cause is priority inversion: a starved child ahead of it on the mapping lock of a shared file. The lock's owner
   was not identified. This would explain two of the first four failures, in which verification stopped on at least 10 members at once.
   The node burns a slice itself after one minute, which suits a 30 minute timeout but not this test's.
3. **The nodes themselves lacked CPU time.** In the other two failures verification reached 91% and 100% before the deadline,
   and the protocol steps were slow. No pacing policy helps there.

## Gain of the fix alone

Each run was pinned to 2 cores beside 60 busy loops, with the nodes at nice -15, and stopped after 25 or 26 epochs. All six
ran at once, on different cores.

| Pacer | Median time to key | Maximum | Epochs above 2 s |
|---|---|---|---|
| Before | 2.29, 2.64, 2.64 s | 3.07, 3.12, 3.08 s | 47 of 78 |
| After | 0.83, 0.91, 2.00 s | 2.05, 10.79, 4.58 s | 14 of 76 |

The worst epochs were after the fix. The 10.79 s is cause 2. In the third run the mesh, which needs no burn, also took
0.74 s against 0.10 to 0.15 s in the others, so its cores probably had other load.

## Full runs

All ran beside up to three committees of 150.

| Code | Nice | Load average | Result | Epochs above 2 s | Slowest |
|---|---|---|---|---|---|
| 4bcace1 | 0 | 250 | **Failed in epoch 6** | | |
| 4bcace1, with `/proc` sampling | -15 | 140 to 650 | Passed | 14 | 3.27 s |
| 4bcace1 | -15 | 70 to 240 | Passed | 2 | 2.70 s |
| 4bcace1 and the fix | -15 | 70 to 240 | Passed | 0 | 1.60 s |
| 4bcace1 and the fix | 0 | 70 to 240 | Passed | 2 | 4.48 s |

The last three ran at the same time. The old code passed too, so these runs do not show that the fix prevents the failure.

| Mean per node in the last run | Second quarter | Fourth quarter |
|---|---|---|
| Connections | 25.9 | 26.0 |
| File descriptors | 42.4 | 42.3 |
| Goroutines | 50.2 | 50.5 |
| Heap goal | 4.19 MB | 4.20 MB |
| Resident memory | 22.7 MB | 22.9 MB |
| Allocated disk | 497 kB | 766 kB |

## Disk use is not flat

It grows by 7.5 kB per epoch, because pruning keeps each epoch's announcement and result. Two copies of all databases, 43
epochs apart, give:

| Records | Bytes per epoch | Bytes of pages per epoch |
|---|---|---|
| Announcement | 2,479 | 4,096 |
| Result: certificate and summary with the share | 1,252 | 3,270 |
| Pruning marker | 13 | 95 |

Transcripts stayed at 72 kB and beacon rounds at 1.5 kB. Address records did not grow. The kept records grow with the
committee; that was not measured at 150.

## The flood test's excuse for its flooder

The flood test records `FaultDuplicate` for the flooding member. A separate review of the checker found that this excuses
only that member's conflicting messages other than dealings. It is one faulty member of four, so G3 still applies to the
other three, as do G5 and the CPU, memory and disk limits.

## Ten rounds a second

The second of two runs was at commit 0fb2711a. It verified 1,000 keys, 750 shares and 720,000 rounds, counted per node.
Memory rose by 0.3 MiB in each of the last two windows of five minutes. All 25 epochs were still retained, so the run does not show where that ends.

The first run had three cores, and a disk that other jobs saturated. It verified everything too, with 31 to 38 MiB, but its latency was not flat. In five ceremonies the members waited
for the disk for 33 to 69% of the time, and their keys came 40 to 120 s after the adoption. The rounds of that time were up to 12 minutes late, probably because backfill gets only 1% of a core that is never idle.

## Beyond the retention

I suspected a leak behind those 2 MiB. 13 nodes ran 104 handovers in 16 minutes, with a sample of every 4 kB in the heap profile. The mean live heap of 20 profiles was 3,533 kB around epoch 44, and 3,576 kB
48 epochs and 4,300 rounds later. No call site grew by more than 12 kB, so nothing needed a fix. But the profiler's own tables grew by 1.9 MB.

So in the next half hour, with 60 handovers, every second node ran with `GODEBUG=memprofilerate=0`. MiB, as means over 13 nodes that never restart:

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| Anonymous memory | 14.6 | 16.6 | 17.3 | 17.8 | 18.0 | 18.3 |
| The same without the profiler | 13.9 | 15.1 | 15.7 | 16.1 | 16.3 | 16.4 |
| The garbage collector's goal, four of the latter | 5.9 | 6.6 | 7.1 | 7.3 | 7.3 | 7.3 |
| The mapped database | 0.22 | 0.36 | 0.49 | 0.63 | 0.76 | 0.88 |

The heap grows until 28 epochs are retained, in minute 14. The profiler touches its hash table of 1.4 MB page by page, and adds a record for each new stack. The database keeps 13 kB per epoch by design, in pages that
the kernel can reclaim. The last 0.15 MiB per window is not in the live heap; I attribute it to the runtime's high-water marks, without a trace.

That run failed 10 checks, for 6 rounds. A node sends no event for a round that it stores just before a kill, and the run read such rounds only at its end, when they were pruned. The limit of 24 handovers,
which I had raised, existed for that. A run now reads them 24 epochs later.

The repetition at c8596fb3, with 56 handovers and an adoption delay of 19 s, passed every check. Without the profiler, anonymous memory was 15.26, 15.46 and 15.51 MiB in the last three windows, and with it 16.85, 17.16 and 17.32.
The garbage collector's goal was 8.1, 8.7 and 8.9 MiB there, but those few samples fell into different phases of the handovers. The heap profiles above precede the signed handovers.

## What is bounded, and what was not

That rise left the question open, so a soak at 6b1f5999 ran for 57 minutes and 92 handovers, on two cores. Four nodes sampled every 16 kB, and gave a heap profile every 20 s. Means of nodes that never restart:

| Minutes | 7 to 15 | 15 to 22 | 22 to 29 | 29 to 37 | 37 to 44 | 44 to 51 | 51 to 56 |
|---|---|---|---|---|---|---|---|
| The live heap in the profiles, kB | | | 4,853 | 4,938 | 4,987 | 4,957 | |
| The garbage collector's goal, MiB | 8.6 | 9.4 | 9.6 | 9.9 | 10.0 | 10.0 | 10.0 |
| Spans in use, MiB | 8.9 | 9.7 | 10.1 | 10.4 | 10.6 | 10.7 | 10.8 |
| Anonymous memory without the profiler, MiB | 14.6 | 15.5 | 16.1 | 16.3 | 16.3 | 16.6 | 16.8 |
| The same with its default rate | 16.0 | 17.2 | 17.8 | 18.1 | 18.3 | 19.2 | 18.8 |
| The mapped database, MiB | 0.36 | 0.50 | 0.62 | 0.68 | 0.79 | 0.87 | 0.89 |

| What grows | By | Bound |
|---|---|---|
| The state of retained epochs: announcements, results, the beacon's keys | About 35 kB of live heap per epoch, and twice that resident | The retention, which is full in minute 18 |
| Partly used spans, at a constant live heap | 0.3, 0.2, 0.15 and 0.01 MiB per window | It converges. |
| The heap profiler's table | 50 kB per window | One record per distinct stack |
| The mapped database | 9 to 13 kB per epoch | **None; fixed** |
| The checksums of the database's pages | 0.1 kB per epoch with 4 members | 2% of the file, by design |

To see smaller leaks, five nodes ran 100 handovers with a sample of every 256 bytes. The live heap was 3,363 kB around epoch 55, and 3,360 around epoch 92.

The store reads with `pread`, but bbolt's commits read through its mapping, and the kernel maps 16 pages around each fault. My first fix unmapped the pages whenever the file grew. It passed its test and gained nothing in the table above:
the commits of addresses move through the free pages of the whole file, and mapped them again within an epoch. Now every commit unmaps them, which costs 40 µs: 0.82 to 0.88 ms became 0.89 to 0.94 in `BenchmarkCommit`.
In the half hour after that, at a28e5742 on two cores, the mapping had under 2 kB. Its worst p99 in the first five minutes was 2,146 ms.

| Minutes | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|
| Resident memory of nodes that never restart, MiB | 35.9 | 36.6 | 37.4 | 37.7 | 38.3 |
| Their file descriptors | 65 | 66 | 66 | 66 | 67 |
| Idle rounds, as the median of eight epochs | 58 / 181 | 55 / 138 | 55 / 91 | 55 / 161 | 55 / 114 |
| The worst epoch's p99 | 427 | 426 | 456 | 6,503 | 3,084 |

**Resident memory was not flat in that half hour.** The retention fills for 18 of its minutes, and the spans settle for another 20. The last three windows of that run still rose by 0.8 MiB, of which 0.6 came with a spike of latency. The long run gained 0.5 MiB in its last two windows, which had its worst overloads. I kept the heap profiler on, because a leak in production
is found only with it.

**Two cores are too few for this test.** They were over 90% busy, so the idle-priority burn starved, and whatever else I ran there delayed the rounds, in the long run for up to six minutes. Each time the latency returned to 50 to 55 ms at the median, also in handover 91.
The half hour had two spikes. The second coincides with my analysis of profiles on its cores, and the first is not traced. The long run failed one check: a member was killed while it still burned for epoch 36, and epoch 37
started before it had finished. A [late share](../docs/integrate/handover.md#late-shares) of an earlier epoch is computed only on demand, and the run's check does not wait for that.

**On eight idle cores** the same command [has no spike](../docs/performance/rounds.md#half-an-hour-at-ten-rounds-a-second). Resident memory rises by 0.8 MiB per five minutes while the retention fills, then by 0.4 and 0.2,
and is constant within 0.1 MiB over the last six minutes. That is too short to exclude a slow growth; the live heap of the longer run is the evidence against a leak.
