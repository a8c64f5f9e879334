# Full-size runs

CI runs these checks at small sizes. This file lists every run of them at committee 150, the failed ones included. The
machines were 32-core AMD EPYC virtual machines, with data on tmpfs. "16 cores" means `taskset`, with another row's run on the
other 16. The commands are in [testing](../docs/test/testing.md) and [network performance](../docs/performance/network.md).

| Check | Commit | Cores | Result |
|---|---|---|---|
| Beacon through five epochs, 2,000 processes | 9da6b4d | 32 | **Failed** in epoch 4 |
| The same flags, with a monitor | 9f57d79 | 32 | Passed: 136 rounds, at most 3.5 s apart |
| Rolling upgrade from 847ca2c, 200 processes | a8e8cf8 | 16 | Passed: 4,082 values survived, 71,378 calls |
| Promise check, seed 4218446207 | a8e8cf8 | 16 | **Failed**: 3 of 49 promises |
| Promise check, seed 3569397067 | a87be1c | 16 | Passed: 50 promises |
| Fault seeds 232 and 140 | 9da6b4d | 3 | Both passed |
| Discovery, 2,000 processes | a87be1c | 16 | Passed; full tables took 32 s, above the target of 30 s |

## The failed beacon run

Epochs 1 to 3 had their expected outcomes. In epoch 4 all 150 members went from `waiting` to `timed_out`, and the checker
reported G3. The likely cause is a stall of the whole virtual machine. It is not proven, because that run had no stall monitor.

- The test took 489 s by the machine's monotonic clock, and 570 s measured from outside.
- From the announcement of epoch 4 to its timeout, the wall clock advanced by 79 s and the monotonic clock by about 40 s. The
  ceremony had 70 s, lead time included. The observer reported nothing for 34 of the 40 s.
- The virtual CPUs waited 893 s for the host, against 63 s in the second run.

The first guesses were a lack of memory, and a storm that the nodes themselves start when every wall clock steps: around the
stall, 3,746 threads were runnable and half of the CPU time was in the kernel. Both were measured.

- The second run sampled memory, and both clocks every 100 ms. Anonymous memory peaked at 23 of 128 GiB, no gap exceeded 1 s,
  and each successful ceremony took 6 to 9 s of its 60. This run does not cancel the failure.
- 200 nodes with a committee of 15 and a 3 s period had all their wall clocks stepped by 40 s, three times. They used 24.3, 16.1
  and 19.6 CPU-seconds in the next 21 s, against 6.4, 5.6 and 5.7 without a step. Extrapolated to 2,000 nodes, a step costs 3 to
  6 s of 32 cores. That can explain the runnable threads, but not the lost 70 s.

The first run also printed -2,148 bytes per round: its baseline, taken right after the cold start, was 3,179 bytes per period.
The test now takes the baseline at the end, where it was 516.

## The failed promise check

One violation was real: the error for a message that is not hex did not name the field (fixed in 2a7483d). The other two came
from the scenario, which at this size stopped two non-members and then expected their replies and shares (fixed in 7a7fc65).

## Seeds 232 and 140 at 2% of a core

Both had failed on an overloaded machine ([fault-scenarios.md](fault-scenarios.md)). Here the nodes and the observer shared three
cores, once per seed. The original lead time was not recorded, so it is the 10 s of the later runs; 30 s was the default period.

```sh
run_devnet() { taskset -c 0-2 tuvara devnet --committee 150 --epochs 1 --lead-time 10s --beacon-period 30s "$@"; }
run_devnet --seed 232 --faults split-below-quorum:verifying --validators 160 --burn 1ms --ceremony-timeout 90s
run_devnet --seed 140 --faults split-halves:dealing_agreement --validators 155 --burn 0 --ceremony-timeout 120s
```

| Seed | Partition, from the ceremony's start | Key | Timeout | CPU-seconds per member, whole run |
|---|---|---|---|---|
| 232 | 54 to 73 s | 88.0 s | 90 s | 1.8 to 2.4 |
| 140 | 30 to 68 s | 98.4 s | 120 s | 1.9 to 2.3 |

Seed 232 has only 2 s of slack, so a slower machine can still fail it. In seed 140 the split came too late to stop the first
agreement, as in the original run, and stopped the second.

## The second release

These ran at 196052e, each on its own 8-core machine. The node changed once more, in the [tie-break between copied disks](gossip-standby.md).

| Check | Result |
|---|---|
| All 152 fault cases, seeds 2001 to 2152, with the flags of [fault-scenarios.md](fault-scenarios.md) | Passed, as had seeds 1001 to 1152 at eadc522 |
| 47 cases of malicious strategies | Passed |
| Ceremony simulator: 130,000 seeds at sizes 4 to 13, 2,016 at 31 and 32 at 150 | No violation |
| Gossip, mesh and beacon simulators: 3,000, 20,000 and 4,000 seeds | Passed |

