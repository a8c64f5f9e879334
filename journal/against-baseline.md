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

## Figures that the idle machine replaced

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
