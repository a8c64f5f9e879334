# Where the time goes: 512 members

Validators: 4000. Hosts: 99. Executable: 3d2a52ad13d5. Protocol version 2, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 1s after `ceremony_start`.

Verified: 16000 keys, 2048 shares and 1600000 rounds, counted per node. Addresses changed 1817 times.

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 512 | 9.24 / 15.40 / 25.67 | 9.12 / 14.62 / 25.47 | 5.42 | 4.7 | - | - | 2.41 / 2.81 / 3.20 |  |
| 2, none | 512 | 9.20 / 15.03 / 24.51 | 9.08 / 14.44 / 24.32 | 5.42 | 4.5 | - | - | 1.93 / 2.77 / 9.05 |  |
| 3, stop | 342 | 18.58 / 18.63 / 18.91 | 18.42 / 18.53 / 18.90 | 5.42 | 3.5 | - | - | 1.77 / 2.17 / 5.06 | Dealing: 170 |
| 4, kill-all | 512 | 27.64 / 28.84 / 47.85 | 26.84 / 28.11 / 46.43 | 9.51 | 4.9 | 42.34 | - | never / never / never | Dealing: 512 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.33 s: 1 live members on a core of host-11, each with 512 dealings (a burn of 0s, a decryption of 100.566µs, 172 point additions of 751ns, and 32 KiB hashed at 737ns each) and 2564 signature checks of 78.286µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.45 s: 7 steps of 64.2 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.33 s: 1 live members on a core of host-11, each with 512 dealings (a burn of 0s, a decryption of 100.566µs, 172 point additions of 751ns, and 32 KiB hashed at 737ns each) and 2564 signature checks of 78.286µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.39 s: 7 steps of 56.3 ms, the least time in which a member hears from a quorum. |
| 3, stop | CPU, 0.33 s: 1 live members on a core of host-11, each with 512 dealings (a burn of 0s, a decryption of 100.566µs, 172 point additions of 751ns, and 32 KiB hashed at 737ns each) and 2564 signature checks of 78.286µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.42 s: 7 steps of 59.3 ms, the least time in which a member hears from a quorum. |
| 4, kill-all | CPU, 0.33 s: 1 live members on a core of host-11, each with 512 dealings (a burn of 0s, a decryption of 100.566µs, 172 point additions of 751ns, and 32 KiB hashed at 737ns each) and 2564 signature checks of 78.286µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.52 s: 7 steps of 74.6 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 4.08 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest views | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 2.41 / 2.81 / 3.20 | - | 4.75 / 7.44 / 8.84 | 7.83 / 11.73 / 25.63 | 7.83 / 11.90 / 25.67 | 8.49 / 14.90 / 25.67 | 9.04 / 15.40 / 25.67 | 9.24 / 15.40 / 25.67 | 1, 0 | 9.84 / 10.15 / 11.88 | - |
| 2, none | 1.93 / 2.77 / 9.05 | - | 4.55 / 7.10 / 9.49 | 7.70 / 10.54 / 24.46 | 7.70 / 10.59 / 24.51 | 8.40 / 14.64 / 24.51 | 8.98 / 15.03 / 24.51 | 9.20 / 15.03 / 24.51 | 1, 0 | 9.90 / 10.50 / 12.41 | - |
| 3, stop | 1.77 / 2.17 / 5.06 | - | 5.03 / 7.02 / 8.72 | 15.06 / 15.13 / 15.58 | 15.06 / 15.13 / 15.58 | 16.07 / 16.20 / 16.57 | 18.08 / 18.17 / 18.45 | 18.58 / 18.63 / 18.91 | 2, 0 | 19.23 / 19.69 / 20.42 | 5.23 / 10.36 / 34.98 |
| 4, kill-all | never / never / never | never / never / never | 19.03 / 24.17 / 39.08 | 23.10 / 25.18 / 39.86 | 23.10 / 25.18 / 47.85 | 24.64 / 26.72 / 47.85 | 26.74 / 28.37 / 47.85 | 27.64 / 28.84 / 47.85 | 0, 0 | 28.20 / 28.83 / 33.45 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 5.27 | 34 | 3 | 12 | 4 | 1 | 45 | dealings |
| 1, first | First agreement | 3.62 | 27 | 4 | 14 | 4 | 1 | 51 | a proposal and votes |
| 1, first | Verifying | 0.01 | 37 | 9 | 6 | 40 | 2 | 7 | agreed dealings that it lacks |
| 1, first | Reporting | 1.02 | 22 | 3 | 15 | 4 | 1 | 55 | a quorum's reports |
| 1, first | Second agreement | 0.48 | 50 | 5 | 16 | 3 | 1 | 24 | a proposal and votes |
| 1, first | Confirming (key) | 0.16 | 42 | 5 | 17 | 3 | 1 | 31 | a quorum's confirmations |
| 1, first | **All** | 10.55 | 31 | 4 | 13 | 4 | 1 | 47 |  |
| 2, none | Dealing | 5.06 | 37 | 4 | 13 | 4 | 2 | 40 | dealings |
| 2, none | First agreement | 3.50 | 31 | 5 | 16 | 4 | 2 | 43 | a proposal and votes |
| 2, none | Verifying | 0.02 | 39 | 7 | 5 | 40 | 4 | 5 | agreed dealings that it lacks |
| 2, none | Reporting | 1.26 | 23 | 5 | 17 | 3 | 2 | 50 | a quorum's reports |
| 2, none | Second agreement | 0.50 | 51 | 6 | 17 | 3 | 2 | 21 | a proposal and votes |
| 2, none | Confirming (key) | 0.17 | 44 | 6 | 18 | 3 | 2 | 26 | a quorum's confirmations |
| 2, none | **All** | 10.51 | 34 | 4 | 15 | 4 | 2 | 41 |  |
| 3, stop | Dealing | 5.35 | 35 | 4 | 10 | 4 | 2 | 46 | dealings |
| 3, stop | First agreement | 9.86 | 15 | 3 | 8 | 4 | 1 | 69 | a proposal and votes |
| 3, stop | Verifying | 0.00 | - | - | - | - | - | - | agreed dealings that it lacks |
| 3, stop | Reporting | 0.90 | 21 | 4 | 10 | 4 | 1 | 60 | a quorum's reports |
| 3, stop | Second agreement | 2.18 | 15 | 2 | 7 | 3 | 1 | 72 | a proposal and votes |
| 3, stop | Confirming (key) | 0.48 | 21 | 2 | 8 | 3 | 1 | 64 | a quorum's confirmations |
| 3, stop | **All** | 18.77 | 21 | 3 | 8 | 4 | 1 | 62 |  |
| 4, kill-all | Dealing | 19.42 | 33 | 7 | 25 | 5 | 1 | 28 | dealings |
| 4, kill-all | First agreement | 4.27 | 47 | 7 | 23 | 2 | 1 | 20 | a proposal and votes |
| 4, kill-all | Verifying | 0.00 | 42 | 7 | 42 | 5 | 2 | 2 | agreed dealings that it lacks |
| 4, kill-all | Reporting | 1.53 | 39 | 7 | 24 | 3 | 1 | 27 | a quorum's reports |
| 4, kill-all | Second agreement | 1.92 | 40 | 6 | 22 | 3 | 1 | 27 | a proposal and votes |
| 4, kill-all | Confirming (key) | 0.73 | 33 | 6 | 23 | 3 | 2 | 33 | a quorum's confirmations |
| 4, kill-all | **All** | 27.87 | 36 | 7 | 24 | 4 | 1 | 27 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | waiting for others or for their links: 4.74 s more than the first half | 3.15 / 4.27 | 0.34 / 0.56 | 1.08 / 2.88 | 0.17 / 1.03 | 0.10 / 0.17 | 4.44 / 9.18 | 26.7 / 56.7 | Of 52, 0 restarted, 52 have a limited link, 8 run on host-61 |
| 2, none | waiting for others or for their links: 4.22 s more than the first half | 3.37 / 4.47 | 0.43 / 0.65 | 1.23 / 2.95 | 0.18 / 0.72 | 0.15 / 0.25 | 3.86 / 8.08 | 26.3 / 56.8 | Of 52, 0 restarted, 52 have a limited link, 8 run on host-40 |
| 3, stop | a slower machine (steal time): 2.38 s more than the first half | 3.97 / 4.15 | 0.57 / 0.71 | 1.56 / 1.46 | 0.33 / 2.71 | 0.22 / 0.39 | 12.11 / 9.43 | 27.1 / 27.4 | Of 35, 0 restarted, 8 have a limited link, 6 run on host-13 |
| 4, kill-all | other work on their cores: 2.75 s more than the first half | 10.31 / 10.53 | 2.08 / 1.98 | 6.51 / 9.26 | 0.99 / 1.39 | 0.38 / 0.42 | 7.25 / 6.70 | 109.8 / 109.5 | Of 52, 52 restarted, 29 have a limited link, 8 run on host-4 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 4.81 / 8.11 | 34.4 / 61.4 | 26.3 / 91.5 | 54 / 88 | 121 / 158 | 319 / 559 | 0 / 291 | 0 / 0 |
| 2, none | 5.17 / 9.00 | 34.1 / 60.9 | 26.3 / 105.0 | 106 / 178 | 162 / 182 | 112 / 585 | 0 / 291 | 0 / 0 |
| 3, stop | 5.65 / 8.11 | 27.9 / 50.8 | 25.0 / 58.1 | 151 / 156 | 156 / 197 | 203 / 478 | 3 / 261 | 0 / 0 |
| 4, kill-all | 14.19 / 24.61 | 141.8 / 253.3 | 105.2 / 323.2 | 133 / 194 | 172 / 227 | 457 / 681 | 104 / 251 | 178 / 438 |