The 130,000 seeds ran in 13 parts with `-sim.coverage=8`, and every part **failed that threshold** for one path: both certificates in one epoch,
reached 1 to 7 times per part. The abort rule exists to make that path rare, but the scenario generator was not adapted to reach it more often.

The seeded bugs ran at 25f7d52, and the tests detected 57 of 58. A member that takes no lock on the dealings after catch-up went unnoticed, although
a simulated scenario had detected that before the readiness rules changed. `TestCatchUpLocksThePrevoteQuorumOfBothStages` now asserts the lock itself.

A cold start of 2,000 processes took 28.3 to 33.6 s, alternating with the release's 30.6 to 39.0 s. Processes start faster, so more of that
follows the last start: 16 s against 5 to 9 s.

A CI run at 63106ee crashed in the race detector. Concurrent calls of `time.AfterFunc(0, f)` in one synctest bubble reproduce that without any
code of this project. `clocktest` serializes them for the epoch, beacon, gossip and commit queue tests.

## Protocol version 2

Two passes on 8-core AMD EPYC virtual machines, with data on tmpfs. Fault cases had the flags of [fault-scenarios.md](fault-scenarios.md).

| Check | 446ead3 | 9310985 |
|---|---|---|
| Rolling upgrade from 1fc052b, 200 processes | Passed: 139,679 values, 1,393 s | Passed: 111,219 values, 1,097 s with more frequent polls |
| Fault cases, of 158 | 13 passed | 121 passed, **1 failed**, 36 not run to their end; also **7 failures** on shared machines |
| Malicious cases of version 2, of 51 | 50 passed; the command's timeout ended the last | All passed |
| Malicious cases of version 1 | | 19 ran and passed |
| Floods, of 22 | 8 ran and passed | All passed |
| Gossip and mesh simulators | 400 and 4,000 seeds passed | 3,000 and 20,000 seeds passed |
| Beacon simulator, clock-paced and chain-paced | 400 seeds each passed | **1 of 2,000 failed in each** |
| Seeded bugs | | 107 of 107 detected |

Each scenario but `pacing-change` passed in at least one phase. The 36 missing cases are further phases, for which the machine time did not suffice.
Only two fault cases ran with protocol version 1, one per pass. The shell blocks of 1fc052b's getting-started guide, runbook and chain guide run
with the executable of both commits. Its reference chain compiled and ran against a commit between the two.

### Several networks on one machine

A fault case uses 230 to 850 CPU-seconds, and leaves 8 cores idle for about half of its time. In the first pass, two at a time passed 11 of 11. Three at
a time took over 100 s per ceremony, and were stopped. The second pass started another case whenever cores were idle, up to three. That was a
mistake: a waiting case needs its cores again later, and the machines stayed at 0% idle for minutes. Of 62 runs, 28 passed, 7 failed, and 27 were stopped,
at least 3 of them past their deadline without a key.

| Failed on a shared machine | Seeds | Reported |
|---|---|---|
| `cut-off:dealing_agreement`, `split-below-quorum:dealing`, `split-quarters:dealing`, `split-quarters-late:verifying`, `handover:verifying`, `handover:reporting` | 4017, 4042, 4070, 4079, 4142, 4143 | The deadline of 90 s was missed |
| `chain-mistaken-release` | 4157 | Late rounds and address records (G9, G7) after all nodes released round 10^12 |

All ten passed alone, with the same executable, flags and seed. That supports the explanation, but does not cancel the failures. `chain-replay` at a1f9900
also missed its deadline, on four cores of a busy machine. There a ceremony without faults had no key in 90 s either, on that commit or on 446ead3.

### `pacing-change`

Alone on its machine, seed 4158 had no key in its third epoch: all 150 members timed out. The logs were not kept. The machine was saturated for 400 s,
from about the start of the second epoch's beacon. The scenario gave its clock-paced epoch a fixed period of 1 s, although devnet lengthens the time between blocks for 160 processes
on 8 cores. With the block interval as its period, the seed passed on 12 other cores, with keys after 12 to 15 s. Unchanged, it passed on 19, so that change was
reverted. Overload is the likely cause, but the failure was not reproduced.

### The two beacon seeds

- Clock-paced seed 1537 (G8) also fails on 446ead3. A node with an old disk was still copying rounds from after a retired epoch's end just before the
  check. Its connection for them closed 20 s later, with its lease of 30 s. The check allowed it only while a round was missing.
