# Where the time goes: 512 members

Validators: 4000. Hosts: 99. Executable: 3d2a52ad13d5. Protocol version 2, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 1s after `ceremony_start`.

Verified: 16000 keys, 2048 shares and 1600000 rounds, counted per node. Addresses changed 1816 times.

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 512 | 9.13 / 15.88 / 27.15 | 9.01 / 15.24 / 27.01 | 5.42 | 5.0 | - | - | 1.74 / 1.92 / 2.18 |  |
| 2, none | 512 | 9.29 / 15.03 / 24.32 | 9.16 / 14.72 / 24.03 | 5.42 | 4.4 | - | - | 1.78 / 4.45 / 9.63 |  |
| 3, stop | 342 | 18.69 / 18.76 / 18.84 | 18.53 / 18.68 / 18.74 | 5.42 | 3.5 | - | - | 1.60 / 1.76 / 6.18 | Dealing: 170 |
| 4, kill-all | 512 | 29.93 / 30.93 / 46.62 | 29.00 / 29.81 / 39.21 | 9.53 | 4.1 | 35.10 | - | never / never / never | Dealing: 512 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.35 s: 1 live members on a core of host-35, each with 512 dealings (a burn of 0s, a decryption of 103.898µs, 172 point additions of 914ns, and 32 KiB hashed at 736ns each) and 2564 signature checks of 80.993µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.42 s: 7 steps of 60.5 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.35 s: 1 live members on a core of host-35, each with 512 dealings (a burn of 0s, a decryption of 103.898µs, 172 point additions of 914ns, and 32 KiB hashed at 736ns each) and 2564 signature checks of 80.993µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.39 s: 7 steps of 56.1 ms, the least time in which a member hears from a quorum. |
| 3, stop | CPU, 0.35 s: 1 live members on a core of host-35, each with 512 dealings (a burn of 0s, a decryption of 103.898µs, 172 point additions of 914ns, and 32 KiB hashed at 736ns each) and 2564 signature checks of 80.993µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.39 s: 7 steps of 56.1 ms, the least time in which a member hears from a quorum. |
| 4, kill-all | CPU, 0.35 s: 1 live members on a core of host-35, each with 512 dealings (a burn of 0s, a decryption of 103.898µs, 172 point additions of 914ns, and 32 KiB hashed at 736ns each) and 2564 signature checks of 80.993µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.55 s: 7 steps of 77.9 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 4.11 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest views | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 1.74 / 1.92 / 2.18 | - | 4.69 / 7.23 / 8.64 | 7.72 / 12.49 / 27.07 | 7.72 / 12.49 / 27.15 | 8.38 / 15.61 / 27.15 | 8.93 / 15.88 / 27.15 | 9.13 / 15.88 / 27.15 | 1, 0 | 9.71 / 10.06 / 12.14 | - |
| 2, none | 1.78 / 4.45 / 9.63 | - | 4.56 / 7.02 / 10.11 | 7.78 / 10.32 / 24.28 | 7.78 / 10.32 / 24.32 | 8.48 / 14.68 / 24.32 | 9.06 / 15.03 / 24.32 | 9.29 / 15.03 / 24.32 | 1, 0 | 10.01 / 10.64 / 12.12 | - |
| 3, stop | 1.60 / 1.76 / 6.18 | - | 4.99 / 6.80 / 8.42 | 15.07 / 15.13 / 15.76 | 15.07 / 15.13 / 15.76 | 16.38 / 16.62 / 17.21 | 17.79 / 18.37 / 18.62 | 18.69 / 18.76 / 18.84 | 1, 0 | 19.37 / 19.94 / 20.64 | 5.77 / 11.04 / 23.85 |
| 4, kill-all | never / never / never | never / never / never | 20.97 / 24.89 / 45.23 | 24.91 / 26.59 / 45.23 | 24.91 / 26.69 / 46.62 | 26.50 / 28.20 / 46.62 | 28.90 / 30.35 / 46.62 | 29.93 / 30.93 / 46.62 | 0, 0 | 30.44 / 31.07 / 33.28 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 5.17 | 34 | 3 | 12 | 3 | 1 | 46 | dealings |
| 1, first | First agreement | 3.69 | 27 | 4 | 15 | 3 | 1 | 50 | a proposal and votes |
| 1, first | Verifying | 0.00 | 44 | 7 | 11 | 1 | 1 | 36 | agreed dealings that it lacks |
| 1, first | Reporting | 1.08 | 21 | 3 | 15 | 3 | 1 | 56 | a quorum's reports |
| 1, first | Second agreement | 0.46 | 52 | 6 | 16 | 2 | 1 | 22 | a proposal and votes |
| 1, first | Confirming (key) | 0.16 | 44 | 5 | 18 | 2 | 1 | 30 | a quorum's confirmations |
| 1, first | **All** | 10.55 | 31 | 4 | 14 | 3 | 1 | 47 |  |
| 2, none | Dealing | 5.05 | 38 | 4 | 14 | 3 | 2 | 41 | dealings |
| 2, none | First agreement | 3.57 | 30 | 4 | 16 | 3 | 1 | 45 | a proposal and votes |
| 2, none | Verifying | 0.00 | 47 | 5 | 26 | 1 | 1 | 20 | agreed dealings that it lacks |
| 2, none | Reporting | 1.20 | 24 | 4 | 18 | 3 | 2 | 50 | a quorum's reports |
| 2, none | Second agreement | 0.51 | 51 | 6 | 17 | 3 | 2 | 20 | a proposal and votes |
| 2, none | Confirming (key) | 0.19 | 41 | 5 | 18 | 3 | 2 | 30 | a quorum's confirmations |
| 2, none | **All** | 10.52 | 35 | 4 | 15 | 3 | 2 | 42 |  |
| 3, stop | Dealing | 5.29 | 35 | 3 | 10 | 4 | 2 | 46 | dealings |
| 3, stop | First agreement | 9.97 | 16 | 3 | 8 | 4 | 1 | 69 | a proposal and votes |
| 3, stop | Verifying | 0.00 | - | - | - | - | - | - | agreed dealings that it lacks |
| 3, stop | Reporting | 1.24 | 14 | 2 | 9 | 4 | 1 | 70 | a quorum's reports |
| 3, stop | Second agreement | 1.59 | 20 | 2 | 7 | 3 | 1 | 66 | a proposal and votes |
| 3, stop | Confirming (key) | 0.82 | 13 | 2 | 6 | 3 | 1 | 75 | a quorum's confirmations |
| 3, stop | **All** | 18.91 | 21 | 3 | 8 | 4 | 1 | 63 |  |
| 4, kill-all | Dealing | 20.93 | 34 | 7 | 25 | 6 | 1 | 26 | dealings |
| 4, kill-all | First agreement | 4.41 | 47 | 7 | 23 | 2 | 1 | 19 | a proposal and votes |
| 4, kill-all | Verifying | 0.02 | 52 | 6 | 38 | 2 | 1 | 0 | agreed dealings that it lacks |
| 4, kill-all | Reporting | 1.59 | 41 | 7 | 23 | 3 | 1 | 24 | a quorum's reports |
| 4, kill-all | Second agreement | 2.25 | 39 | 6 | 22 | 2 | 1 | 28 | a proposal and votes |
| 4, kill-all | Confirming (key) | 0.89 | 31 | 6 | 24 | 3 | 1 | 35 | a quorum's confirmations |
| 4, kill-all | **All** | 30.08 | 36 | 7 | 24 | 5 | 1 | 26 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | waiting for others or for their links: 5.60 s more than the first half | 3.18 / 4.08 | 0.36 / 0.55 | 1.13 / 2.83 | 0.18 / 0.86 | 0.10 / 0.16 | 4.22 / 9.82 | 26.5 / 58.8 | Of 52, 0 restarted, 52 have a limited link, 8 run on host-42 |
| 2, none | waiting for others or for their links: 4.78 s more than the first half | 3.46 / 4.38 | 0.40 / 0.56 | 1.28 / 2.88 | 0.20 / 0.28 | 0.15 / 0.24 | 3.83 / 8.60 | 26.3 / 54.2 | Of 52, 0 restarted, 52 have a limited link, 8 run on host-18 |
| 3, stop | a slower machine (steal time): 0.41 s more than the first half | 4.02 / 4.09 | 0.52 / 0.57 | 1.64 / 1.52 | 0.61 / 1.02 | 0.24 / 0.27 | 11.85 / 11.55 | 26.5 / 29.6 | Of 35, 0 restarted, 5 have a limited link, 6 run on host-51 |
| 4, kill-all | a slower machine (steal time): 2.89 s more than the first half | 11.16 / 11.33 | 2.27 / 2.12 | 7.19 / 8.89 | 1.11 / 4.01 | 0.40 / 0.55 | 7.65 / 6.05 | 125.0 / 120.8 | Of 52, 52 restarted, 30 have a limited link, 8 run on host-7 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 4.83 / 7.54 | 34.7 / 54.1 | 26.2 / 103.6 | 53 / 95 | 121 / 155 | 317 / 596 | 0 / 265 | 0 / 0 |
| 2, none | 5.21 / 8.34 | 33.6 / 54.4 | 26.1 / 86.6 | 106 / 172 | 161 / 189 | 114 / 548 | 0 / 255 | 0 / 0 |
| 3, stop | 5.67 / 8.16 | 28.3 / 46.5 | 25.0 / 57.5 | 154 / 160 | 157 / 193 | 223 / 515 | 3 / 290 | 0 / 0 |
| 4, kill-all | 15.30 / 20.17 | 154.5 / 272.1 | 122.8 / 226.9 | 144 / 170 | 175 / 224 | 453 / 708 | 111 / 336 | 421 / 1165 |

