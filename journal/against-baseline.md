# Against the baseline

The tag `baseline` (`1f310a9`) and the later commit ran alternately, three times each, on an otherwise idle virtual machine
with 32 AMD EPYC cores and 128 GiB. Cells list every run in order.

## The ceremony without the burn

```sh
tuvara devnet --validators 150 --committee 150 --burn 0s --epochs 1 --json --dir DIRECTORY [--faults SCENARIO]
```

| Scenario | Figure, in seconds | Baseline | `4bcace1` |
|---|---|---|---|
| No faults, one ext4 disk | Time to key | 2.57; 2.57; 2.64 | 2.70; 2.54; 2.58 |
| No faults, tmpfs | Time to key | 2.92; 2.45; 2.42 | 2.36; 2.37; 2.33 |
| | Time to mesh | 0.88; 0.72; 0.73 | 0.67; 0.67; 0.65 |
| | CPU time of the busiest member | 1.03; 0.90; 0.89 | 0.86; 0.83; 0.82 |
| `kill-proposers`, tmpfs | Time to key of all 150 | 4.34; 4.30; 4.46 | 4.40; 4.39; 4.33 |
| | Duration of the fault | 3.1; 3.0; 3.2 | 3.0; 3.1; 3.2 |
| `pause-proposers`, tmpfs | Time to key of all 150 | 14.37; 14.45; 12.32 | 12.42; 12.31; 14.67 |
| | Duration of the fault | 12.5; 12.6; 10.5 | 10.6; 10.6; 12.7 |

All 24 runs ended with 150 members succeeded, 150 dealers qualified, a verified signature and no violation in the history.

A scenario keeps the first 49 proposers of the second agreement unavailable until the observer has seen the other 101
succeed. Its time to key therefore includes the return and the catch-up of the 49, and is an upper bound for the 101.
The duration of the fault bounds the time from the fault to their success.

**The ceremony is neither faster nor slower.** The 4% on tmpfs is smaller than the baseline's range. With paused proposers
both commits have the same two results, 2 s apart, so the medians (14.4 and 12.4 s) show no gain.

## Gossip at 2,000 nodes

```sh
go -C bench run ./gossip -data /dev/shm -systems tuvara -workloads cold-start,idle,changes -seed SEED
```

| Figure, seeds 1 to 3 | Baseline | `bf37b6d` |
|---|---|---|
| Idle bytes per node per second | 446; 481; 479 | 126; 146; 121 |
| Idle CPU-seconds of all nodes in 60 s | 67; 71; 73 | 38; 38; 39 |
| Bytes per node per change | 488; 489; 484 | 459; 455; 452 |
| Change received, p50 (ms) | 10; 9; 9 | 11; 10; 11 |
| Change received, p99 (ms) | 20; 18; 18 | **24; 20; 26** |
| Change received, worst (ms) | 53; 212; 53 | 55; 50; 79 |
| Change durable, worst (ms) | 1,046; 1,053; 1,050 | 1,055; 1,050; 1,078 |
| Cold start, durable everywhere (s) | 24.2; 18.2; 19.9 | 18.6; 18.6; 18.6 |

No delivery was lost. Idle traffic fell to about a quarter, and still misses gossipsub's 100. The p99 is 6 ms worse. The
cause was not isolated: the host delayed the later commit's CPUs more (53 to 171 s per run against 4 to 54 s), but those
runs also included gossipsub. The cold start did not change. On another machine, 49ec83a took 24.3, 18.3 (on disk) and 21.3 s.
On a third, 5cc22d9 took 19.3, 19.7 and 16.0 s.

- **Wrong guess: ending the redial storm would meet the idle target.** The simulator predicts 91 bytes per second. The
  second minute after a cold start had 103, in one run; later minutes were not measured.
- The machine lacked `nft`, so five runs ended at the partition workload. The time lost left the eviction workload with one
  run for Tuvara and none for memberlist.

## Each change that aimed at speed

These gains come from the named entries, and were not measured again unless the row says so.