- Chain-paced seed 1133 (G9) passes on 446ead3. The `t` signers formed a line of three links, and a burst of 106 releases pushed round 201 out of the
  newest 64 during its relays. The rate-limited backfill produced it after 10 to 11 s; the check allowed 10.

Both seeds still fail. Exempting one lease after a gap, and the first timeout of a round that has left the newest 64 on an incomplete mesh, made them pass. A second
model found those checks within G8 and G9, but looser than before, so they were not adopted. The node could instead close a connection when its gap is
filled, and keep the timers of a round whose relays have begun.

### Seeded bugs

An undetected bug used to fall back to all tests of the module, so no full run had finished. Each bug now names its test, and all run in about
5 minutes on six cores. Five bugs passed every test of their package, and got a test there: standby in the epoch manager (two), a burn that ends with its first
slice, the wait for an absent dealer's report, and the clocks of disconnected members. The last had been detected before a second rule covered the test's cases.

### A model's review of a changed check

9310985 makes the promise check's halted chain repeat its last release. In the failed record, round 25 had been released on 5 members, with a
threshold of 6. The expected rounds, the nodes and the timeout are unchanged, so the check is as strict.

## Not examined

In the rolling upgrade, one node logged "burn process unavailable, burning in the node at normal priority" once. Its version
and the cause were not recorded.

## After the fixes of failover, ends and periods

Each ran once, on its own cores of a shared 32-core machine.

| Check | Commit | Cores | Result |
|---|---|---|---|
| Promise check at 150, all five scenarios, seed 2189640774 | 5af7efa | 8 | Passed: 63 promises, 6,950,225 assertions |
| The scenario `outages` at 16, with the executable of 7b5b1aa | ae1198b | 8 | Failed as it should: a key beside a failure, and a conflicting abort |
| Devnet, 150 of 200 with 49 killed, chain-paced and version 1 | 50bebc0 | 9 | Both handed over, without a violation |
| Seeded bugs | fb9b648 | 3 | 110 of 110 detected |
| Rolling upgrade from 7b5b1aa, committee 7 | fb9b648, f9f36f1 | 2 or 3 | **Failed twice**, the second time with longer lead times: nodes lacked recent rounds after SIGKILL |
| The same with SIGTERM before each change of executable, and without the final refusal, which only 1fc052b shows | bc18a44 | 4 | Passed: 3,250 values |

By reading, the killed processes of both failures ran 7b5b1aa, which syncs a round up to 10 s late ([K1](bugs/K1-served-round-lost.md)).

## After the third release

Data was on tmpfs, and other cores of the same virtual machine ran other tests.

At 8bba874, 19 fault cases of 150 members ran once each, alone on 8 cores, and passed. They include the eight seeds that had failed above, and two cases in version 1.

| Rolling upgrade from 7b5b1aa, 200 processes | Cores | Result |
|---|---|---|
| To 970c45f | 8 | **Failed:** no key in epoch 6, in which all members are killed and 150 nodes run 7b5b1aa |
| To ce5e488 | 8 | The key of epoch 6 came after its deadline: 13 s later, 88 members had succeeded. Stopped there |
| To 7b5b1aa itself, as a control | 8 | 145 members had succeeded 5 s after that deadline. Stopped there |
| To 3a0592f | 16 | Passed: 179,417 values, 559,257 calls |

In the second and third run the cores were saturated throughout epoch 6, so the test has no margin on 8 cores with either release.
Between ceremonies, at one round in 3 s, an upgraded process used 6 to 7 ms of CPU time per second, and one of 7b5b1aa 4 to 6 ms.

## Time to key of 150 members before the third release

Three alternating runs on 32 cores, at commit 4330c9e. `--faults pause-proposers --churn 0` pauses 49 members. The burn alone takes 14.1 s.

| Time to key, s | 1fc052b | Version 2 | Target |
|---|---|---|---|
| Nobody faulty | 29.2, 21.2, 18.8 | **21.8, 19.7, 18.2** | 17.5 |
| 49 paused: until the others were seen to have the key | 28.7, 21.9, 17.3 | **24.3, 19.2, 18.2** | 17.5 |
| 49 paused: until all 150 had it, after resuming | 34.6, 25.7, 20.9 | 27.7, 21.4, 20.3 | |
| Steal time of both scenarios, CPU-seconds | 687, 131, 0 | 296, 1, 0 | |

Without steal time, paused members cost the others nothing in version 2, but the machine is short of CPU time. Over a whole run without faults, each member uses 1.0 to 1.6 CPU-seconds
beside its 3 s of burn. In its last run, 1fc052b paused the members 2.3 s earlier, which freed their cores.