| Epoch | Dealings that the mean restarted member lacked, MiB | Received since its restart, MiB | Received / lacked |
|---|---|---|---|
| 4, kill-all | 14.46 | 119.74 | 8.28 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 5 | 105 / 179 | 165 / 340 | 156 / 334 | 156 / 334 | 0 |
| 1, first | Idle | 5 | 112 / 174 | 164 / 318 | 155 / 315 | 155 / 315 | 0 |
| 2, none | Lead time | 25 | 113 / 262 | 173 / 580 | 165 / 561 | 165 / 561 | 0 |
| 2, none | Ceremony | 61 | 141 / 684 | 200 / 688 | 193 / 687 | 193 / 688 | 2 |
| 2, none | After the adoption | 5 | 114 / 250 | 179 / 402 | 169 / 395 | 169 / 395 | 0 |
| 2, none | Idle | 5 | 107 / 184 | 162 / 320 | 153 / 316 | 153 / 316 | 0 |
| 3, stop | Lead time | 25 | 106 / 291 | 169 / 642 | 162 / 624 | 162 / 624 | 0 |
| 3, stop | Ceremony | 48 | 163 / 767 | 233 / 594 | 227 / 612 | 227 / 599 | 3 |
| 3, stop | The 15 s after the stop | 37 | 163 / 541 | 230 / 459 | 225 / 461 | 225 / 458 | 3 |
| 3, stop | After the adoption | 5 | 193 / 5540 | 234 / 458 | 232 / 3122 | 232 / 2974 | 6 |
| 3, stop | Idle | 5 | 230 / 4129 | 254 / 450 | 250 / 1066 | 250 / 917 | 8 |
| 4, kill-all | Lead time | 25 | 138 / 776 | 187 / 722 | 182 / 727 | 182 / 723 | 4 |
| 4, kill-all | Ceremony | 117 | 306 / 3796 | 324 / 6229 | 322 / 5995 | 322 / 6003 | 2 |
| 4, kill-all | After the adoption | 5 | 98 / 183 | 181 / 500 | 170 / 478 | 170 / 478 | 0 |
| 4, kill-all | Idle | 5 | 106 / 169 | 166 / 360 | 156 / 357 | 156 / 357 | 0 |