| Epoch | Dealings that the mean restarted member lacked, MiB | Received since its restart, MiB | Received / lacked |
|---|---|---|---|
| 4, kill-all | 14.41 | 106.76 | 7.41 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 5 | 117 / 190 | 177 / 548 | 167 / 537 | 167 / 537 | 2 |
| 1, first | Idle | 5 | 118 / 183 | 170 / 356 | 160 / 348 | 160 / 348 | 1 |
| 2, none | Lead time | 25 | 116 / 276 | 177 / 628 | 168 / 611 | 168 / 610 | 2 |
| 2, none | Ceremony | 62 | 146 / 771 | 208 / 739 | 202 / 743 | 202 / 732 | 3 |
| 2, none | After the adoption | 5 | 128 / 304 | 190 / 398 | 181 / 396 | 181 / 391 | 2 |
| 2, none | Idle | 5 | 121 / 200 | 179 / 345 | 171 / 332 | 171 / 334 | 2 |
| 3, stop | Lead time | 25 | 111 / 272 | 171 / 614 | 163 / 593 | 163 / 591 | 2 |
| 3, stop | Ceremony | 48 | 151 / 731 | 217 / 567 | 212 / 580 | 212 / 572 | 4 |
| 3, stop | The 15 s after the stop | 37 | 150 / 492 | 212 / 454 | 207 / 455 | 207 / 454 | 4 |
| 3, stop | After the adoption | 5 | 176 / 5250 | 218 / 451 | 215 / 2856 | 215 / 2778 | 3 |
| 3, stop | Idle | 5 | 207 / 3778 | 234 / 440 | 230 / 980 | 230 / 766 | 4 |
| 4, kill-all | Lead time | 25 | 139 / 749 | 193 / 643 | 187 / 649 | 188 / 650 | 1 |
| 4, kill-all | Ceremony | 120 | 237 / 3878 | 288 / 5777 | 284 / 5545 | 284 / 5545 | 0 |
| 4, kill-all | After the adoption | 5 | 96 / 170 | 177 / 417 | 166 / 408 | 166 / 408 | 0 |
| 4, kill-all | Idle | 5 | 107 / 176 | 166 / 336 | 156 / 332 | 156 / 332 | 0 |
