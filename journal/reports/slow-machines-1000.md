# Where the time goes: 1000 members

Validators: 1375. Hosts: 125. Executable: 97b0a20f5373. Protocol version 3, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 2s after `ceremony_start`.

Verified: 6875 keys, 5000 shares and 661375 rounds, counted per node. Addresses changed 2093 times.

![The members' progress, and the latency of rounds](slow-machines-1000.svg)

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 1000 | 4.07 / 4.68 / 8.86 | 3.80 / 4.29 / 7.17 | 0.64 | 11.1 | - | - | 3.66 / 4.23 / 4.54 |  |
| 2, none | 1000 | 4.06 / 4.68 / 7.57 | 3.83 / 4.32 / 6.93 | 0.64 | 10.8 | - | - | 3.98 / 5.05 / 6.17 |  |
| 3, stop | 667 | 6.80 / 6.91 / 7.11 | 6.52 / 6.71 / 6.93 | 0.64 | 10.8 | - | - | 3.50 / 4.15 / 4.89 | Dealing: 296, First agreement: 37 |
| 4, kill-region | 1000 | 7.14 / 11.63 / 17.15 | 6.86 / 10.80 / 16.15 | 5.73 | 2.8 | 11.06 | - | 4.98 / 7.34 / 9.08 | Dealing: 322, First agreement: 6 |
| 5, none | 1000 | 4.18 / 10.54 / 17.31 | 3.95 / 9.92 / 15.86 | 7.57 | 2.1 | 8.93 | - | 4.40 / 5.32 / 6.21 | Confirming (key): 313, Dealing: 16, Done: 515, First agreement: 56, Reporting: 4, Second agreement: 37, Verifying: 59 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.64 s: 1 live members on a core of host-80, each with 1000 dealings (a burn of 0s, a decryption of 75.388µs, 334 point additions of 725ns, and 21 KiB hashed at 851ns each) and 5002 signature checks of 61.749µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.56 s: 7 steps of 80.2 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.64 s: 1 live members on a core of host-80, each with 1000 dealings (a burn of 0s, a decryption of 75.388µs, 334 point additions of 725ns, and 21 KiB hashed at 851ns each) and 5002 signature checks of 61.749µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.58 s: 7 steps of 82.9 ms, the least time in which a member hears from a quorum. |
| 3, stop | CPU, 0.64 s: 1 live members on a core of host-80, each with 1000 dealings (a burn of 0s, a decryption of 75.388µs, 334 point additions of 725ns, and 21 KiB hashed at 851ns each) and 5002 signature checks of 61.749µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.56 s: 7 steps of 79.6 ms, the least time in which a member hears from a quorum. |
| 4, kill-region | CPU, 0.64 s: 1 live members on a core of host-80, each with 1000 dealings (a burn of 0s, a decryption of 75.388µs, 334 point additions of 725ns, and 21 KiB hashed at 851ns each) and 5002 signature checks of 61.749µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.56 s: 7 steps of 79.5 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 5.09 s. |
| 5, none | CPU, 0.64 s: 1 live members on a core of host-80, each with 1000 dealings (a burn of 0s, a decryption of 75.388µs, 334 point additions of 725ns, and 21 KiB hashed at 851ns each) and 5002 signature checks of 61.749µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.56 s: 7 steps of 79.7 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 6.93 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest rounds | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 3.66 / 4.23 / 4.54 | - | 2.41 / 3.01 / 5.25 | 2.91 / 3.82 / 7.96 | 2.93 / 4.59 / 8.86 | 3.38 / 4.59 / 8.86 | 3.73 / 4.59 / 8.86 | 4.07 / 4.68 / 8.86 | 0, 0 | 4.21 / 4.51 / 5.65 | - |
| 2, none | 3.98 / 5.05 / 6.17 | - | 2.40 / 3.01 / 6.40 | 2.92 / 3.90 / 6.72 | 2.94 / 4.67 / 7.57 | 3.40 / 4.67 / 7.57 | 3.75 / 4.68 / 7.57 | 4.06 / 4.68 / 7.57 | 0, 0 | 4.22 / 4.47 / 5.28 | - |
| 3, stop | 3.50 / 4.15 / 4.89 | - | 2.39 / 2.83 / 4.26 | 3.78 / 3.94 / 5.12 | 3.79 / 3.95 / 5.25 | 5.38 / 5.42 / 5.80 | 6.14 / 6.37 / 6.69 | 6.80 / 6.91 / 7.11 | 0, 0 | 6.94 / 7.15 / 7.46 | 2.34 / 4.56 / 10.33 |
| 4, kill-region | 4.98 / 7.34 / 9.08 | 6.69 / never / never | 2.79 / 11.37 / 16.54 | 4.54 / 11.37 / 16.54 | 4.55 / 11.63 / 17.15 | 5.64 / 11.63 / 17.15 | 6.42 / 11.63 / 17.15 | 7.14 / 11.63 / 17.15 | 0, 0 | 7.37 / 8.18 / 9.42 | - |
| 5, none | 4.40 / 5.32 / 6.21 | never / never / never | 2.39 / 3.00 / 16.23 | 2.92 / 3.59 / 17.15 | 2.94 / 9.59 / 17.31 | 3.38 / 9.73 / 17.31 | 3.74 / 10.54 / 17.31 | 4.18 / 10.54 / 17.31 | 0, 0 | 7.05 / 7.48 / 9.81 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 2.50 | 41 | 19 | 20 | 9 | 1 | 11 | dealings |
| 1, first | First agreement | 0.61 | 47 | 8 | 21 | 7 | 0 | 17 | a proposal and votes |
| 1, first | Verifying | 0.13 | 64 | 8 | 20 | 6 | 0 | 2 | agreed dealings that it lacks |
| 1, first | Reporting | 0.32 | 38 | 7 | 21 | 8 | 0 | 26 | a quorum's reports |
| 1, first | Second agreement | 0.31 | 41 | 8 | 20 | 7 | 0 | 23 | a proposal and votes |
| 1, first | Confirming (key) | 0.28 | 40 | 7 | 21 | 9 | 0 | 23 | a quorum's confirmations |
| 1, first | **All** | 4.15 | 42 | 14 | 20 | 8 | 0 | 14 |  |
| 2, none | Dealing | 2.50 | 45 | 13 | 21 | 9 | 1 | 11 | dealings |
| 2, none | First agreement | 0.63 | 48 | 8 | 21 | 6 | 0 | 16 | a proposal and votes |
| 2, none | Verifying | 0.15 | 65 | 8 | 20 | 6 | 0 | 1 | agreed dealings that it lacks |
| 2, none | Reporting | 0.32 | 41 | 7 | 22 | 7 | 0 | 23 | a quorum's reports |
| 2, none | Second agreement | 0.29 | 45 | 8 | 22 | 6 | 0 | 18 | a proposal and votes |
| 2, none | Confirming (key) | 0.26 | 45 | 7 | 22 | 7 | 0 | 19 | a quorum's confirmations |
| 2, none | **All** | 4.16 | 46 | 11 | 21 | 8 | 1 | 14 |  |
| 3, stop | Dealing | 2.40 | 48 | 11 | 19 | 9 | 1 | 13 | dealings |
| 3, stop | First agreement | 1.43 | 27 | 5 | 11 | 6 | 1 | 50 | a proposal and votes |
| 3, stop | Verifying | 0.01 | 64 | 7 | 15 | 6 | 0 | 8 | agreed dealings that it lacks |
| 3, stop | Reporting | 1.57 | 12 | 2 | 7 | 5 | 1 | 73 | a quorum's reports |
| 3, stop | Second agreement | 0.79 | 23 | 4 | 10 | 7 | 0 | 56 | a proposal and votes |
| 3, stop | Confirming (key) | 0.67 | 21 | 4 | 11 | 5 | 1 | 59 | a quorum's confirmations |
| 3, stop | **All** | 6.86 | 30 | 6 | 13 | 7 | 1 | 44 |  |
| 4, kill-region | Dealing | 5.19 | 39 | 10 | 22 | 8 | 0 | 21 | dealings |
| 4, kill-region | First agreement | 1.39 | 30 | 5 | 16 | 7 | 1 | 41 | a proposal and votes |
| 4, kill-region | Verifying | 0.05 | 62 | 8 | 14 | 8 | 1 | 7 | agreed dealings that it lacks |
| 4, kill-region | Reporting | 0.72 | 17 | 3 | 11 | 6 | 1 | 62 | a quorum's reports |
| 4, kill-region | Second agreement | 0.47 | 37 | 7 | 23 | 9 | 0 | 24 | a proposal and votes |
| 4, kill-region | Confirming (key) | 0.54 | 33 | 6 | 26 | 8 | 1 | 26 | a quorum's confirmations |
| 4, kill-region | **All** | 8.35 | 35 | 8 | 20 | 8 | 0 | 28 |  |
| 5, none | Dealing | 2.53 | 48 | 10 | 21 | 9 | 1 | 11 | dealings |
| 5, none | First agreement | 0.77 | 46 | 8 | 26 | 7 | 0 | 13 | a proposal and votes |
| 5, none | Verifying | 0.24 | 53 | 8 | 32 | 7 | 0 | 1 | agreed dealings that it lacks |
| 5, none | Reporting | 0.32 | 44 | 8 | 22 | 8 | 0 | 18 | a quorum's reports |
| 5, none | Second agreement | 0.36 | 46 | 8 | 24 | 7 | 0 | 15 | a proposal and votes |
| 5, none | Confirming (key) | 0.30 | 47 | 8 | 27 | 6 | 0 | 12 | a quorum's confirmations |
| 5, none | **All** | 4.52 | 47 | 9 | 23 | 8 | 1 | 12 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | other work on their cores: 0.87 s more than the first half | 1.69 / 2.12 | 0.57 / 0.65 | 0.73 / 1.60 | 0.21 / 0.76 | 0.02 / 0.02 | 0.75 / 0.30 | 64.0 / 61.4 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-1 |
| 2, none | other work on their cores: 1.05 s more than the first half | 1.84 / 2.30 | 0.44 / 0.50 | 0.74 / 1.79 | 0.22 / 0.59 | 0.02 / 0.02 | 0.73 / 0.24 | 63.9 / 61.5 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-95 |
| 3, stop | a slower machine (steal time): 0.71 s more than the first half | 2.03 / 2.14 | 0.40 / 0.48 | 0.87 / 0.82 | 0.31 / 1.02 | 0.04 / 0.06 | 3.16 / 2.47 | 63.5 / 61.4 | Of 67, 0 restarted, 0 have a limited link, 6 run on host-75 |
| 4, kill-region | the fault: most of them had restarted | 2.44 / 4.78 | 0.63 / 0.99 | 1.29 / 3.45 | 0.47 / 0.89 | 0.04 / 0.04 | 2.22 / 2.87 | 64.4 / 28.4 | Of 100, 100 restarted, 0 have a limited link, 8 run on host-84 |
| 5, none | the fault: most of them had restarted | 1.91 / 4.60 | 0.36 / 0.85 | 0.73 / 3.73 | 0.24 / 0.94 | 0.03 / 0.02 | 0.68 / 0.23 | 0.7 / 12.1 | Of 100, 100 restarted, 0 have a limited link, 5 run on host-72 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 4.12 / 8.13 | 62.4 / 142.4 | 64.1 / 66.8 | 36 / 58 | 177 / 226 | 526 / 749 | 0 / 0 | 0 / 0 |
| 2, none | 3.86 / 6.87 | 63.1 / 131.1 | 64.1 / 66.8 | 77 / 108 | 187 / 230 | 196 / 594 | 0 / 0 | 0 / 0 |
| 3, stop | 3.92 / 5.91 | 63.5 / 128.8 | 63.8 / 65.4 | 89 / 99 | 193 / 242 | 270 / 613 | 0 / 0 | 0 / 0 |
| 4, kill-region | 5.14 / 10.63 | 50.6 / 133.6 | 64.1 / 110.0 | 94 / 150 | 193 / 302 | 746 / 1180 | 0 / 0 | 0 / 0 |
| 5, none | 3.97 / 10.13 | 0.8 / 6.2 | 0.7 / 39.4 | 4 / 77 | 71 / 203 | 461 / 874 | 0 / 0 | 0 / 0 |

| Epoch | Dealings that the mean restarted member lacked, MiB | Received since its restart, MiB | Received / lacked |
|---|---|---|---|
| 4, kill-region | 39.89 | 21.13 | 0.53 |
| 5, none | 2.72 | 1.89 | 0.69 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 283 / 286 | 61618.9 / 62197.6 | 10.5 |
| 1, first | `ceremony_batch` | 4777 / 4716 | 888.0 / 879.2 | 0.1 |
| 1, first | `ceremony_dealing_status` | 2796 / 2788 | 216.8 / 216.0 | 0.8 |
| 1, first | `gossip` | 295 / 284 | 120.1 / 100.5 | 78.1 |
| 1, first | `ceremony_inventory` | 457 / 456 | 91.1 / 90.4 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 8 / 8 | 55.0 / 55.7 | 0.0 |
| 1, first | `member` | 1396 / 1392 | 22.3 / 22.2 | 0.0 |
| 1, first | `ceremony_inventory_request` | 457 / 457 | 19.1 / 19.1 | 0.0 |
| 1, first | `ceremony_liveness_check` | 50 / 50 | 1.9 / 1.9 | 0.0 |
| 1, first | `ceremony_fetch_request` | 7 / 7 | 1.3 / 1.3 | 0.0 |
| 1, first | `ceremony_relay_request` | 12 / 12 | 1.1 / 1.1 | 0.0 |
| 1, first | `gossip_topic` | 42 / 41 | 0.9 / 0.9 | 1.9 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 153.6 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 6957.3 |
| 2, none | `ceremony_dealing` | 285 / 288 | 61744.9 / 62231.6 | 10.8 |
| 2, none | `ceremony_batch` | 4766 / 4708 | 884.5 / 876.1 | 0.1 |
| 2, none | `ceremony_dealing_status` | 2789 / 2784 | 216.7 / 216.1 | 0.9 |
| 2, none | `ceremony_inventory` | 498 / 499 | 153.4 / 154.3 | 0.0 |
| 2, none | `gossip` | 287 / 289 | 135.3 / 116.9 | 68.0 |
| 2, none | `beacon_partial_signature` | 377 / 369 | 74.3 / 72.8 | 0.0 |
| 2, none | `member` | 1478 / 1477 | 56.2 / 56.2 | 0.0 |
| 2, none | `ceremony_fetch_reply` | 7 / 7 | 47.6 / 48.3 | 0.0 |
| 2, none | `ceremony_inventory_request` | 500 / 498 | 20.9 / 20.8 | 0.0 |
| 2, none | `beacon_group_signature` | 188 / 188 | 19.1 / 19.1 | 32.6 |
| 2, none | `gossip_topic` | 212 / 230 | 17.7 / 19.6 | 32.4 |
| 2, none | `ceremony_relay_request` | 19 / 19 | 1.7 / 1.7 | 0.0 |
| 2, none | `ceremony_fetch_request` | 7 / 6 | 1.2 / 1.2 | 0.0 |
| 2, none | `ceremony_liveness_check` | 11 / 11 | 0.4 / 0.4 | 0.0 |
| 2, none | `beacon_request` | 4 / 4 | 0.0 / 0.0 | 0.2 |
| 2, none | `beacon_highest_round` | 5 / 5 | 0.0 / 0.0 | 0.3 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 150.9 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 4755.3 |
| 3, stop | `ceremony_dealing` | 284 / 285 | 61753.2 / 62144.7 | 10.5 |
| 3, stop | `ceremony_batch` | 4988 / 3360 | 952.6 / 644.6 | 0.0 |
| 3, stop | `ceremony_dealing_status` | 2830 / 2795 | 223.5 / 217.9 | 0.9 |
| 3, stop | `ceremony_inventory` | 458 / 525 | 199.7 / 189.5 | 0.0 |
| 3, stop | `gossip` | 354 / 311 | 159.6 / 120.4 | 62.0 |
| 3, stop | `beacon_partial_signature` | 316 / 288 | 62.4 / 56.8 | 0.0 |
| 3, stop | `member` | 1501 / 1485 | 55.1 / 54.7 | 0.0 |
| 3, stop | `ceremony_fetch_reply` | 29 / 29 | 26.7 / 26.7 | 0.0 |
| 3, stop | `gossip_topic` | 241 / 296 | 20.9 / 27.0 | 43.9 |
| 3, stop | `ceremony_inventory_request` | 564 / 458 | 23.6 / 19.1 | 0.0 |
| 3, stop | `beacon_group_signature` | 198 / 196 | 20.1 / 19.9 | 34.4 |
| 3, stop | `ceremony_fetch_request` | 29 / 29 | 4.7 / 4.7 | 0.0 |
| 3, stop | `ceremony_relay_request` | 18 / 17 | 1.6 / 1.5 | 0.0 |
| 3, stop | `ceremony_liveness_check` | 13 / 13 | 0.5 / 0.5 | 0.0 |
| 3, stop | `beacon_highest_round` | 24 / 25 | 0.2 / 0.2 | 1.3 |
| 3, stop | `beacon_request` | 3 / 2 | 0.0 / 0.0 | 0.1 |
| 3, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 121.3 |
| 3, stop | `link` | 0 / 0 | 0.0 / 0.0 | 5278.8 |
| 4, kill-region | `ceremony_dealing` | 219 / 241 | 45730.6 / 48175.1 | 10.2 |
| 4, kill-region | `ceremony_batch` | 2759 / 2488 | 532.6 / 484.1 | 1.7 |
| 4, kill-region | `ceremony_inventory` | 610 / 553 | 325.0 / 354.2 | 0.1 |
| 4, kill-region | `ceremony_dealing_status` | 2995 / 3029 | 335.8 / 342.5 | 0.6 |
| 4, kill-region | `ceremony_fetch_reply` | 27 / 27 | 277.1 / 336.6 | 0.1 |
| 4, kill-region | `gossip` | 311 / 323 | 222.8 / 212.5 | 115.8 |
| 4, kill-region | `member` | 1663 / 1619 | 63.0 / 61.4 | 0.0 |
| 4, kill-region | `beacon_partial_signature` | 285 / 295 | 56.2 / 58.2 | 0.1 |
| 4, kill-region | `ceremony_inventory_request` | 540 / 598 | 22.8 / 25.0 | 0.1 |
| 4, kill-region | `beacon_group_signature` | 222 / 228 | 22.5 / 23.1 | 39.5 |
| 4, kill-region | `gossip_topic` | 297 / 324 | 20.9 / 24.1 | 39.5 |
| 4, kill-region | `ceremony_fetch_request` | 25 / 24 | 3.8 / 3.6 | 0.0 |
| 4, kill-region | `ceremony_relay_request` | 27 / 26 | 3.0 / 2.9 | 0.0 |
| 4, kill-region | `beacon_highest_round` | 79 / 125 | 0.6 / 0.9 | 7.4 |
| 4, kill-region | `ceremony_liveness_check` | 10 / 10 | 0.4 / 0.4 | 0.0 |
| 4, kill-region | `beacon_request` | 16 / 14 | 0.2 / 0.1 | 1.5 |
| 4, kill-region | `deferred` | 0 / 0 | 0.0 / 0.0 | 169.6 |
| 4, kill-region | `link` | 0 / 0 | 0.0 / 0.0 | 6498.1 |
| 5, none | `ceremony_dealing` | 2 / 13 | 108.3 / 974.4 | 0.4 |
| 5, none | `gossip` | 210 / 181 | 284.5 / 242.1 | 90.5 |
| 5, none | `ceremony_dealing_status` | 688 / 667 | 116.9 / 113.2 | 0.0 |
| 5, none | `ceremony_inventory` | 58 / 58 | 81.6 / 78.3 | 0.0 |
| 5, none | `beacon_partial_signature` | 150 / 132 | 29.6 / 26.0 | 1.9 |
| 5, none | `member` | 444 / 372 | 18.2 / 15.3 | 0.0 |
| 5, none | `gossip_topic` | 333 / 297 | 9.4 / 8.4 | 17.5 |
| 5, none | `ceremony_fetch_reply` | 0 / 1 | 2.2 / 15.1 | 0.0 |
| 5, none | `ceremony_batch` | 80 / 5 | 11.5 / 0.7 | 0.0 |
| 5, none | `beacon_group_signature` | 64 / 35 | 6.5 / 3.5 | 4.9 |
| 5, none | `ceremony_inventory_request` | 61 / 58 | 2.6 / 2.4 | 0.0 |
| 5, none | `beacon_request` | 286 / 195 | 2.9 / 2.0 | 11.5 |
| 5, none | `beacon_relayed_partial` | 2 / 4 | 0.4 / 0.8 | 0.0 |
| 5, none | `beacon_highest_round` | 50 / 99 | 0.4 / 0.7 | 5.0 |
| 5, none | `ceremony_fetch_request` | 0 / 0 | 0.1 / 0.0 | 0.0 |
| 5, none | `ceremony_liveness_check` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 5, none | `ceremony_relay_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 5, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 35.0 |
| 5, none | `link` | 0 / 0 | 0.0 / 0.0 | 2580.0 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 5 | 86 / 159 | 88 / 168 | 87 / 161 | 85 / 146 | 9 |
| 1, first | Idle | 5 | 77 / 151 | 79 / 153 | 77 / 152 | 68 / 140 | 8 |
| 2, none | Lead time | 25 | 105 / 728 | 108 / 794 | 106 / 748 | 104 / 706 | 10 |
| 2, none | Ceremony | 19 | 147 / 464 | 154 / 487 | 149 / 468 | 145 / 430 | 10 |
| 2, none | After the adoption | 5 | 112 / 393 | 114 / 395 | 112 / 395 | 109 / 254 | 15 |
| 2, none | Idle | 5 | 67 / 140 | 68 / 146 | 67 / 141 | 65 / 133 | 7 |
| 3, stop | Lead time | 25 | 104 / 606 | 106 / 672 | 105 / 631 | 103 / 602 | 9 |
| 3, stop | Ceremony | 18 | 125 / 343 | 127 / 362 | 125 / 350 | 123 / 340 | 12 |
| 3, stop | The 15 s after the stop | 38 | 97 / 200 | 102 / 199 | 99 / 200 | 96 / 195 | 4 |
| 3, stop | After the adoption | 5 | 192 / 2030 | 180 / 713 | 187 / 1922 | 181 / 1853 | 11 |
| 3, stop | Idle | 5 | 99 / 310 | 98 / 214 | 98 / 283 | 94 / 193 | 17 |
| 4, kill-region | Lead time | 25 | 109 / 746 | 112 / 711 | 110 / 730 | 109 / 547 | 10 |
| 4, kill-region | Ceremony | 43 | 103 / 498 | 106 / 464 | 104 / 489 | 102 / 498 | 11 |
| 4, kill-region | After the adoption | 5 | 87 / 503 | 89 / 441 | 88 / 492 | 84 / 196 | 14 |
| 4, kill-region | Idle | 5 | 83 / 145 | 85 / 152 | 83 / 145 | 82 / 134 | 6 |
| 5, none | Lead time | 25 | 104 / 832 | 106 / 827 | 104 / 831 | 103 / 722 | 8 |
| 5, none | Ceremony | 44 | 131 / 2071 | 131 / 1983 | 131 / 2044 | 130 / 2046 | 4 |
| 5, none | After the adoption | 5 | 114 / 618 | 116 / 624 | 115 / 620 | 112 / 222 | 18 |
| 5, none | Idle | 5 | 86 / 143 | 85 / 144 | 86 / 144 | 85 / 133 | 6 |