| Commit | Change | Gain alone | Entry |
|---|---|---|---|
| ee422ca | Race three parent dials | Simulated regions: p50 from 249-284 to 139-173 ms | [gossip-dissemination](gossip-dissemination.md) |
| b3cbe46 | Fewer pacer wakeups | CPU time per burn from 1.0046 to 1.0020; context switches from 2,221 to 502 | [pacing](pacing.md) |
| 5b32a95 | Postpone fallback dials | Overloaded cold start from 7.0-7.5 to 4.3-5.0 s, and from about 20,800 to 12,000 dials. Cost: a restart of all from 4.0-5.4 to 7.6-8.0 s | [mesh-dialing](mesh-dialing.md) |
| c913189 | End the redial storm | Not measured alone; the likely cause of the idle gain above | [gossip-links](gossip-links.md) |
| e3a2e73 | Shorter pause between gossip commits | Worst time until durable from 2.5 to 1.8 s; one run each on a loaded machine | [gossip-dissemination](gossip-dissemination.md) |
| 5482d79 | Fetch from the proposer | Simulated withholding at 150: first decision from 115 s or more to 1.1 s | [agreement](agreement.md#review-at-c913189) |
| 3c60ead | Rate limit before decoding | Time not measured alone; 3 of a reconnecting peer's 40 frames are processed, not 40 | [peer-budget](peer-budget.md#review-at-c913189) |
| 929b3bf | Halve the accept rate | A flood's cost from 38% to at most 28% of a core. Cost: a flooded mesh of 12 from 0.2-0.4 to 0.6-1.1 s | [handshakes](handshakes.md) |
| ba8318f, ca31bef | Round timeouts allow for the quorum's latency | Together, with simulated delays of 2.5 to 8.75 s: time to key from 98-622 to 62-97 s | [agreement](agreement.md) |
| f70770d | Ask the peers with the least fetch time first | Time not measured alone; it unblocks a member in one simulated schedule | [simulation](simulation.md) |
| 0418ea9 | Take a joiner's record before it needs a slot | Not measured alone | [gossip-links](gossip-links.md) |
| 411de39 | Always escalate a starved burn | Beside 60 busy loops: median time to key from 2.3-2.6 to 0.8-2.0 s; the worst epoch was slower | [soak](soak.md) |
| 7fc6427 | Delay rate refusals | A request flood from 8.5-10.1 to at most 4.9 CPU-seconds | [handshakes](handshakes.md) |
| 49ec83a | Charge a gossip frame four units | A ping flood from 7.2-10.1 to at most 3.5 CPU-seconds | [peer-budget](peer-budget.md#the-cost-of-a-small-gossip-frame-in-the-first-release) |

## Superseded figures

The mesh benchmark at a load average of several hundred:

| Scenario | System | Time (s) | CPU-seconds | Dials |
|---|---|---|---|---|
| cold | `tuvara` | 0.9, 2.8, 0.8 | 18, 19, 16 | 11,175; 11,175; 11,175 |
| cold | `libp2p-all` | 6.2, 13.8, 4.4 | 91, 103, 87 | 22,356; 30,071; 22,350 |
| cold | `libp2p-pair` | 3.1, 7.0, 2.5 | 48, 52, 43 | 11,175; 11,520; 11,175 |
| rotation | `tuvara` | 0.8, 1.4, 0.6 | 11, 12, 11 | 6,229; 6,231; 6,225 |
| rotation | `libp2p-all` | 3.1, 10.6, 2.9 | 59, 64, 57 | 12,442; 14,980; 12,426 |
| rotation | `libp2p-pair` | 1.6, 4.6, 1.4 | 29, 34, 28 | 6,225; 6,225; 6,225 |
| restart | `tuvara` | 7.9, 7.9, 7.9 | 26, 24, 26 | 18,398; 18,685; 18,345 |
| restart | `libp2p-all` | 3.6, 12.8, 3.4 | 91, 107, 90 | 45,266; 54,773; 47,122 |
| restart | `libp2p-pair` | 7.0, 9.3, 5.8 | 55, 63, 55 | 23,225; 26,489; 23,871 |

The load slowed go-libp2p's restart but not Tuvara's, which waits on timers, so it hid part of that miss.
The DKG ratios on the loaded machine were 0.13, 0.12 and 0.09, with times up to 45% longer.

Gossip at 5b32a95: idle 393 bytes per second; 487 to 492 bytes per change; p99 59, 19 and 19 ms; a cold start in 29.1, 17.6
and 19.8 s; a restart of all in 8.0, 6.8 and 5.4 s; a partition healed in 3.2, 2.6 and 2.3 s; the worst delivery during
evictions 281 ms (now 626, one run each). On one disk the p99 was 736 ms, and the worst time until durable 3.8 s.

2,000 processes on a loaded machine: on one disk a change took 4.9 s (p50) and 10.1 s (worst), and a restart 5.6 s. Full
tables took 9.0 s there, and 68.6 s on tmpfs at a load average of 630. Code and load both differ from the current runs.

Pacing at 3e875ff is in [pacing.md](pacing.md). The product's wall time per burn went from 1.032 to 1.017 at 49ec83a, but
heartbeats without a burn also went from 0.026 to 0.013, so most of that is the machine. With 2.5 s burns it went from 0.004
above a plain worker to 0.001 below.
