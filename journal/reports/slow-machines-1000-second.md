# Where the time goes: 1000 members

Validators: 1375. Hosts: 125. Executable: 12f5f2bd8ad9. Protocol version 3, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 2s after `ceremony_start`.

Verified: 6875 keys, 5000 shares and 481250 rounds, counted per node. Addresses changed 1519 times.

![The members' progress, and the latency of rounds](slow-machines-1000-second.svg)

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 1000 | 4.51 / 5.55 / 10.39 | 4.22 / 4.92 / 9.00 | 0.86 | 10.5 | - | - | 5.13 / 5.91 / 6.94 |  |
| 2, none | 1000 | 4.38 / 5.44 / 11.04 | 4.13 / 4.95 / 10.37 | 0.86 | 12.1 | - | - | 6.63 / 7.78 / 9.01 |  |
| 3, none | 1000 | 4.41 / 5.57 / 11.97 | 4.16 / 5.02 / 10.78 | 0.86 | 12.5 | - | - | 5.31 / 6.38 / 6.98 |  |
| 4, stop | 667 | 8.80 / 8.87 / 9.13 | 8.49 / 8.67 / 8.78 | 0.86 | 10.2 | - | - | 5.34 / 6.16 / 6.90 | Dealing: 313, First agreement: 20 |
| 5, none | 1000 | 14.96 / 15.95 / 32.23 | 14.22 / 14.82 / 28.78 | 4.11 | 7.0 | 25.54 | - | 7.57 / 8.86 / never | Dealing: 1000 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.86 s: 1 live members on a core of host-97, each with 1000 dealings (a burn of 0s, a decryption of 95.902µs, 334 point additions of 828ns, and 21 KiB hashed at 836ns each) and 5002 signature checks of 94.078µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.57 s: 7 steps of 81.6 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.86 s: 1 live members on a core of host-97, each with 1000 dealings (a burn of 0s, a decryption of 95.902µs, 334 point additions of 828ns, and 21 KiB hashed at 836ns each) and 5002 signature checks of 94.078µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.57 s: 7 steps of 81.6 ms, the least time in which a member hears from a quorum. |
| 3, none | CPU, 0.86 s: 1 live members on a core of host-97, each with 1000 dealings (a burn of 0s, a decryption of 95.902µs, 334 point additions of 828ns, and 21 KiB hashed at 836ns each) and 5002 signature checks of 94.078µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.56 s: 7 steps of 79.5 ms, the least time in which a member hears from a quorum. |
| 4, stop | CPU, 0.86 s: 1 live members on a core of host-97, each with 1000 dealings (a burn of 0s, a decryption of 95.902µs, 334 point additions of 828ns, and 21 KiB hashed at 836ns each) and 5002 signature checks of 94.078µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.56 s: 7 steps of 79.5 ms, the least time in which a member hears from a quorum. |
| 5, none | CPU, 0.86 s: 1 live members on a core of host-97, each with 1000 dealings (a burn of 0s, a decryption of 95.902µs, 334 point additions of 828ns, and 21 KiB hashed at 836ns each) and 5002 signature checks of 94.078µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.56 s: 7 steps of 79.5 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 3.25 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest rounds | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 5.13 / 5.91 / 6.94 | - | 2.66 / 3.42 / 6.72 | 3.22 / 4.37 / 8.92 | 3.25 / 5.39 / 10.39 | 3.80 / 5.39 / 10.39 | 4.17 / 5.48 / 10.39 | 4.51 / 5.55 / 10.39 | 0, 0 | 4.69 / 4.99 / 8.01 | - |
| 2, none | 6.63 / 7.78 / 9.01 | - | 2.54 / 3.37 / 7.86 | 3.09 / 4.75 / 10.16 | 3.12 / 5.42 / 11.04 | 3.70 / 5.42 / 11.04 | 4.05 / 5.43 / 11.04 | 4.38 / 5.44 / 11.04 | 0, 0 | 4.56 / 4.85 / 7.31 | - |
| 3, none | 5.31 / 6.38 / 6.98 | - | 2.52 / 3.29 / 8.13 | 3.11 / 4.89 / 10.25 | 3.16 / 5.55 / 11.97 | 3.71 / 5.57 / 11.97 | 4.07 / 5.57 / 11.97 | 4.41 / 5.57 / 11.97 | 0, 0 | 4.60 / 4.92 / 6.97 | - |
| 4, stop | 5.34 / 6.16 / 6.90 | - | 2.54 / 2.97 / 4.44 | 4.79 / 4.94 / 6.28 | 4.79 / 4.94 / 6.74 | 6.82 / 6.97 / 7.30 | 7.92 / 8.18 / 8.68 | 8.80 / 8.87 / 9.13 | 0, 0 | 8.93 / 9.10 / 9.83 | 3.90 / 7.76 / 40.86 |
| 5, none | 7.57 / 8.86 / never | 12.17 / never / never | 12.64 / 13.60 / 22.84 | 13.73 / 14.82 / 29.62 | 13.73 / 15.95 / 32.23 | 14.15 / 15.95 / 32.23 | 14.61 / 15.95 / 32.23 | 14.96 / 15.95 / 32.23 | 0, 0 | 15.15 / 15.45 / 24.32 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 2.77 | 43 | 17 | 19 | 10 | 1 | 11 | dealings |
| 1, first | First agreement | 0.70 | 49 | 8 | 19 | 8 | 0 | 16 | a proposal and votes |
| 1, first | Verifying | 0.20 | 66 | 8 | 19 | 6 | 0 | 2 | agreed dealings that it lacks |
| 1, first | Reporting | 0.40 | 37 | 7 | 20 | 8 | 1 | 27 | a quorum's reports |
| 1, first | Second agreement | 0.32 | 43 | 7 | 20 | 8 | 0 | 21 | a proposal and votes |
| 1, first | Confirming (key) | 0.28 | 44 | 7 | 21 | 7 | 1 | 20 | a quorum's confirmations |
| 1, first | **All** | 4.66 | 45 | 13 | 19 | 9 | 0 | 14 |  |
| 2, none | Dealing | 2.68 | 47 | 12 | 21 | 9 | 1 | 11 | dealings |
| 2, none | First agreement | 0.71 | 52 | 7 | 20 | 7 | 0 | 13 | a proposal and votes |
| 2, none | Verifying | 0.21 | 66 | 7 | 18 | 6 | 0 | 1 | agreed dealings that it lacks |
| 2, none | Reporting | 0.39 | 39 | 7 | 20 | 7 | 1 | 27 | a quorum's reports |
| 2, none | Second agreement | 0.29 | 48 | 8 | 21 | 7 | 0 | 16 | a proposal and votes |
| 2, none | Confirming (key) | 0.27 | 46 | 7 | 21 | 8 | 1 | 18 | a quorum's confirmations |
| 2, none | **All** | 4.56 | 48 | 10 | 21 | 8 | 1 | 13 |  |
| 3, none | Dealing | 2.67 | 48 | 10 | 20 | 10 | 1 | 11 | dealings |
| 3, none | First agreement | 0.75 | 51 | 8 | 21 | 7 | 0 | 14 | a proposal and votes |
| 3, none | Verifying | 0.22 | 66 | 7 | 19 | 6 | 0 | 1 | agreed dealings that it lacks |
| 3, none | Reporting | 0.38 | 41 | 7 | 20 | 7 | 0 | 25 | a quorum's reports |
| 3, none | Second agreement | 0.29 | 48 | 8 | 20 | 6 | 0 | 17 | a proposal and votes |
| 3, none | Confirming (key) | 0.27 | 47 | 7 | 21 | 8 | 0 | 17 | a quorum's confirmations |
| 3, none | **All** | 4.59 | 49 | 9 | 20 | 8 | 1 | 13 |  |
| 4, stop | Dealing | 2.53 | 50 | 10 | 18 | 9 | 1 | 12 | dealings |
| 4, stop | First agreement | 2.30 | 24 | 4 | 9 | 5 | 1 | 57 | a proposal and votes |
| 4, stop | Verifying | 0.01 | 71 | 7 | 11 | 8 | 0 | 3 | agreed dealings that it lacks |
| 4, stop | Reporting | 2.07 | 13 | 2 | 7 | 5 | 1 | 72 | a quorum's reports |
| 4, stop | Second agreement | 1.09 | 20 | 3 | 9 | 7 | 1 | 60 | a proposal and votes |
| 4, stop | Confirming (key) | 0.87 | 18 | 3 | 10 | 6 | 1 | 62 | a quorum's confirmations |
| 4, stop | **All** | 8.87 | 28 | 5 | 11 | 6 | 1 | 49 |  |
| 5, none | Dealing | 9.90 | 39 | 10 | 28 | 10 | 0 | 13 | dealings |
| 5, none | First agreement | 1.20 | 37 | 6 | 18 | 7 | 0 | 32 | a proposal and votes |
| 5, none | Verifying | 0.10 | 64 | 7 | 23 | 7 | 0 | 0 | agreed dealings that it lacks |
| 5, none | Reporting | 0.35 | 46 | 8 | 22 | 8 | 0 | 17 | a quorum's reports |
| 5, none | Second agreement | 0.40 | 49 | 8 | 22 | 7 | 0 | 15 | a proposal and votes |
| 5, none | Confirming (key) | 0.31 | 49 | 8 | 22 | 6 | 0 | 14 | a quorum's confirmations |
| 5, none | **All** | 12.26 | 40 | 9 | 27 | 9 | 0 | 15 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | a slower machine (steal time): 0.87 s more than the first half | 1.97 / 2.68 | 0.57 / 0.72 | 0.80 / 1.48 | 0.24 / 1.11 | 0.02 / 0.04 | 0.81 / 0.43 | 64.0 / 61.3 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-32 |
| 2, none | other work on their cores: 1.01 s more than the first half | 2.07 / 3.05 | 0.43 / 0.61 | 0.80 / 1.81 | 0.23 / 0.91 | 0.02 / 0.04 | 0.76 / 0.26 | 64.0 / 61.4 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-28 |
| 3, none | more work, or a slower CPU: 1.18 s more than the first half | 2.11 / 3.30 | 0.38 / 0.59 | 0.79 / 1.68 | 0.23 / 1.14 | 0.02 / 0.04 | 0.79 / 0.29 | 64.1 / 61.7 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-31 |
| 4, stop | a slower machine (steal time): 1.41 s more than the first half | 2.41 / 2.82 | 0.43 / 0.57 | 1.01 / 0.95 | 0.38 / 1.78 | 0.05 / 0.10 | 4.55 / 2.74 | 63.5 / 59.6 | Of 67, 0 restarted, 0 have a limited link, 5 run on host-31 |
| 5, none | more work, or a slower CPU: 2.45 s more than the first half | 4.82 / 7.27 | 1.08 / 1.61 | 3.07 / 4.93 | 0.76 / 2.86 | 0.04 / 0.08 | 2.31 / 1.00 | 66.8 / 61.5 | Of 100, 100 restarted, 0 have a limited link, 8 run on host-31 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 4.68 / 8.68 | 62.7 / 170.6 | 64.2 / 70.9 | 38 / 67 | 147 / 194 | 526 / 739 | 0 / 0 | 0 / 0 |
| 2, none | 4.45 / 10.56 | 63.1 / 144.1 | 64.2 / 73.9 | 80 / 121 | 162 / 204 | 187 / 652 | 0 / 0 | 0 / 0 |
| 3, none | 4.50 / 11.14 | 62.9 / 135.7 | 64.2 / 68.4 | 80 / 133 | 172 / 217 | 182 / 640 | 0 / 0 | 0 / 0 |
| 4, stop | 4.75 / 10.09 | 63.1 / 166.3 | 64.0 / 66.1 | 100 / 128 | 180 / 224 | 333 / 649 | 0 / 0 | 0 / 0 |
| 5, none | 8.38 / 22.39 | 41.7 / 394.1 | 62.0 / 100.4 | 81 / 190 | 212 / 392 | 761 / 1032 | 0 / 0 | 0 / 0 |

| Epoch | Dealings that the mean restarted member lacked, MiB | Received since its restart, MiB | Received / lacked |
|---|---|---|---|
| 5, none | 61.06 | 64.17 | 1.05 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 290 / 295 | 61594.8 / 62279.2 | 10.6 |
| 1, first | `ceremony_batch` | 4761 / 4667 | 879.9 / 866.3 | 0.1 |
| 1, first | `ceremony_dealing_status` | 2853 / 2844 | 227.3 / 226.3 | 0.7 |
| 1, first | `gossip` | 315 / 300 | 124.6 / 105.4 | 79.0 |
| 1, first | `ceremony_inventory` | 460 / 459 | 94.5 / 93.6 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 12 / 12 | 66.0 / 69.1 | 0.0 |
| 1, first | `member` | 1454 / 1449 | 22.5 / 22.3 | 0.0 |
| 1, first | `ceremony_inventory_request` | 460 / 460 | 19.2 / 19.2 | 0.0 |
| 1, first | `ceremony_liveness_check` | 83 / 83 | 3.2 / 3.2 | 0.0 |
| 1, first | `ceremony_fetch_request` | 9 / 9 | 1.6 / 1.6 | 0.0 |
| 1, first | `ceremony_relay_request` | 19 / 19 | 1.4 / 1.4 | 0.0 |
| 1, first | `gossip_topic` | 42 / 42 | 0.9 / 0.9 | 1.9 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 159.2 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 6979.6 |
| 2, none | `ceremony_dealing` | 293 / 297 | 61603.2 / 62404.8 | 10.6 |
| 2, none | `ceremony_batch` | 4716 / 4617 | 872.4 / 858.1 | 0.1 |
| 2, none | `ceremony_dealing_status` | 2837 / 2830 | 226.0 / 225.1 | 0.9 |
| 2, none | `ceremony_inventory` | 509 / 509 | 160.2 / 159.5 | 0.0 |
| 2, none | `gossip` | 305 / 306 | 141.2 / 123.7 | 81.8 |
| 2, none | `beacon_partial_signature` | 380 / 386 | 74.9 / 76.1 | 0.0 |
| 2, none | `member` | 1915 / 1912 | 71.6 / 71.4 | 0.0 |
| 2, none | `ceremony_fetch_reply` | 9 / 9 | 56.3 / 60.9 | 0.0 |
| 2, none | `beacon_group_signature` | 211 / 212 | 21.5 / 21.6 | 36.9 |
| 2, none | `ceremony_inventory_request` | 510 / 509 | 21.3 / 21.3 | 0.0 |
| 2, none | `gossip_topic` | 213 / 233 | 17.9 / 20.0 | 32.6 |
| 2, none | `ceremony_relay_request` | 27 / 27 | 2.3 / 2.3 | 0.0 |
| 2, none | `ceremony_fetch_request` | 7 / 7 | 1.2 / 1.2 | 0.0 |
| 2, none | `ceremony_liveness_check` | 17 / 17 | 0.6 / 0.6 | 0.0 |
| 2, none | `beacon_request` | 6 / 6 | 0.1 / 0.1 | 0.3 |
| 2, none | `beacon_highest_round` | 6 / 6 | 0.0 / 0.0 | 0.3 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 151.5 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 4806.2 |
| 3, none | `ceremony_dealing` | 292 / 297 | 61348.5 / 62255.1 | 10.8 |
| 3, none | `ceremony_batch` | 4722 / 4619 | 878.2 / 863.3 | 0.1 |
| 3, none | `ceremony_inventory` | 566 / 551 | 248.4 / 225.0 | 0.0 |
| 3, none | `ceremony_dealing_status` | 2833 / 2827 | 225.7 / 224.7 | 0.9 |
| 3, none | `gossip` | 305 / 305 | 137.7 / 119.1 | 85.8 |
| 3, none | `beacon_partial_signature` | 369 / 370 | 72.7 / 72.9 | 0.0 |
| 3, none | `ceremony_fetch_reply` | 9 / 10 | 60.9 / 69.5 | 0.0 |
| 3, none | `member` | 1554 / 1711 | 57.3 / 60.6 | 0.0 |
| 3, none | `beacon_group_signature` | 227 / 245 | 23.0 / 24.9 | 43.1 |
| 3, none | `ceremony_inventory_request` | 552 / 567 | 23.1 / 23.7 | 0.0 |
| 3, none | `gossip_topic` | 211 / 231 | 17.8 / 19.9 | 32.8 |
| 3, none | `ceremony_relay_request` | 21 / 21 | 1.6 / 1.6 | 0.0 |
| 3, none | `ceremony_fetch_request` | 8 / 7 | 1.3 / 1.3 | 0.0 |
| 3, none | `ceremony_liveness_check` | 16 / 16 | 0.6 / 0.6 | 0.0 |
| 3, none | `beacon_highest_round` | 25 / 25 | 0.2 / 0.2 | 1.2 |
| 3, none | `beacon_request` | 1 / 2 | 0.0 / 0.0 | 0.1 |
| 3, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 158.4 |
| 3, none | `link` | 0 / 0 | 0.0 / 0.0 | 4799.0 |
| 4, stop | `ceremony_dealing` | 289 / 294 | 60677.2 / 61943.6 | 11.0 |
| 4, stop | `ceremony_batch` | 4992 / 3346 | 953.9 / 640.7 | 0.0 |
| 4, stop | `ceremony_inventory` | 491 / 577 | 245.4 / 259.1 | 0.0 |
| 4, stop | `ceremony_dealing_status` | 2922 / 2865 | 240.0 / 230.5 | 0.9 |
| 4, stop | `gossip` | 348 / 326 | 148.6 / 113.1 | 70.0 |
| 4, stop | `beacon_partial_signature` | 322 / 285 | 63.6 / 56.3 | 0.0 |
| 4, stop | `member` | 1575 / 1652 | 56.7 / 58.3 | 0.0 |
| 4, stop | `ceremony_fetch_reply` | 38 / 38 | 27.8 / 27.8 | 0.0 |
| 4, stop | `gossip_topic` | 247 / 308 | 21.4 / 28.4 | 44.9 |
| 4, stop | `ceremony_inventory_request` | 650 / 491 | 27.2 / 20.5 | 0.0 |
| 4, stop | `beacon_group_signature` | 208 / 197 | 21.1 / 20.0 | 34.2 |
| 4, stop | `ceremony_fetch_request` | 36 / 36 | 6.0 / 6.0 | 0.0 |
| 4, stop | `ceremony_relay_request` | 20 / 21 | 1.8 / 1.8 | 0.0 |
| 4, stop | `ceremony_liveness_check` | 19 / 19 | 0.7 / 0.7 | 0.0 |
| 4, stop | `beacon_highest_round` | 36 / 33 | 0.3 / 0.3 | 1.6 |
| 4, stop | `beacon_request` | 1 / 1 | 0.0 / 0.0 | 0.1 |
| 4, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 133.4 |
| 4, stop | `link` | 0 / 0 | 0.0 / 0.0 | 5307.3 |
| 5, none | `ceremony_dealing` | 463 / 480 | 58706.5 / 61067.4 | 11.6 |
| 5, none | `ceremony_batch` | 4850 / 4704 | 931.2 / 912.3 | 2.1 |
| 5, none | `ceremony_dealing_status` | 3487 / 3460 | 563.0 / 558.3 | 0.6 |
| 5, none | `gossip` | 802 / 769 | 541.0 / 516.1 | 187.5 |
| 5, none | `ceremony_inventory` | 736 / 719 | 297.5 / 270.7 | 0.0 |
| 5, none | `ceremony_fetch_reply` | 130 / 132 | 212.7 / 259.0 | 0.0 |
| 5, none | `beacon_partial_signature` | 699 / 733 | 137.9 / 144.7 | 4.9 |
| 5, none | `beacon_group_signature` | 937 / 933 | 95.1 / 94.7 | 178.8 |
| 5, none | `member` | 1237 / 1219 | 50.7 / 50.0 | 0.0 |
| 5, none | `gossip_topic` | 727 / 732 | 41.0 / 41.6 | 79.7 |
| 5, none | `ceremony_inventory_request` | 721 / 736 | 30.1 / 30.7 | 0.0 |
| 5, none | `ceremony_liveness_check` | 678 / 677 | 25.8 / 25.8 | 0.0 |
| 5, none | `beacon_request` | 805 / 795 | 8.1 / 8.1 | 45.5 |
| 5, none | `beacon_relayed_partial` | 35 / 25 | 7.2 / 5.0 | 0.0 |
| 5, none | `ceremony_relay_request` | 48 / 47 | 5.5 / 5.4 | 0.0 |
| 5, none | `ceremony_fetch_request` | 17 / 16 | 2.3 / 2.1 | 0.0 |
| 5, none | `beacon_highest_round` | 156 / 174 | 1.2 / 1.4 | 8.8 |
| 5, none | `ceremony_held_prevotes` | 4 / 1 | 0.8 / 0.2 | 0.0 |
| 5, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 373.9 |
| 5, none | `link` | 0 / 0 | 0.0 / 0.0 | 8697.7 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 3 | 96 / 168 | 97 / 177 | 96 / 174 | 94 / 159 | 9 |
| 1, first | Idle | 2 | 86 / 163 | 87 / 168 | 86 / 166 | 86 / 151 | 8 |
| 2, none | Lead time | 25 | 113 / 999 | 116 / 1023 | 114 / 1011 | 113 / 640 | 12 |
| 2, none | Ceremony | 28 | 119 / 535 | 122 / 568 | 120 / 546 | 119 / 464 | 9 |
| 2, none | After the adoption | 3 | 122 / 628 | 125 / 582 | 123 / 615 | 121 / 282 | 22 |
| 2, none | Idle | 2 | 96 / 610 | 96 / 649 | 96 / 612 | 94 / 157 | 19 |
| 3, none | Lead time | 25 | 114 / 678 | 117 / 665 | 115 / 675 | 114 / 570 | 14 |
| 3, none | Ceremony | 30 | 116 / 491 | 119 / 559 | 117 / 508 | 116 / 435 | 13 |
| 3, none | After the adoption | 3 | 118 / 410 | 120 / 412 | 118 / 412 | 118 / 281 | 17 |
| 3, none | Idle | 2 | 89 / 593 | 90 / 604 | 89 / 594 | 88 / 163 | 15 |
| 4, stop | Lead time | 25 | 108 / 688 | 111 / 668 | 109 / 682 | 108 / 550 | 10 |
| 4, stop | Ceremony | 23 | 131 / 414 | 132 / 468 | 131 / 432 | 130 / 429 | 7 |
| 4, stop | The 15 s after the stop | 38 | 112 / 252 | 116 / 270 | 113 / 259 | 112 / 230 | 9 |
| 4, stop | After the adoption | 3 | 344 / 3967 | 272 / 898 | 308 / 3472 | 301 / 3387 | 9 |
| 4, stop | Idle | 2 | 209 / 3412 | 197 / 947 | 206 / 3019 | 199 / 2731 | 11 |
| 5, none | Lead time | 25 | 118 / 830 | 121 / 680 | 119 / 793 | 118 / 726 | 10 |
| 5, none | Ceremony | 81 | 119 / 2899 | 115 / 2763 | 118 / 2863 | 117 / 2832 | 7 |
| 5, none | After the adoption | 3 | 131 / 547 | 131 / 534 | 131 / 546 | 128 / 334 | 17 |
| 5, none | Idle | 2 | 92 / 363 | 87 / 393 | 90 / 374 | 88 / 225 | 11 |
