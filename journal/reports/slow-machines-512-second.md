# Where the time goes: 512 members

Validators: 704. Hosts: 64. Executable: 98a8681e8f9a. Protocol version 3, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 1s after `ceremony_start`.

Verified: 4928 keys, 3584 shares and 344960 rounds, counted per node. Addresses changed 2053 times.

![The members' progress, and the latency of rounds](slow-machines-512-second.svg)

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 512 | 2.57 / 3.64 / 5.76 | 2.29 / 2.71 / 4.78 | 1.85 | 2.6 | - | - | 2.13 / 2.47 / 2.87 |  |
| 2, none | 512 | 2.35 / 4.00 / 6.73 | 2.14 / 2.97 / 5.07 | 1.85 | 2.7 | - | - | 2.24 / 2.57 / 3.01 |  |
| 3, none | 512 | 2.18 / 4.14 / 6.18 | 2.00 / 3.19 / 4.99 | 1.85 | 2.7 | - | - | 1.95 / 2.72 / 3.31 |  |
| 4, stop | 342 | 4.64 / 4.70 / 5.21 | 4.32 / 4.60 / 4.67 | 1.85 | 2.5 | - | - | 1.82 / 2.03 / 2.61 | Dealing: 134, First agreement: 36 |
| 5, stop | 342 | 5.61 / 5.73 / 5.96 | 5.12 / 5.58 / 5.75 | 1.85 | 3.1 | - | - | 2.02 / 2.23 / 2.46 | Dealing: 145, First agreement: 25 |
| 6, kill-all | 512 | 8.66 / 9.75 / 11.71 | 8.09 / 8.49 / 10.21 | 6.00 | 1.7 | 6.06 | - | 2.54 / 2.74 / 3.41 | Dealing: 400, First agreement: 112 |
| 7, kill-all | 512 | 8.30 / 9.50 / 13.53 | 7.79 / 8.21 / 9.80 | 5.90 | 1.7 | 5.74 | - | 1.73 / 2.10 / 2.37 | Dealing: 400, First agreement: 112 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.25 s: 1 live members on a core of host-3, each with 512 dealings (a burn of 0s, a decryption of 78.166µs, 172 point additions of 764ns, and 11 KiB hashed at 758ns each) and 2564 signature checks of 52.525µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.48 s: 7 steps of 68.1 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.25 s: 1 live members on a core of host-3, each with 512 dealings (a burn of 0s, a decryption of 78.166µs, 172 point additions of 764ns, and 11 KiB hashed at 758ns each) and 2564 signature checks of 52.525µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.55 s: 7 steps of 78.9 ms, the least time in which a member hears from a quorum. |
| 3, none | CPU, 0.25 s: 1 live members on a core of host-3, each with 512 dealings (a burn of 0s, a decryption of 78.166µs, 172 point additions of 764ns, and 11 KiB hashed at 758ns each) and 2564 signature checks of 52.525µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.45 s: 7 steps of 63.7 ms, the least time in which a member hears from a quorum. |
| 4, stop | CPU, 0.25 s: 1 live members on a core of host-3, each with 512 dealings (a burn of 0s, a decryption of 78.166µs, 172 point additions of 764ns, and 11 KiB hashed at 758ns each) and 2564 signature checks of 52.525µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.43 s: 7 steps of 61.4 ms, the least time in which a member hears from a quorum. |
| 5, stop | CPU, 0.25 s: 1 live members on a core of host-3, each with 512 dealings (a burn of 0s, a decryption of 78.166µs, 172 point additions of 764ns, and 11 KiB hashed at 758ns each) and 2564 signature checks of 52.525µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.41 s: 7 steps of 58.7 ms, the least time in which a member hears from a quorum. |
| 6, kill-all | CPU, 0.25 s: 1 live members on a core of host-3, each with 512 dealings (a burn of 0s, a decryption of 78.166µs, 172 point additions of 764ns, and 11 KiB hashed at 758ns each) and 2564 signature checks of 52.525µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.56 s: 7 steps of 79.4 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 4.15 s. |
| 7, kill-all | CPU, 0.25 s: 1 live members on a core of host-3, each with 512 dealings (a burn of 0s, a decryption of 78.166µs, 172 point additions of 764ns, and 11 KiB hashed at 758ns each) and 2564 signature checks of 52.525µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.50 s: 7 steps of 71.7 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 4.06 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest rounds | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 2.13 / 2.47 / 2.87 | - | 1.30 / 1.66 / 3.17 | 1.71 / 3.54 / 5.65 | 1.71 / 3.64 / 5.76 | 2.06 / 3.64 / 5.76 | 2.32 / 3.64 / 5.76 | 2.57 / 3.64 / 5.76 | 0, 0 | 2.65 / 2.97 / 4.31 | - |
| 2, none | 2.24 / 2.57 / 3.01 | - | 1.17 / 1.59 / 2.56 | 1.58 / 3.86 / 6.73 | 1.58 / 4.00 / 6.73 | 1.88 / 4.00 / 6.73 | 2.12 / 4.00 / 6.73 | 2.35 / 4.00 / 6.73 | 0, 0 | 2.43 / 2.62 / 3.20 | - |
| 3, none | 1.95 / 2.72 / 3.31 | - | 1.13 / 1.46 / 2.52 | 1.49 / 4.02 / 6.18 | 1.49 / 4.14 / 6.18 | 1.75 / 4.14 / 6.18 | 1.97 / 4.14 / 6.18 | 2.18 / 4.14 / 6.18 | 0, 0 | 2.26 / 2.43 / 3.93 | - |
| 4, stop | 1.82 / 2.03 / 2.61 | - | 1.18 / 1.50 / 2.19 | 2.41 / 2.63 / 3.75 | 2.41 / 2.63 / 3.86 | 3.93 / 3.99 / 4.13 | 4.28 / 4.41 / 4.54 | 4.64 / 4.70 / 5.21 | 0, 0 | 4.75 / 5.15 / 6.37 | 0.93 / 2.24 / 5.34 |
| 5, stop | 2.02 / 2.23 / 2.46 | - | 1.23 / 1.60 / 2.07 | 2.60 / 2.76 / 4.23 | 2.60 / 2.81 / 4.46 | 4.59 / 4.62 / 4.84 | 5.14 / 5.33 / 5.53 | 5.61 / 5.73 / 5.96 | 0, 0 | 5.71 / 5.97 / 7.26 | 0.91 / 2.19 / 4.26 |
| 6, kill-all | 2.54 / 2.74 / 3.41 | 5.25 / never / never | 6.95 / 8.15 / 11.04 | 7.82 / 9.52 / 11.57 | 7.82 / 9.75 / 11.71 | 8.18 / 9.75 / 11.71 | 8.41 / 9.75 / 11.71 | 8.66 / 9.75 / 11.71 | 0, 0 | 8.74 / 9.00 / 9.57 | - |
| 7, kill-all | 1.73 / 2.10 / 2.37 | 5.59 / never / never | 6.66 / 8.11 / 11.16 | 7.43 / 9.34 / 13.38 | 7.43 / 9.49 / 13.53 | 7.78 / 9.49 / 13.53 | 8.05 / 9.50 / 13.53 | 8.30 / 9.50 / 13.53 | 0, 0 | 8.39 / 8.73 / 9.85 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 1.34 | 29 | 13 | 12 | 18 | 1 | 28 | dealings |
| 1, first | First agreement | 0.72 | 30 | 7 | 13 | 18 | 1 | 31 | a proposal and votes |
| 1, first | Verifying | 0.03 | 44 | 10 | 11 | 22 | 1 | 12 | agreed dealings that it lacks |
| 1, first | Reporting | 0.25 | 26 | 6 | 14 | 20 | 1 | 34 | a quorum's reports |
| 1, first | Second agreement | 0.22 | 28 | 6 | 12 | 21 | 1 | 32 | a proposal and votes |
| 1, first | Confirming (key) | 0.20 | 29 | 6 | 15 | 19 | 1 | 30 | a quorum's confirmations |
| 1, first | **All** | 2.75 | 29 | 10 | 13 | 18 | 1 | 30 |  |
| 2, none | Dealing | 1.24 | 32 | 8 | 13 | 17 | 1 | 30 | dealings |
| 2, none | First agreement | 0.78 | 31 | 6 | 14 | 17 | 1 | 31 | a proposal and votes |
| 2, none | Verifying | 0.03 | 46 | 9 | 10 | 19 | 2 | 15 | agreed dealings that it lacks |
| 2, none | Reporting | 0.20 | 32 | 6 | 17 | 13 | 1 | 31 | a quorum's reports |
| 2, none | Second agreement | 0.21 | 32 | 6 | 16 | 14 | 1 | 32 | a proposal and votes |
| 2, none | Confirming (key) | 0.16 | 33 | 6 | 17 | 13 | 1 | 30 | a quorum's confirmations |
| 2, none | **All** | 2.61 | 32 | 7 | 14 | 16 | 1 | 30 |  |
| 3, none | Dealing | 1.18 | 33 | 7 | 14 | 14 | 1 | 31 | dealings |
| 3, none | First agreement | 0.80 | 31 | 6 | 14 | 17 | 1 | 31 | a proposal and votes |
| 3, none | Verifying | 0.02 | 51 | 7 | 11 | 13 | 1 | 16 | agreed dealings that it lacks |
| 3, none | Reporting | 0.17 | 36 | 7 | 18 | 13 | 1 | 26 | a quorum's reports |
| 3, none | Second agreement | 0.19 | 34 | 7 | 17 | 14 | 1 | 27 | a proposal and votes |
| 3, none | Confirming (key) | 0.15 | 34 | 6 | 18 | 13 | 1 | 27 | a quorum's confirmations |
| 3, none | **All** | 2.51 | 33 | 7 | 15 | 15 | 1 | 30 |  |
| 4, stop | Dealing | 1.21 | 32 | 6 | 12 | 16 | 1 | 33 | dealings |
| 4, stop | First agreement | 1.27 | 19 | 4 | 9 | 11 | 1 | 57 | a proposal and votes |
| 4, stop | Verifying | 0.01 | 29 | 5 | 9 | 18 | 2 | 38 | agreed dealings that it lacks |
| 4, stop | Reporting | 1.49 | 8 | 2 | 6 | 8 | 1 | 75 | a quorum's reports |
| 4, stop | Second agreement | 0.37 | 19 | 4 | 7 | 12 | 1 | 57 | a proposal and votes |
| 4, stop | Confirming (key) | 0.34 | 18 | 3 | 9 | 12 | 1 | 57 | a quorum's confirmations |
| 4, stop | **All** | 4.70 | 19 | 4 | 9 | 12 | 1 | 56 |  |
| 5, stop | Dealing | 1.28 | 31 | 9 | 11 | 18 | 1 | 30 | dealings |
| 5, stop | First agreement | 1.37 | 18 | 4 | 8 | 15 | 1 | 55 | a proposal and votes |
| 5, stop | Verifying | 0.01 | 33 | 6 | 7 | 25 | 1 | 28 | agreed dealings that it lacks |
| 5, stop | Reporting | 1.96 | 7 | 2 | 6 | 8 | 1 | 77 | a quorum's reports |
| 5, stop | Second agreement | 0.55 | 15 | 3 | 7 | 13 | 1 | 61 | a proposal and votes |
| 5, stop | Confirming (key) | 0.52 | 13 | 3 | 8 | 12 | 1 | 63 | a quorum's confirmations |
| 5, stop | **All** | 5.69 | 17 | 4 | 8 | 13 | 1 | 58 |  |
| 6, kill-all | Dealing | 5.89 | 23 | 4 | 16 | 10 | 1 | 46 | dealings |
| 6, kill-all | First agreement | 2.27 | 23 | 5 | 16 | 10 | 1 | 46 | a proposal and votes |
| 6, kill-all | Verifying | 0.04 | 55 | 8 | 15 | 16 | 1 | 5 | agreed dealings that it lacks |
| 6, kill-all | Reporting | 0.24 | 37 | 7 | 19 | 12 | 0 | 24 | a quorum's reports |
| 6, kill-all | Second agreement | 0.20 | 41 | 7 | 19 | 14 | 0 | 19 | a proposal and votes |
| 6, kill-all | Confirming (key) | 0.19 | 38 | 7 | 19 | 14 | 1 | 21 | a quorum's confirmations |
| 6, kill-all | **All** | 8.83 | 24 | 5 | 16 | 10 | 1 | 44 |  |
| 7, kill-all | Dealing | 5.74 | 23 | 4 | 15 | 9 | 0 | 48 | dealings |
| 7, kill-all | First agreement | 2.09 | 23 | 5 | 16 | 11 | 1 | 44 | a proposal and votes |
| 7, kill-all | Verifying | 0.04 | 56 | 8 | 18 | 11 | 1 | 7 | agreed dealings that it lacks |
| 7, kill-all | Reporting | 0.27 | 31 | 6 | 17 | 15 | 1 | 29 | a quorum's reports |
| 7, kill-all | Second agreement | 0.20 | 38 | 7 | 18 | 14 | 1 | 21 | a proposal and votes |
| 7, kill-all | Confirming (key) | 0.19 | 38 | 7 | 20 | 14 | 1 | 20 | a quorum's confirmations |
| 7, kill-all | **All** | 8.52 | 24 | 5 | 16 | 10 | 1 | 45 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | a slower machine (steal time): 0.80 s more than the first half | 0.80 / 0.97 | 0.25 / 0.32 | 0.37 / 0.44 | 0.28 / 1.09 | 0.02 / 0.05 | 0.80 / 1.42 | 17.2 / 16.4 | Of 52, 0 restarted, 51 have a limited link, 6 run on host-16 |
| 2, none | a slower machine (steal time): 1.00 s more than the first half | 0.81 / 1.12 | 0.18 / 0.26 | 0.36 / 0.47 | 0.24 / 1.24 | 0.02 / 0.09 | 0.68 / 1.50 | 17.4 / 16.4 | Of 52, 0 restarted, 52 have a limited link, 6 run on host-38 |
| 3, none | waiting for others or for their links: 1.09 s more than the first half | 0.81 / 1.12 | 0.16 / 0.24 | 0.35 / 0.58 | 0.24 / 1.11 | 0.02 / 0.08 | 0.56 / 1.65 | 17.5 / 16.7 | Of 52, 0 restarted, 52 have a limited link, 7 run on host-39 |
| 4, stop | a slower machine (steal time): 1.13 s more than the first half | 0.87 / 0.97 | 0.17 / 0.24 | 0.42 / 0.29 | 0.44 / 1.57 | 0.03 / 0.07 | 2.73 / 1.71 | 16.7 / 16.1 | Of 35, 0 restarted, 7 have a limited link, 5 run on host-29 |
| 5, stop | a slower machine (steal time): 0.94 s more than the first half | 0.93 / 0.98 | 0.21 / 0.26 | 0.47 / 0.40 | 0.51 / 1.44 | 0.04 / 0.07 | 3.48 / 2.67 | 16.6 / 16.6 | Of 35, 0 restarted, 7 have a limited link, 6 run on host-6 |
| 6, kill-all | a slower machine (steal time): 2.05 s more than the first half | 2.10 / 2.39 | 0.39 / 0.51 | 1.45 / 1.42 | 0.50 / 2.55 | 0.04 / 0.08 | 4.13 / 3.44 | 6.1 / 16.0 | Of 52, 52 restarted, 24 have a limited link, 8 run on host-37 |
| 7, kill-all | a slower machine (steal time): 2.11 s more than the first half | 2.07 / 2.35 | 0.39 / 0.52 | 1.37 / 1.32 | 0.51 / 2.62 | 0.04 / 0.11 | 3.90 / 3.73 | 6.0 / 16.9 | Of 52, 52 restarted, 36 have a limited link, 8 run on host-21 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 1.95 / 2.74 | 14.8 / 46.9 | 17.4 / 20.6 | 33 / 45 | 80 / 101 | 258 / 287 | 0 / 0 | 0 / 0 |
| 2, none | 1.85 / 3.14 | 15.3 / 53.4 | 17.4 / 19.4 | 69 / 98 | 86 / 102 | 93 / 287 | 0 / 0 | 0 / 0 |
| 3, none | 1.84 / 3.49 | 16.3 / 46.4 | 17.5 / 20.9 | 69 / 94 | 90 / 112 | 90 / 288 | 0 / 0 | 0 / 0 |
| 4, stop | 1.92 / 2.81 | 17.3 / 47.0 | 17.4 / 19.0 | 78 / 90 | 89 / 112 | 151 / 290 | 0 / 0 | 0 / 0 |
| 5, stop | 2.04 / 3.19 | 17.2 / 48.3 | 17.4 / 18.2 | 92 / 99 | 93 / 129 | 140 / 289 | 0 / 0 | 0 / 0 |
| 6, kill-all | 3.44 / 5.15 | 7.4 / 37.2 | 8.0 / 26.6 | 43 / 64 | 89 / 127 | 410 / 615 | 0 / 0 | 0 / 0 |
| 7, kill-all | 3.33 / 4.72 | 7.7 / 45.4 | 8.1 / 26.4 | 41 / 77 | 89 / 109 | 362 / 555 | 0 / 0 | 0 / 0 |

| Epoch | Dealings that the mean restarted member lacked, MiB | Received since its restart, MiB | Received / lacked |
|---|---|---|---|
| 6, kill-all | 9.79 | 9.67 | 0.99 |
| 7, kill-all | 10.00 | 9.67 | 0.97 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 195 / 197 | 15506.4 / 15654.9 | 3.5 |
| 1, first | `ceremony_batch` | 2381 / 2328 | 417.3 / 409.5 | 0.0 |
| 1, first | `ceremony_dealing_status` | 1606 / 1599 | 106.7 / 105.8 | 0.0 |
| 1, first | `gossip` | 228 / 234 | 74.0 / 64.1 | 52.3 |
| 1, first | `ceremony_inventory` | 291 / 290 | 57.2 / 56.2 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 7 / 7 | 30.9 / 30.9 | 0.0 |
| 1, first | `ceremony_inventory_request` | 291 / 291 | 12.1 / 12.1 | 0.0 |
| 1, first | `member` | 651 / 651 | 11.3 / 11.3 | 0.0 |
| 1, first | `gossip_topic` | 41 / 41 | 0.9 / 0.9 | 1.9 |
| 1, first | `ceremony_fetch_request` | 6 / 6 | 0.7 / 0.7 | 0.0 |
| 1, first | `ceremony_liveness_check` | 9 / 9 | 0.3 / 0.3 | 0.0 |
| 1, first | `ceremony_relay_request` | 2 / 2 | 0.1 / 0.1 | 0.0 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 92.5 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 3246.9 |
| 2, none | `ceremony_dealing` | 199 / 205 | 15438.2 / 15944.3 | 3.3 |
| 2, none | `ceremony_batch` | 2318 / 2246 | 407.3 / 396.7 | 0.0 |
| 2, none | `ceremony_dealing_status` | 1609 / 1600 | 106.7 / 105.5 | 0.0 |
| 2, none | `ceremony_inventory` | 333 / 331 | 99.4 / 97.1 | 0.0 |
| 2, none | `gossip` | 221 / 234 | 86.6 / 77.5 | 49.7 |
| 2, none | `beacon_partial_signature` | 269 / 265 | 53.0 / 52.2 | 0.0 |
| 2, none | `ceremony_fetch_reply` | 6 / 6 | 38.4 / 38.4 | 0.0 |
| 2, none | `member` | 711 / 711 | 27.5 / 27.5 | 0.0 |
| 2, none | `beacon_group_signature` | 174 / 176 | 17.7 / 17.9 | 30.2 |
| 2, none | `gossip_topic` | 180 / 199 | 15.1 / 17.2 | 28.2 |
| 2, none | `ceremony_inventory_request` | 333 / 333 | 13.8 / 13.9 | 0.0 |
| 2, none | `ceremony_fetch_request` | 5 / 5 | 0.6 / 0.6 | 0.0 |
| 2, none | `ceremony_relay_request` | 7 / 7 | 0.4 / 0.4 | 0.0 |
| 2, none | `ceremony_liveness_check` | 4 / 4 | 0.2 / 0.2 | 0.0 |
| 2, none | `beacon_highest_round` | 3 / 3 | 0.0 / 0.0 | 0.1 |
| 2, none | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 86.5 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 2148.6 |
| 3, none | `ceremony_dealing` | 201 / 208 | 15440.6 / 16126.5 | 3.3 |
| 3, none | `ceremony_batch` | 2334 / 2255 | 409.6 / 398.1 | 0.0 |
| 3, none | `ceremony_inventory` | 347 / 367 | 115.2 / 135.5 | 0.0 |
| 3, none | `ceremony_dealing_status` | 1611 / 1601 | 107.0 / 105.7 | 0.0 |
| 3, none | `gossip` | 220 / 230 | 87.5 / 77.9 | 49.8 |
| 3, none | `beacon_partial_signature` | 266 / 276 | 52.6 / 54.4 | 0.0 |
| 3, none | `ceremony_fetch_reply` | 5 / 5 | 33.6 / 33.4 | 0.0 |
| 3, none | `member` | 730 / 733 | 27.9 / 28.0 | 0.0 |
| 3, none | `beacon_group_signature` | 189 / 188 | 19.2 / 19.1 | 32.3 |
| 3, none | `gossip_topic` | 184 / 204 | 15.5 / 17.7 | 29.2 |
| 3, none | `ceremony_inventory_request` | 369 / 347 | 15.4 / 14.4 | 0.0 |
| 3, none | `ceremony_fetch_request` | 5 / 5 | 0.5 / 0.5 | 0.0 |
| 3, none | `ceremony_relay_request` | 5 / 5 | 0.3 / 0.3 | 0.0 |
| 3, none | `ceremony_liveness_check` | 6 / 6 | 0.2 / 0.2 | 0.0 |
| 3, none | `beacon_highest_round` | 12 / 12 | 0.1 / 0.1 | 0.6 |
| 3, none | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 3, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 83.6 |
| 3, none | `link` | 0 / 0 | 0.0 / 0.0 | 2161.2 |
| 4, stop | `ceremony_dealing` | 199 / 193 | 16454.7 / 15449.0 | 3.4 |
| 4, stop | `ceremony_batch` | 2552 / 1738 | 457.0 / 312.3 | 0.0 |
| 4, stop | `ceremony_dealing_status` | 1617 / 1588 | 107.3 / 104.1 | 0.0 |
| 4, stop | `gossip` | 272 / 258 | 95.5 / 76.5 | 44.0 |
| 4, stop | `ceremony_inventory` | 258 / 324 | 64.0 / 89.9 | 0.0 |
| 4, stop | `beacon_partial_signature` | 224 / 214 | 44.1 / 42.2 | 0.0 |
| 4, stop | `member` | 729 / 724 | 27.3 / 27.2 | 0.0 |
| 4, stop | `ceremony_fetch_reply` | 20 / 20 | 20.3 / 20.3 | 0.0 |
| 4, stop | `gossip_topic` | 202 / 254 | 17.2 / 23.2 | 37.1 |
| 4, stop | `beacon_group_signature` | 169 / 155 | 17.1 / 15.7 | 26.4 |
| 4, stop | `ceremony_inventory_request` | 344 / 258 | 14.3 / 10.7 | 0.0 |
| 4, stop | `ceremony_fetch_request` | 19 / 19 | 2.0 / 2.0 | 0.0 |
| 4, stop | `ceremony_liveness_check` | 8 / 8 | 0.3 / 0.3 | 0.0 |
| 4, stop | `beacon_highest_round` | 16 / 14 | 0.1 / 0.1 | 0.7 |
| 4, stop | `ceremony_relay_request` | 1 / 1 | 0.1 / 0.1 | 0.0 |
| 4, stop | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 4, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 74.6 |
| 4, stop | `link` | 0 / 0 | 0.0 / 0.0 | 2426.5 |
| 5, stop | `ceremony_dealing` | 196 / 193 | 16032.6 / 15702.0 | 3.5 |
| 5, stop | `ceremony_batch` | 2549 / 1741 | 456.3 / 311.9 | 0.0 |
| 5, stop | `ceremony_dealing_status` | 1616 / 1587 | 107.5 / 104.3 | 0.0 |
| 5, stop | `gossip` | 291 / 253 | 104.0 / 83.3 | 46.6 |
| 5, stop | `ceremony_inventory` | 273 / 332 | 76.5 / 97.9 | 0.0 |
| 5, stop | `beacon_partial_signature` | 233 / 209 | 46.0 / 41.2 | 0.0 |
| 5, stop | `member` | 736 / 755 | 27.5 / 27.9 | 0.0 |
| 5, stop | `gossip_topic` | 225 / 282 | 19.6 / 26.0 | 41.9 |
| 5, stop | `ceremony_fetch_reply` | 28 / 28 | 21.0 / 20.4 | 0.0 |
| 5, stop | `beacon_group_signature` | 180 / 158 | 18.2 / 16.0 | 26.9 |
| 5, stop | `ceremony_inventory_request` | 353 / 273 | 14.7 / 11.4 | 0.0 |
| 5, stop | `ceremony_fetch_request` | 27 / 27 | 3.0 / 3.0 | 0.0 |
| 5, stop | `ceremony_liveness_check` | 6 / 6 | 0.2 / 0.2 | 0.0 |
| 5, stop | `beacon_highest_round` | 29 / 28 | 0.2 / 0.2 | 1.4 |
| 5, stop | `ceremony_relay_request` | 2 / 3 | 0.1 / 0.1 | 0.0 |
| 5, stop | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 5, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 74.5 |
| 5, stop | `link` | 0 / 0 | 0.0 / 0.0 | 2430.9 |
| 6, kill-all | `ceremony_dealing` | 122 / 122 | 7674.2 / 7643.2 | 1.5 |
| 6, kill-all | `ceremony_batch` | 2662 / 2600 | 610.7 / 600.1 | 6.4 |
| 6, kill-all | `gossip` | 351 / 351 | 336.3 / 327.2 | 73.6 |
| 6, kill-all | `ceremony_inventory` | 462 / 456 | 204.8 / 199.4 | 0.0 |
| 6, kill-all | `ceremony_dealing_status` | 1329 / 1315 | 147.5 / 145.8 | 0.0 |
| 6, kill-all | `ceremony_fetch_reply` | 58 / 58 | 63.4 / 63.3 | 0.0 |
| 6, kill-all | `beacon_partial_signature` | 241 / 241 | 47.5 / 47.5 | 2.4 |
| 6, kill-all | `beacon_group_signature` | 266 / 263 | 27.0 / 26.8 | 45.4 |
| 6, kill-all | `member` | 628 / 622 | 25.8 / 25.5 | 0.0 |
| 6, kill-all | `gossip_topic` | 501 / 503 | 25.1 / 26.1 | 48.8 |
| 6, kill-all | `ceremony_inventory_request` | 462 / 462 | 19.3 / 19.2 | 0.0 |
| 6, kill-all | `ceremony_fetch_request` | 43 / 43 | 4.1 / 4.1 | 0.0 |
| 6, kill-all | `beacon_request` | 199 / 197 | 2.0 / 2.0 | 11.4 |
| 6, kill-all | `ceremony_relay_request` | 14 / 14 | 1.3 / 1.3 | 0.0 |
| 6, kill-all | `beacon_relayed_partial` | 5 / 5 | 1.1 / 1.0 | 0.0 |
| 6, kill-all | `beacon_highest_round` | 98 / 109 | 0.8 / 0.8 | 5.6 |
| 6, kill-all | `ceremony_liveness_check` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 6, kill-all | `deferred` | 0 / 0 | 0.0 / 0.0 | 135.1 |
| 6, kill-all | `link` | 0 / 0 | 0.0 / 0.0 | 3944.5 |
| 7, kill-all | `ceremony_dealing` | 122 / 125 | 7628.8 / 7828.7 | 1.5 |
| 7, kill-all | `ceremony_batch` | 2599 / 2525 | 570.1 / 557.4 | 5.9 |
| 7, kill-all | `gossip` | 308 / 296 | 214.4 / 201.2 | 65.1 |
| 7, kill-all | `ceremony_inventory` | 461 / 450 | 210.3 / 199.7 | 0.0 |
| 7, kill-all | `ceremony_dealing_status` | 1324 / 1310 | 146.9 / 145.3 | 0.0 |
| 7, kill-all | `ceremony_fetch_reply` | 58 / 58 | 79.3 / 78.7 | 0.0 |
| 7, kill-all | `beacon_partial_signature` | 252 / 254 | 49.7 / 50.1 | 2.6 |
| 7, kill-all | `beacon_group_signature` | 284 / 286 | 28.9 / 29.0 | 51.0 |
| 7, kill-all | `gossip_topic` | 528 / 528 | 25.2 / 26.1 | 49.8 |
| 7, kill-all | `member` | 624 / 620 | 25.6 / 25.4 | 0.0 |
| 7, kill-all | `ceremony_inventory_request` | 458 / 461 | 19.1 / 19.2 | 0.0 |
| 7, kill-all | `ceremony_fetch_request` | 48 / 48 | 4.5 / 4.5 | 0.0 |
| 7, kill-all | `beacon_request` | 227 / 223 | 2.3 / 2.3 | 13.3 |
| 7, kill-all | `beacon_relayed_partial` | 9 / 9 | 1.8 / 1.9 | 0.0 |
| 7, kill-all | `beacon_highest_round` | 121 / 144 | 0.9 / 1.1 | 7.4 |
| 7, kill-all | `ceremony_relay_request` | 10 / 10 | 0.9 / 0.9 | 0.0 |
| 7, kill-all | `ceremony_liveness_check` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 7, kill-all | `deferred` | 0 / 0 | 0.0 / 0.0 | 136.8 |
| 7, kill-all | `link` | 0 / 0 | 0.0 / 0.0 | 3894.9 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 4 | 72 / 140 | 75 / 173 | 73 / 158 | 73 / 131 | 3 |
| 1, first | Idle | 4 | 69 / 115 | 72 / 154 | 70 / 133 | 69 / 113 | 3 |
| 2, none | Lead time | 25 | 78 / 317 | 81 / 341 | 79 / 325 | 76 / 265 | 6 |
| 2, none | Ceremony | 17 | 97 / 275 | 100 / 311 | 98 / 288 | 94 / 213 | 12 |
| 2, none | After the adoption | 4 | 74 / 372 | 76 / 462 | 74 / 372 | 71 / 144 | 11 |
| 2, none | Idle | 4 | 70 / 191 | 72 / 197 | 71 / 192 | 70 / 128 | 6 |
| 3, none | Lead time | 25 | 75 / 283 | 77 / 305 | 76 / 289 | 75 / 250 | 4 |
| 3, none | Ceremony | 15 | 97 / 246 | 101 / 265 | 98 / 254 | 97 / 210 | 10 |
| 3, none | After the adoption | 4 | 77 / 142 | 79 / 170 | 78 / 153 | 76 / 129 | 12 |
| 3, none | Idle | 4 | 69 / 119 | 72 / 155 | 70 / 138 | 69 / 119 | 3 |
| 4, stop | Lead time | 25 | 74 / 290 | 77 / 318 | 75 / 300 | 73 / 285 | 6 |
| 4, stop | Ceremony | 13 | 106 / 251 | 111 / 312 | 108 / 279 | 106 / 226 | 17 |
| 4, stop | The 15 s after the stop | 38 | 88 / 191 | 94 / 216 | 90 / 199 | 87 / 190 | 5 |
| 4, stop | After the adoption | 4 | 117 / 844 | 122 / 546 | 119 / 737 | 112 / 270 | 16 |
| 4, stop | Idle | 4 | 78 / 172 | 79 / 195 | 78 / 172 | 75 / 149 | 11 |
| 5, stop | Lead time | 25 | 77 / 286 | 80 / 315 | 78 / 297 | 74 / 247 | 7 |
| 5, stop | Ceremony | 15 | 111 / 254 | 115 / 290 | 112 / 266 | 109 / 245 | 14 |
| 5, stop | The 15 s after the stop | 38 | 90 / 193 | 94 / 218 | 91 / 200 | 88 / 193 | 5 |
| 5, stop | After the adoption | 4 | 110 / 958 | 119 / 856 | 113 / 953 | 106 / 252 | 15 |
| 5, stop | Idle | 4 | 80 / 423 | 83 / 513 | 81 / 423 | 75 / 149 | 13 |
| 6, kill-all | Lead time | 25 | 76 / 324 | 80 / 358 | 77 / 336 | 72 / 228 | 8 |
| 6, kill-all | Ceremony | 29 | 115 / 1573 | 119 / 1482 | 116 / 1552 | 108 / 1490 | 11 |
| 6, kill-all | After the adoption | 4 | 73 / 134 | 74 / 138 | 74 / 134 | 72 / 117 | 7 |
| 6, kill-all | Idle | 4 | 68 / 122 | 70 / 122 | 69 / 122 | 68 / 112 | 4 |
| 7, kill-all | Lead time | 25 | 70 / 266 | 72 / 262 | 70 / 266 | 70 / 258 | 2 |
| 7, kill-all | Ceremony | 34 | 105 / 1392 | 108 / 1316 | 106 / 1367 | 104 / 1358 | 9 |
| 7, kill-all | After the adoption | 4 | 81 / 187 | 85 / 200 | 82 / 190 | 75 / 119 | 19 |
| 7, kill-all | Idle | 4 | 72 / 132 | 74 / 134 | 72 / 132 | 72 / 124 | 5 |
