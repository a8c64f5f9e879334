# Where the time goes: 1000 members

Validators: 1375. Hosts: 125. Executable: d90aa616991f. Protocol version 3, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 2s after `ceremony_start`.

Verified: 9625 keys, 7000 shares and 741125 rounds, counted per node. Addresses changed 2225 times.

**Epoch 1 was adopted after 15s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

**Epoch 2 was adopted after 15s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

**Epoch 3 was adopted after 15s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

**Epoch 4 was adopted after 15s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

**Epoch 6 was adopted after 28s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

![The members' progress, and the latency of rounds](freeze-1000.svg)

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 1000 | 9.02 / 9.92 / 59.28 | 8.20 / 8.74 / 23.38 | 0.77 | 30.5 | - | - | 11.53 / 13.23 / 19.71 |  |
| 2, none | 1000 | 9.04 / 9.91 / 104.16 | 8.65 / 8.89 / 56.84 | 0.77 | 74.2 | - | - | 6.81 / 9.61 / 13.10 |  |
| 3, none | 1000 | 4.85 / 6.01 / 94.29 | 4.52 / 4.94 / 58.04 | 0.77 | 75.7 | - | - | 13.54 / never / never |  |
| 4, none | 1000 | 7.97 / 8.77 / 163.79 | 7.58 / 7.87 / 118.84 | 0.77 | 155.1 | - | - | 10.95 / 13.13 / 15.40 |  |
| 5, stop | 667 | 13.07 / 13.27 / 13.76 | 12.67 / 13.03 / 13.18 | 0.77 | 17.2 | - | - | 6.39 / 7.67 / 10.10 | Dealing: 333 |
| 6, none | 1000 | 13.52 / 14.63 / 64.96 | 12.49 / 13.16 / 44.18 | 48.68 | 0.9 | -3.73 | - | 6.10 / 6.94 / 7.67 | Dealing: 328 |
| 7, none | 1000 | 12.28 / 15.32 / 34.77 | 11.67 / 13.98 / 27.29 | 8.11 | 3.4 | 19.94 | - | 6.07 / 8.33 / 11.21 | Confirming (key): 56, Dealing: 82, First agreement: 164, Reporting: 235, Second agreement: 359, Verifying: 104 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.77 s: 1 live members on a core of host-40, each with 1000 dealings (a burn of 0s, a decryption of 78.743µs, 334 point additions of 858ns, and 21 KiB hashed at 684ns each) and 5002 signature checks of 77.316µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.57 s: 7 steps of 81.9 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.77 s: 1 live members on a core of host-40, each with 1000 dealings (a burn of 0s, a decryption of 78.743µs, 334 point additions of 858ns, and 21 KiB hashed at 684ns each) and 5002 signature checks of 77.316µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.57 s: 7 steps of 81.4 ms, the least time in which a member hears from a quorum. |
| 3, none | CPU, 0.77 s: 1 live members on a core of host-40, each with 1000 dealings (a burn of 0s, a decryption of 78.743µs, 334 point additions of 858ns, and 21 KiB hashed at 684ns each) and 5002 signature checks of 77.316µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.56 s: 7 steps of 79.5 ms, the least time in which a member hears from a quorum. |
| 4, none | CPU, 0.77 s: 1 live members on a core of host-40, each with 1000 dealings (a burn of 0s, a decryption of 78.743µs, 334 point additions of 858ns, and 21 KiB hashed at 684ns each) and 5002 signature checks of 77.316µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.56 s: 7 steps of 79.5 ms, the least time in which a member hears from a quorum. |
| 5, stop | CPU, 0.77 s: 1 live members on a core of host-40, each with 999 dealings (a burn of 0s, a decryption of 78.743µs, 334 point additions of 858ns, and 21 KiB hashed at 684ns each) and 5001 signature checks of 77.316µs. Link: not counted, because no member has link_mbit. The dealings have 21.61 MB. Message delays, 0.56 s: 7 steps of 79.5 ms, the least time in which a member hears from a quorum. |
| 6, none | CPU, 0.77 s: 1 live members on a core of host-40, each with 1000 dealings (a burn of 0s, a decryption of 78.743µs, 334 point additions of 858ns, and 21 KiB hashed at 684ns each) and 5002 signature checks of 77.316µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.56 s: 7 steps of 79.5 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 47.91 s. |
| 7, none | CPU, 0.77 s: 1 live members on a core of host-40, each with 1000 dealings (a burn of 0s, a decryption of 78.743µs, 334 point additions of 858ns, and 21 KiB hashed at 684ns each) and 5002 signature checks of 77.316µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.56 s: 7 steps of 80.2 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 7.35 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest views | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 11.53 / 13.23 / 19.71 | - | 6.87 / 7.06 / 10.37 | 7.41 / 7.66 / 57.80 | 7.43 / 7.70 / 59.28 | 7.92 / 8.38 / 59.28 | 8.55 / 9.25 / 59.28 | 9.02 / 9.92 / 59.28 | 0, 0 | 9.20 / 10.15 / 12.51 | - |
| 2, none | 6.81 / 9.61 / 13.10 | - | 7.15 / 7.38 / 13.79 | 7.72 / 8.06 / 85.06 | 7.73 / 8.14 / 104.16 | 8.16 / 8.69 / 104.16 | 8.68 / 9.54 / 104.16 | 9.04 / 9.91 / 104.16 | 0, 0 | 9.23 / 9.86 / 16.75 | - |
| 3, none | 13.54 / never / never | - | 3.01 / 4.26 / 11.81 | 3.60 / 5.24 / 91.72 | 3.62 / 5.94 / 94.29 | 4.12 / 5.96 / 94.29 | 4.52 / 6.01 / 94.29 | 4.85 / 6.01 / 94.29 | 0, 0 | 5.02 / 5.41 / 25.19 | - |
| 4, none | 10.95 / 13.13 / 15.40 | - | 6.03 / 6.27 / 17.41 | 6.54 / 6.83 / 163.79 | 6.55 / 6.96 / 163.79 | 6.97 / 7.53 / 163.79 | 7.55 / 8.30 / 163.79 | 7.97 / 8.77 / 163.79 | 0, 0 | 8.14 / 8.88 / 12.45 | - |
| 5, stop | 6.39 / 7.67 / 10.10 | - | 4.78 / 4.91 / 8.64 | 9.89 / 10.00 / 10.72 | 9.89 / 10.00 / 10.72 | 10.95 / 11.01 / 12.05 | 12.32 / 12.45 / 12.81 | 13.07 / 13.27 / 13.76 | 0, 0 | 13.19 / 13.44 / 13.96 | 2.70 / 7.02 / 116.83 |
| 6, none | 6.10 / 6.94 / 7.67 | 0.00 / 0.00 / never | 4.80 / 10.92 / 26.83 | 12.11 / 13.53 / 64.64 | 12.11 / 13.53 / 64.96 | 12.56 / 14.05 / 64.96 | 13.11 / 14.49 / 64.96 | 13.52 / 14.63 / 64.96 | 1, 0 | 13.72 / 14.38 / 23.17 | - |
| 7, none | 6.07 / 8.33 / 11.21 | never / never / never | 2.50 / 3.42 / 32.24 | 3.10 / 14.60 / 32.24 | 3.16 / 15.32 / 34.77 | 11.33 / 15.32 / 34.77 | 11.98 / 15.32 / 34.77 | 12.28 / 15.32 / 34.77 | 0, 0 | 12.51 / 12.99 / 18.96 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 6.94 | 22 | 8 | 11 | 14 | 1 | 44 | dealings |
| 1, first | First agreement | 0.61 | 40 | 8 | 16 | 17 | 1 | 19 | a proposal and votes |
| 1, first | Verifying | 0.03 | 59 | 8 | 16 | 14 | 0 | 3 | agreed dealings that it lacks |
| 1, first | Reporting | 0.51 | 34 | 7 | 18 | 20 | 1 | 20 | a quorum's reports |
| 1, first | Second agreement | 0.67 | 34 | 7 | 18 | 19 | 1 | 22 | a proposal and votes |
| 1, first | Confirming (key) | 0.51 | 35 | 6 | 19 | 14 | 1 | 25 | a quorum's confirmations |
| 1, first | **All** | 9.27 | 26 | 8 | 13 | 15 | 1 | 38 |  |
| 2, none | Dealing | 7.25 | 23 | 7 | 13 | 10 | 1 | 46 | dealings |
| 2, none | First agreement | 0.62 | 45 | 9 | 23 | 10 | 0 | 13 | a proposal and votes |
| 2, none | Verifying | 0.03 | 64 | 11 | 15 | 9 | 0 | 1 | agreed dealings that it lacks |
| 2, none | Reporting | 0.45 | 46 | 10 | 23 | 10 | 0 | 11 | a quorum's reports |
| 2, none | Second agreement | 0.55 | 44 | 10 | 23 | 10 | 0 | 13 | a proposal and votes |
| 2, none | Confirming (key) | 0.37 | 44 | 8 | 22 | 9 | 0 | 17 | a quorum's confirmations |
| 2, none | **All** | 9.27 | 28 | 8 | 15 | 10 | 1 | 39 |  |
| 3, none | Dealing | 3.24 | 45 | 10 | 18 | 15 | 1 | 11 | dealings |
| 3, none | First agreement | 0.67 | 49 | 9 | 19 | 9 | 0 | 13 | a proposal and votes |
| 3, none | Verifying | 0.15 | 61 | 9 | 21 | 8 | 0 | 1 | agreed dealings that it lacks |
| 3, none | Reporting | 0.37 | 47 | 10 | 21 | 8 | 0 | 15 | a quorum's reports |
| 3, none | Second agreement | 0.36 | 47 | 10 | 20 | 7 | 0 | 15 | a proposal and votes |
| 3, none | Confirming (key) | 0.27 | 48 | 9 | 21 | 7 | 1 | 14 | a quorum's confirmations |
| 3, none | **All** | 5.05 | 46 | 10 | 18 | 13 | 1 | 12 |  |
| 4, none | Dealing | 6.15 | 28 | 9 | 14 | 9 | 1 | 39 | dealings |
| 4, none | First agreement | 0.55 | 46 | 9 | 21 | 9 | 0 | 15 | a proposal and votes |
| 4, none | Verifying | 0.03 | 61 | 11 | 13 | 13 | 0 | 2 | agreed dealings that it lacks |
| 4, none | Reporting | 0.43 | 43 | 8 | 23 | 11 | 0 | 15 | a quorum's reports |
| 4, none | Second agreement | 0.57 | 41 | 7 | 23 | 10 | 1 | 18 | a proposal and votes |
| 4, none | Confirming (key) | 0.40 | 43 | 7 | 24 | 8 | 1 | 18 | a quorum's confirmations |
| 4, none | **All** | 8.14 | 32 | 8 | 16 | 9 | 1 | 33 |  |
| 5, stop | Dealing | 4.67 | 33 | 7 | 13 | 10 | 1 | 36 | dealings |
| 5, stop | First agreement | 5.38 | 10 | 2 | 7 | 7 | 1 | 73 | a proposal and votes |
| 5, stop | Verifying | 0.00 | - | - | - | - | - | - | agreed dealings that it lacks |
| 5, stop | Reporting | 1.06 | 18 | 3 | 8 | 8 | 1 | 62 | a quorum's reports |
| 5, stop | Second agreement | 1.39 | 15 | 3 | 8 | 8 | 1 | 65 | a proposal and votes |
| 5, stop | Confirming (key) | 0.79 | 19 | 3 | 10 | 7 | 1 | 60 | a quorum's confirmations |
| 5, stop | **All** | 13.30 | 20 | 4 | 10 | 9 | 1 | 57 |  |
| 6, none | Dealing | 5.78 | 41 | 9 | 22 | 12 | 0 | 16 | dealings |
| 6, none | First agreement | 5.67 | 27 | 6 | 17 | 15 | 1 | 34 | a proposal and votes |
| 6, none | Verifying | 0.01 | 65 | 8 | 17 | 6 | 0 | 3 | agreed dealings that it lacks |
| 6, none | Reporting | 0.43 | 43 | 8 | 20 | 16 | 0 | 13 | a quorum's reports |
| 6, none | Second agreement | 0.52 | 43 | 7 | 21 | 14 | 0 | 14 | a proposal and votes |
| 6, none | Confirming (key) | 0.39 | 44 | 7 | 23 | 11 | 1 | 15 | a quorum's confirmations |
| 6, none | **All** | 12.78 | 35 | 8 | 20 | 14 | 1 | 24 |  |
| 7, none | Dealing | 3.19 | 47 | 9 | 21 | 13 | 1 | 8 | dealings |
| 7, none | First agreement | 1.56 | 50 | 8 | 26 | 9 | 0 | 6 | a proposal and votes |
| 7, none | Verifying | 0.70 | 53 | 9 | 28 | 9 | 0 | 1 | agreed dealings that it lacks |
| 7, none | Reporting | 1.35 | 49 | 8 | 28 | 9 | 0 | 6 | a quorum's reports |
| 7, none | Second agreement | 1.69 | 50 | 9 | 32 | 9 | 0 | 2 | a proposal and votes |
| 7, none | Confirming (key) | 0.72 | 46 | 7 | 25 | 7 | 0 | 16 | a quorum's confirmations |
| 7, none | **All** | 9.21 | 49 | 9 | 26 | 10 | 0 | 6 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | a slower machine (steal time): 4.45 s more than the first half | 2.27 / 3.13 | 0.66 / 1.04 | 1.22 / 0.85 | 0.65 / 5.10 | 0.04 / 0.13 | 4.19 / 1.95 | 64.2 / 58.4 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-106 |
| 2, none | a slower machine (steal time): 4.22 s more than the first half | 2.38 / 3.69 | 0.64 / 1.14 | 1.33 / 1.72 | 0.40 / 4.62 | 0.05 / 0.15 | 4.25 / 1.63 | 64.7 / 66.5 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-105 |
| 3, none | a slower machine (steal time): 3.23 s more than the first half | 2.26 / 3.69 | 0.46 / 0.83 | 0.87 / 1.26 | 0.33 / 3.56 | 0.03 / 0.08 | 0.83 / 0.23 | 64.2 / 55.0 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-105 |
| 4, none | a slower machine (steal time): 3.16 s more than the first half | 2.39 / 3.74 | 0.62 / 0.98 | 1.29 / 1.33 | 0.34 / 3.50 | 0.04 / 0.13 | 3.22 / 1.10 | 64.5 / 63.8 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-102 |
| 5, stop | a slower machine (steal time): 1.97 s more than the first half | 2.53 / 2.94 | 0.50 / 0.65 | 1.34 / 0.98 | 0.70 / 2.67 | 0.07 / 0.14 | 8.04 / 6.25 | 63.2 / 61.8 | Of 67, 0 restarted, 0 have a limited link, 8 run on host-16 |
| 6, none | the fault: most of them had restarted | 4.28 / 6.31 | 0.90 / 1.39 | 2.47 / 2.86 | 1.09 / 4.63 | 0.07 / 0.08 | 3.76 / 0.65 | 61.9 / 50.8 | Of 100, 56 restarted, 0 have a limited link, 8 run on host-101 |
| 7, none | a slower machine (steal time): 3.00 s more than the first half | 4.33 / 6.65 | 0.75 / 1.23 | 2.08 / 3.39 | 0.63 / 3.63 | 0.02 / 0.07 | 0.85 / 0.29 | 3.3 / 20.0 | Of 100, 100 restarted, 0 have a limited link, 8 run on host-112 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 5.13 / 17.04 | 63.5 / 172.7 | 64.8 / 67.5 | 47 / 287 | 148 / 254 | 530 / 1002 | 0 / 0 | 0 / 0 |
| 2, none | 5.17 / 21.06 | 64.6 / 148.9 | 64.9 / 255.3 | 111 / 651 | 217 / 431 | 182 / 1625 | 0 / 0 | 0 / 0 |
| 3, none | 4.82 / 22.96 | 63.3 / 150.5 | 64.4 / 222.2 | 85 / 665 | 236 / 469 | 182 / 1768 | 0 / 0 | 0 / 0 |
| 4, none | 5.18 / 16.94 | 65.1 / 135.8 | 64.8 / 158.0 | 105 / 272 | 252 / 452 | 185 / 783 | 0 / 0 | 0 / 0 |
| 5, stop | 5.11 / 8.38 | 63.2 / 140.5 | 64.1 / 92.5 | 124 / 142 | 212 / 429 | 329 / 677 | 0 / 0 | 0 / 0 |
| 6, none | 7.44 / 36.98 | 60.5 / 163.3 | 67.4 / 108.1 | 133 / 232 | 267 / 500 | 677 / 1166 | 0 / 0 | 0 / 0 |
| 7, none | 7.30 / 18.66 | 3.8 / 15.9 | 3.5 / 98.1 | 42 / 179 | 166 / 287 | 809 / 1001 | 0 / 0 | 0 / 0 |

| Epoch | Dealings that the mean restarted member lacked, MiB | Received since its restart, MiB | Received / lacked |
|---|---|---|---|
| 6, none | 47.72 | 44.95 | 0.94 |
| 7, none | 10.08 | 5.29 | 0.52 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 305 / 308 | 61429.1 / 61661.5 | 11.6 |
| 1, first | `ceremony_batch` | 4972 / 4907 | 947.9 / 938.4 | 0.0 |
| 1, first | `ceremony_dealing_status` | 3091 / 3087 | 268.9 / 268.7 | 0.8 |
| 1, first | `ceremony_fetch_reply` | 23 / 21 | 128.1 / 133.4 | 0.0 |
| 1, first | `gossip` | 393 / 375 | 133.5 / 118.6 | 85.5 |
| 1, first | `ceremony_inventory` | 501 / 492 | 113.4 / 109.7 | 0.0 |
| 1, first | `member` | 1484 / 1461 | 23.5 / 22.8 | 0.0 |
| 1, first | `ceremony_inventory_request` | 494 / 501 | 20.6 / 20.9 | 0.0 |
| 1, first | `ceremony_liveness_check` | 205 / 204 | 7.8 / 7.8 | 0.0 |
| 1, first | `ceremony_relay_request` | 38 / 38 | 3.8 / 3.8 | 0.0 |
| 1, first | `ceremony_fetch_request` | 12 / 12 | 2.3 / 2.2 | 0.0 |
| 1, first | `gossip_topic` | 43 / 41 | 1.0 / 0.9 | 1.7 |
| 1, first | `beacon_partial_signature` | 1 / 6 | 0.2 / 1.2 | 0.0 |
| 1, first | `beacon_group_signature` | 2 / 1 | 0.2 / 0.2 | 0.2 |
| 1, first | `beacon_highest_round` | 0 / 1 | 0.0 / 0.0 | 0.0 |
| 1, first | `beacon_attestation` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 1, first | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 1, first | `ceremony_held_prevotes` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 204.2 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 7041.3 |
| 2, none | `ceremony_dealing` | 305 / 313 | 62313.3 / 62881.5 | 11.8 |
| 2, none | `ceremony_batch` | 4996 / 4956 | 953.4 / 951.7 | 0.3 |
| 2, none | `ceremony_dealing_status` | 3130 / 3125 | 273.7 / 273.1 | 0.7 |
| 2, none | `ceremony_inventory` | 573 / 558 | 206.4 / 197.8 | 0.0 |
| 2, none | `gossip` | 377 / 372 | 155.3 / 139.6 | 91.6 |
| 2, none | `ceremony_fetch_reply` | 16 / 16 | 98.2 / 111.4 | 0.0 |
| 2, none | `beacon_partial_signature` | 472 / 499 | 93.2 / 98.5 | 0.1 |
| 2, none | `member` | 1564 / 1563 | 58.0 / 57.8 | 0.0 |
| 2, none | `beacon_group_signature` | 269 / 254 | 27.3 / 25.8 | 43.9 |
| 2, none | `gossip_topic` | 265 / 285 | 22.8 / 24.9 | 40.2 |
| 2, none | `ceremony_inventory_request` | 560 / 575 | 23.4 / 24.0 | 0.1 |
| 2, none | `ceremony_liveness_check` | 91 / 92 | 3.5 / 3.5 | 0.0 |
| 2, none | `ceremony_relay_request` | 27 / 26 | 2.4 / 2.4 | 0.0 |
| 2, none | `ceremony_fetch_request` | 9 / 9 | 1.4 / 1.4 | 0.0 |
| 2, none | `ceremony_held_prevotes` | 1 / 0 | 0.2 / 0.0 | 0.0 |
| 2, none | `beacon_highest_round` | 7 / 12 | 0.1 / 0.1 | 0.6 |
| 2, none | `beacon_request` | 3 / 3 | 0.0 / 0.0 | 0.1 |
| 2, none | `beacon_attestation` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 184.7 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 4893.7 |
| 3, none | `ceremony_dealing` | 296 / 304 | 60088.6 / 60874.6 | 11.4 |
| 3, none | `ceremony_batch` | 4708 / 4604 | 883.3 / 868.4 | 0.6 |
| 3, none | `ceremony_inventory` | 598 / 567 | 282.8 / 248.5 | 0.1 |
| 3, none | `ceremony_dealing_status` | 2906 / 2902 | 237.5 / 237.0 | 0.9 |
| 3, none | `gossip` | 330 / 326 | 145.2 / 127.5 | 89.1 |
| 3, none | `ceremony_fetch_reply` | 18 / 14 | 96.4 / 126.4 | 0.0 |
| 3, none | `beacon_partial_signature` | 382 / 405 | 75.3 / 79.9 | 0.1 |
| 3, none | `member` | 1579 / 1594 | 58.3 / 58.4 | 0.0 |
| 3, none | `beacon_group_signature` | 248 / 246 | 25.2 / 25.0 | 42.9 |
| 3, none | `ceremony_inventory_request` | 571 / 599 | 23.8 / 25.0 | 0.1 |
| 3, none | `gossip_topic` | 227 / 243 | 19.1 / 20.9 | 34.4 |
| 3, none | `ceremony_liveness_check` | 92 / 89 | 3.5 / 3.4 | 0.0 |
| 3, none | `ceremony_relay_request` | 31 / 31 | 3.4 / 3.3 | 0.0 |
| 3, none | `ceremony_fetch_request` | 9 / 8 | 1.4 / 1.2 | 0.0 |
| 3, none | `beacon_highest_round` | 30 / 33 | 0.2 / 0.3 | 1.7 |
| 3, none | `ceremony_held_prevotes` | 1 / 1 | 0.2 / 0.3 | 0.0 |
| 3, none | `beacon_request` | 4 / 4 | 0.0 / 0.0 | 0.2 |
| 3, none | `beacon_attestation` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 3, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 180.6 |
| 3, none | `link` | 0 / 0 | 0.0 / 0.0 | 4809.8 |
| 4, none | `ceremony_dealing` | 304 / 305 | 62426.2 / 62553.6 | 11.7 |
| 4, none | `ceremony_batch` | 4921 / 4826 | 933.9 / 921.4 | 0.1 |
| 4, none | `ceremony_inventory` | 657 / 661 | 362.3 / 364.8 | 0.0 |
| 4, none | `ceremony_dealing_status` | 3043 / 3039 | 261.6 / 261.2 | 0.7 |
| 4, none | `gossip` | 335 / 347 | 148.2 / 141.3 | 97.2 |
| 4, none | `beacon_partial_signature` | 429 / 441 | 84.6 / 87.1 | 0.2 |
| 4, none | `ceremony_fetch_reply` | 14 / 16 | 63.4 / 73.7 | 0.0 |
| 4, none | `member` | 1592 / 1599 | 58.4 / 58.5 | 0.0 |
| 4, none | `beacon_group_signature` | 291 / 294 | 29.5 / 29.9 | 51.7 |
| 4, none | `ceremony_inventory_request` | 660 / 657 | 27.6 / 27.5 | 0.1 |
| 4, none | `gossip_topic` | 254 / 276 | 21.4 / 23.9 | 39.0 |
| 4, none | `ceremony_relay_request` | 42 / 42 | 4.3 / 4.3 | 0.0 |
| 4, none | `ceremony_liveness_check` | 77 / 77 | 2.9 / 2.9 | 0.0 |
| 4, none | `ceremony_fetch_request` | 7 / 7 | 1.4 / 1.3 | 0.0 |
| 4, none | `beacon_highest_round` | 43 / 40 | 0.3 / 0.3 | 2.0 |
| 4, none | `beacon_request` | 5 / 5 | 0.1 / 0.1 | 0.3 |
| 4, none | `beacon_attestation` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 4, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 188.7 |
| 4, none | `link` | 0 / 0 | 0.0 / 0.0 | 4880.5 |
| 5, stop | `ceremony_dealing` | 286 / 290 | 60044.9 / 61547.7 | 11.7 |
| 5, stop | `ceremony_batch` | 4995 / 3332 | 955.9 / 636.5 | 0.0 |
| 5, stop | `ceremony_inventory` | 551 / 664 | 321.2 / 376.0 | 0.0 |
| 5, stop | `ceremony_dealing_status` | 3166 / 3005 | 281.8 / 254.7 | 0.8 |
| 5, stop | `gossip` | 446 / 380 | 178.1 / 137.9 | 91.7 |
| 5, stop | `beacon_partial_signature` | 379 / 344 | 74.7 / 67.9 | 0.0 |
| 5, stop | `member` | 1687 / 1582 | 61.4 / 57.2 | 0.0 |
| 5, stop | `ceremony_fetch_reply` | 42 / 42 | 44.6 / 44.6 | 0.0 |
| 5, stop | `gossip_topic` | 310 / 368 | 27.5 / 34.2 | 54.7 |
| 5, stop | `ceremony_inventory_request` | 793 / 551 | 33.2 / 23.0 | 0.0 |
| 5, stop | `beacon_group_signature` | 277 / 217 | 28.1 / 22.1 | 37.1 |
| 5, stop | `ceremony_fetch_request` | 39 / 39 | 6.0 / 6.0 | 0.0 |
| 5, stop | `ceremony_relay_request` | 24 / 23 | 2.3 / 2.2 | 0.0 |
| 5, stop | `ceremony_liveness_check` | 36 / 34 | 1.4 / 1.3 | 0.0 |
| 5, stop | `beacon_highest_round` | 60 / 59 | 0.5 / 0.5 | 2.9 |
| 5, stop | `beacon_request` | 3 / 2 | 0.0 / 0.0 | 0.1 |
| 5, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 148.4 |
| 5, stop | `link` | 0 / 0 | 0.0 / 0.0 | 5351.3 |
| 6, none | `ceremony_dealing` | 303 / 301 | 55643.7 / 55507.5 | 11.4 |
| 6, none | `ceremony_fetch_reply` | 133 / 137 | 2076.1 / 2140.9 | 0.0 |
| 6, none | `ceremony_batch` | 6561 / 6252 | 1191.7 / 1132.6 | 2.9 |
| 6, none | `ceremony_inventory` | 827 / 792 | 400.1 / 472.3 | 0.0 |
| 6, none | `ceremony_dealing_status` | 3578 / 3523 | 437.1 / 428.8 | 0.5 |
| 6, none | `gossip` | 455 / 464 | 250.6 / 238.1 | 128.8 |
| 6, none | `ceremony_held_prevotes` | 964 / 962 | 191.0 / 190.6 | 0.0 |
| 6, none | `beacon_partial_signature` | 417 / 419 | 82.3 / 82.7 | 0.1 |
| 6, none | `member` | 1983 / 1964 | 74.4 / 73.5 | 0.0 |
| 6, none | `ceremony_inventory_request` | 782 / 808 | 32.7 / 33.8 | 0.0 |
| 6, none | `beacon_group_signature` | 298 / 297 | 30.2 / 30.1 | 51.3 |
| 6, none | `gossip_topic` | 377 / 413 | 26.9 / 30.8 | 50.6 |
| 6, none | `ceremony_fetch_request` | 125 / 122 | 14.2 / 13.7 | 0.0 |
| 6, none | `ceremony_relay_request` | 79 / 78 | 10.4 / 10.2 | 0.0 |
| 6, none | `beacon_highest_round` | 184 / 202 | 1.4 / 1.6 | 10.1 |
| 6, none | `ceremony_liveness_check` | 28 / 22 | 1.1 / 0.8 | 0.0 |
| 6, none | `beacon_request` | 8 / 10 | 0.1 / 0.1 | 0.8 |
| 6, none | `beacon_attestation` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 6, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 546.1 |
| 6, none | `link` | 0 / 0 | 0.0 / 0.0 | 7737.5 |
| 7, none | `ceremony_dealing` | 15 / 26 | 797.3 / 1995.3 | 1.2 |
| 7, none | `ceremony_inventory` | 714 / 665 | 1030.7 / 953.7 | 0.1 |
| 7, none | `gossip` | 387 / 383 | 439.1 / 429.5 | 149.8 |
| 7, none | `ceremony_dealing_status` | 2095 / 2089 | 356.4 / 355.1 | 0.1 |
| 7, none | `ceremony_fetch_reply` | 85 / 84 | 184.8 / 203.0 | 0.5 |
| 7, none | `ceremony_batch` | 622 / 532 | 139.0 / 124.2 | 6.4 |
| 7, none | `beacon_partial_signature` | 344 / 335 | 67.8 / 66.1 | 3.7 |
| 7, none | `member` | 1204 / 1181 | 49.4 / 48.4 | 0.0 |
| 7, none | `gossip_topic` | 730 / 720 | 33.4 / 33.9 | 64.2 |
| 7, none | `ceremony_inventory_request` | 714 / 714 | 30.0 / 29.9 | 0.1 |
| 7, none | `beacon_group_signature` | 272 / 284 | 27.6 / 28.8 | 45.9 |
| 7, none | `ceremony_fetch_request` | 84 / 83 | 11.4 / 11.2 | 0.0 |
| 7, none | `beacon_proxied_partial` | 18 / 17 | 3.6 / 3.5 | 0.0 |
| 7, none | `beacon_request` | 224 / 211 | 2.4 / 2.3 | 15.2 |
| 7, none | `ceremony_relay_request` | 12 / 12 | 1.7 / 1.7 | 0.0 |
| 7, none | `beacon_highest_round` | 164 / 259 | 1.3 / 2.0 | 14.4 |
| 7, none | `ceremony_liveness_check` | 1 / 1 | 0.1 / 0.1 | 0.0 |
| 7, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 233.4 |
| 7, none | `link` | 0 / 0 | 0.0 / 0.0 | 6790.1 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 4 | 106 / 217 | 109 / 208 | 107 / 215 | 105 / 179 | 11 |
| 1, first | Idle | 4 | 97 / 183 | 98 / 182 | 98 / 183 | 96 / 159 | 13 |
| 2, none | Lead time | 25 | 111 / 768 | 113 / 858 | 112 / 787 | 109 / 523 | 13 |
| 2, none | Ceremony | 37 | 114 / 1045 | 116 / 1078 | 114 / 1053 | 111 / 524 | 15 |
| 2, none | After the adoption | 4 | 122 / 1462 | 124 / 1264 | 123 / 1402 | 118 / 210 | 32 |
| 2, none | Idle | 4 | 102 / 1430 | 104 / 1430 | 103 / 1430 | 96 / 172 | 19 |
| 3, none | Lead time | 25 | 111 / 1004 | 114 / 1033 | 112 / 1033 | 106 / 531 | 20 |
| 3, none | Ceremony | 37 | 109 / 714 | 113 / 776 | 110 / 745 | 106 / 428 | 17 |
| 3, none | After the adoption | 4 | 116 / 1052 | 118 / 1025 | 117 / 1044 | 105 / 201 | 28 |
| 3, none | Idle | 4 | 87 / 1176 | 89 / 1250 | 88 / 1200 | 85 / 140 | 21 |
| 4, none | Lead time | 25 | 110 / 1099 | 112 / 1338 | 111 / 1162 | 108 / 450 | 17 |
| 4, none | Ceremony | 37 | 110 / 966 | 113 / 1028 | 111 / 992 | 109 / 592 | 11 |
| 4, none | After the adoption | 4 | 111 / 598 | 113 / 521 | 111 / 579 | 105 / 199 | 36 |
| 4, none | Idle | 4 | 91 / 302 | 91 / 323 | 91 / 316 | 88 / 138 | 19 |
| 5, stop | Lead time | 25 | 107 / 817 | 110 / 845 | 108 / 821 | 105 / 500 | 17 |
| 5, stop | Ceremony | 34 | 121 / 390 | 121 / 393 | 121 / 391 | 119 / 350 | 18 |
| 5, stop | The 15 s after the stop | 37 | 108 / 255 | 111 / 261 | 109 / 258 | 107 / 235 | 16 |
| 5, stop | After the adoption | 4 | 212 / 2875 | 194 / 1258 | 207 / 2567 | 195 / 2215 | 20 |
| 5, stop | Idle | 4 | 115 / 1433 | 112 / 1187 | 115 / 1380 | 110 / 393 | 23 |
| 6, none | Lead time | 25 | 104 / 806 | 107 / 736 | 104 / 778 | 102 / 505 | 14 |
| 6, none | Ceremony | 70 | 110 / 818 | 112 / 842 | 111 / 826 | 107 / 564 | 23 |
| 6, none | After the adoption | 4 | 129 / 821 | 129 / 824 | 129 / 822 | 120 / 270 | 26 |
| 6, none | Idle | 4 | 90 / 676 | 91 / 568 | 90 / 596 | 87 / 161 | 17 |
| 7, none | Lead time | 25 | 103 / 711 | 104 / 685 | 104 / 706 | 98 / 467 | 20 |
| 7, none | Ceremony | 87 | 107 / 2511 | 107 / 2452 | 107 / 2490 | 106 / 2487 | 11 |
| 7, none | After the adoption | 4 | 105 / 774 | 107 / 729 | 105 / 760 | 98 / 288 | 23 |
| 7, none | Idle | 4 | 80 / 603 | 81 / 674 | 80 / 623 | 78 / 126 | 13 |
