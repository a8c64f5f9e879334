# Where the time goes: 512 members

Validators: 704. Hosts: 64. Executable: b38eff932824. Protocol version 3, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 1s after `ceremony_start`.

Verified: 3520 keys, 2560 shares and 287936 rounds, counted per node. Addresses changed 1786 times.

![The members' progress, and the latency of rounds](slow-machines-512.svg)

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 512 | 2.45 / 3.58 / 5.51 | 2.31 / 3.20 / 5.03 | 1.85 | 2.7 | - | - | 2.25 / 2.68 / 2.88 |  |
| 2, none | 512 | 2.76 / 3.75 / 5.91 | 2.54 / 3.03 / 4.83 | 1.85 | 2.6 | - | - | 1.86 / 2.24 / 2.75 |  |
| 3, stop | 342 | 5.72 / 5.78 / 5.95 | 5.46 / 5.67 / 5.76 | 1.85 | 3.1 | - | - | 2.58 / 3.81 / 4.69 | Dealing: 157, First agreement: 13 |
| 4, stop | 342 | 6.02 / 6.08 / 6.37 | 5.72 / 5.96 / 6.17 | 1.85 | 3.3 | - | - | 1.89 / 2.31 / 2.96 | Dealing: 163, First agreement: 7 |
| 5, kill-all | 512 | 8.66 / 9.93 / 14.77 | 8.18 / 8.99 / 12.62 | 5.94 | 2.1 | 8.53 | - | 1.92 / 2.41 / 3.15 | Dealing: 483, First agreement: 29 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.33 s: 1 live members on a core of host-12, each with 512 dealings (a burn of 0s, a decryption of 104.713µs, 172 point additions of 928ns, and 11 KiB hashed at 683ns each) and 2564 signature checks of 75.591µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.48 s: 7 steps of 68.6 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.33 s: 1 live members on a core of host-12, each with 512 dealings (a burn of 0s, a decryption of 104.713µs, 172 point additions of 928ns, and 11 KiB hashed at 683ns each) and 2564 signature checks of 75.591µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.56 s: 7 steps of 80.5 ms, the least time in which a member hears from a quorum. |
| 3, stop | CPU, 0.33 s: 1 live members on a core of host-12, each with 512 dealings (a burn of 0s, a decryption of 104.713µs, 172 point additions of 928ns, and 11 KiB hashed at 683ns each) and 2564 signature checks of 75.591µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.55 s: 7 steps of 78.1 ms, the least time in which a member hears from a quorum. |
| 4, stop | CPU, 0.33 s: 1 live members on a core of host-12, each with 512 dealings (a burn of 0s, a decryption of 104.713µs, 172 point additions of 928ns, and 11 KiB hashed at 683ns each) and 2564 signature checks of 75.591µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.52 s: 7 steps of 74.8 ms, the least time in which a member hears from a quorum. |
| 5, kill-all | CPU, 0.33 s: 1 live members on a core of host-12, each with 512 dealings (a burn of 0s, a decryption of 104.713µs, 172 point additions of 928ns, and 11 KiB hashed at 683ns each) and 2564 signature checks of 75.591µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.45 s: 7 steps of 63.8 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 4.09 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest rounds | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 2.25 / 2.68 / 2.88 | - | 1.24 / 1.56 / 2.41 | 1.64 / 3.51 / 5.44 | 1.64 / 3.58 / 5.51 | 1.97 / 3.58 / 5.51 | 2.19 / 3.58 / 5.51 | 2.45 / 3.58 / 5.51 | 0, 0 | 2.53 / 2.71 / 3.40 | - |
| 2, none | 1.86 / 2.24 / 2.75 | - | 1.32 / 1.78 / 3.13 | 1.79 / 3.50 / 5.79 | 1.79 / 3.75 / 5.91 | 2.27 / 3.75 / 5.91 | 2.48 / 3.75 / 5.91 | 2.76 / 3.75 / 5.91 | 0, 0 | 2.85 / 3.16 / 4.73 | - |
| 3, stop | 2.58 / 3.81 / 4.69 | - | 1.33 / 1.70 / 2.22 | 2.62 / 2.84 / 3.90 | 2.62 / 2.92 / 3.99 | 4.09 / 4.13 / 4.44 | 4.61 / 5.06 / 5.62 | 5.72 / 5.78 / 5.95 | 0, 0 | 5.85 / 6.12 / 7.02 | 1.26 / 2.53 / 3.47 |
| 4, stop | 1.89 / 2.31 / 2.96 | - | 1.35 / 1.68 / 2.31 | 3.10 / 3.20 / 4.90 | 3.10 / 3.21 / 4.94 | 5.01 / 5.11 / 5.24 | 5.52 / 5.72 / 5.87 | 6.02 / 6.08 / 6.37 | 0, 0 | 6.10 / 6.40 / 7.74 | 1.25 / 2.50 / 3.12 |
| 5, kill-all | 1.92 / 2.41 / 3.15 | 5.30 / never / never | 7.32 / 8.29 / 12.16 | 7.81 / 9.79 / 14.68 | 7.82 / 9.93 / 14.77 | 8.20 / 9.93 / 14.77 | 8.44 / 9.93 / 14.77 | 8.66 / 9.93 / 14.77 | 0, 0 | 8.74 / 9.05 / 10.97 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 1.28 | 32 | 12 | 14 | 11 | 1 | 30 | dealings |
| 1, first | First agreement | 0.70 | 35 | 8 | 15 | 10 | 1 | 31 | a proposal and votes |
| 1, first | Verifying | 0.04 | 45 | 9 | 9 | 24 | 1 | 12 | agreed dealings that it lacks |
| 1, first | Reporting | 0.21 | 31 | 7 | 16 | 12 | 0 | 34 | a quorum's reports |
| 1, first | Second agreement | 0.21 | 30 | 6 | 15 | 13 | 0 | 35 | a proposal and votes |
| 1, first | Confirming (key) | 0.18 | 30 | 6 | 17 | 11 | 1 | 35 | a quorum's confirmations |
| 1, first | **All** | 2.62 | 33 | 10 | 15 | 11 | 1 | 31 |  |
| 2, none | Dealing | 1.40 | 33 | 8 | 13 | 17 | 1 | 27 | dealings |
| 2, none | First agreement | 0.79 | 35 | 7 | 15 | 14 | 1 | 29 | a proposal and votes |
| 2, none | Verifying | 0.05 | 48 | 9 | 12 | 23 | 1 | 7 | agreed dealings that it lacks |
| 2, none | Reporting | 0.31 | 25 | 5 | 14 | 13 | 1 | 42 | a quorum's reports |
| 2, none | Second agreement | 0.18 | 33 | 7 | 15 | 16 | 1 | 29 | a proposal and votes |
| 2, none | Confirming (key) | 0.19 | 31 | 6 | 17 | 15 | 1 | 29 | a quorum's confirmations |
| 2, none | **All** | 2.92 | 33 | 7 | 14 | 16 | 1 | 29 |  |
| 3, stop | Dealing | 1.37 | 34 | 7 | 13 | 13 | 1 | 32 | dealings |
| 3, stop | First agreement | 1.33 | 20 | 4 | 8 | 11 | 1 | 57 | a proposal and votes |
| 3, stop | Verifying | 0.01 | 35 | 6 | 8 | 13 | 1 | 37 | agreed dealings that it lacks |
| 3, stop | Reporting | 1.42 | 8 | 2 | 6 | 8 | 1 | 75 | a quorum's reports |
| 3, stop | Second agreement | 0.63 | 15 | 3 | 8 | 11 | 1 | 63 | a proposal and votes |
| 3, stop | Confirming (key) | 1.01 | 8 | 2 | 7 | 9 | 1 | 72 | a quorum's confirmations |
| 3, stop | **All** | 5.78 | 18 | 4 | 8 | 10 | 1 | 59 |  |
| 4, stop | Dealing | 1.37 | 34 | 8 | 13 | 13 | 1 | 32 | dealings |
| 4, stop | First agreement | 1.79 | 16 | 3 | 8 | 10 | 1 | 63 | a proposal and votes |
| 4, stop | Verifying | 0.00 | 36 | 7 | 8 | 10 | 1 | 39 | agreed dealings that it lacks |
| 4, stop | Reporting | 1.93 | 7 | 2 | 6 | 7 | 1 | 78 | a quorum's reports |
| 4, stop | Second agreement | 0.53 | 16 | 4 | 7 | 12 | 1 | 61 | a proposal and votes |
| 4, stop | Confirming (key) | 0.45 | 15 | 3 | 10 | 11 | 1 | 59 | a quorum's confirmations |
| 4, stop | **All** | 6.08 | 17 | 4 | 8 | 10 | 1 | 60 |  |
| 5, kill-all | Dealing | 6.98 | 25 | 5 | 17 | 8 | 0 | 45 | dealings |
| 5, kill-all | First agreement | 1.24 | 29 | 6 | 20 | 9 | 1 | 36 | a proposal and votes |
| 5, kill-all | Verifying | 0.05 | 56 | 8 | 18 | 10 | 1 | 7 | agreed dealings that it lacks |
| 5, kill-all | Reporting | 0.26 | 34 | 7 | 20 | 11 | 1 | 27 | a quorum's reports |
| 5, kill-all | Second agreement | 0.18 | 39 | 8 | 19 | 11 | 1 | 23 | a proposal and votes |
| 5, kill-all | Confirming (key) | 0.18 | 37 | 7 | 22 | 10 | 1 | 22 | a quorum's confirmations |
| 5, kill-all | **All** | 8.88 | 26 | 5 | 18 | 8 | 0 | 42 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | waiting for others or for their links: 1.04 s more than the first half | 0.83 / 1.10 | 0.25 / 0.28 | 0.38 / 0.60 | 0.16 / 0.48 | 0.01 / 0.04 | 0.75 / 1.80 | 17.3 / 15.8 | Of 52, 0 restarted, 51 have a limited link, 7 run on host-42 |
| 2, none | a slower machine (steal time): 0.65 s more than the first half | 0.92 / 1.24 | 0.21 / 0.27 | 0.41 / 0.59 | 0.26 / 0.91 | 0.02 / 0.06 | 0.88 / 1.36 | 17.3 / 16.5 | Of 52, 0 restarted, 46 have a limited link, 8 run on host-16 |
| 3, stop | a slower machine (steal time): 1.81 s more than the first half | 1.02 / 1.13 | 0.20 / 0.29 | 0.50 / 0.31 | 0.37 / 2.18 | 0.04 / 0.11 | 3.59 / 1.85 | 16.8 / 15.9 | Of 35, 0 restarted, 10 have a limited link, 6 run on host-10 |
| 4, stop | a slower machine (steal time): 1.30 s more than the first half | 1.01 / 1.16 | 0.21 / 0.28 | 0.50 / 0.48 | 0.38 / 1.68 | 0.04 / 0.08 | 3.91 / 2.51 | 17.0 / 16.0 | Of 35, 0 restarted, 9 have a limited link, 6 run on host-27 |
| 5, kill-all | a slower machine (steal time): 1.01 s more than the first half | 2.25 / 2.93 | 0.43 / 0.57 | 1.52 / 2.06 | 0.56 / 1.57 | 0.04 / 0.08 | 3.83 / 4.11 | 8.4 / 17.8 | Of 52, 52 restarted, 51 have a limited link, 8 run on host-16 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 2.10 / 3.46 | 15.9 / 46.9 | 17.4 / 19.8 | 32 / 46 | 92 / 111 | 257 / 288 | 0 / 0 | 0 / 0 |
| 2, none | 2.06 / 3.39 | 15.7 / 51.7 | 17.4 / 21.9 | 71 / 95 | 98 / 117 | 94 / 293 | 0 / 0 | 0 / 0 |
| 3, stop | 2.15 / 3.47 | 17.1 / 41.0 | 17.4 / 19.0 | 84 / 93 | 102 / 120 | 105 / 307 | 0 / 0 | 0 / 0 |
| 4, stop | 2.20 / 3.25 | 17.0 / 48.0 | 17.4 / 19.7 | 89 / 116 | 104 / 119 | 108 / 297 | 0 / 0 | 0 / 0 |
| 5, kill-all | 3.77 / 6.55 | 7.7 / 49.0 | 10.2 / 25.9 | 43 / 76 | 96 / 140 | 405 / 634 | 0 / 0 | 0 / 0 |

| Epoch | Dealings that the mean restarted member lacked, MiB | Received since its restart, MiB | Received / lacked |
|---|---|---|---|
| 5, kill-all | 11.74 | 11.23 | 0.96 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 197 / 200 | 15395.9 / 15708.7 | 3.3 |
| 1, first | `ceremony_batch` | 2363 / 2309 | 414.3 / 406.4 | 0.0 |
| 1, first | `ceremony_dealing_status` | 1594 / 1588 | 105.6 / 104.8 | 0.0 |
| 1, first | `gossip` | 225 / 231 | 72.6 / 62.8 | 24.7 |
| 1, first | `ceremony_inventory` | 290 / 289 | 57.1 / 56.2 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 7 / 7 | 33.8 / 33.7 | 0.0 |
| 1, first | `ceremony_inventory_request` | 290 / 290 | 12.1 / 12.1 | 0.0 |
| 1, first | `member` | 684 / 684 | 11.3 / 11.3 | 0.0 |
| 1, first | `gossip_topic` | 41 / 41 | 0.9 / 0.9 | 2.0 |
| 1, first | `ceremony_fetch_request` | 6 / 6 | 0.6 / 0.6 | 0.0 |
| 1, first | `ceremony_liveness_check` | 13 / 13 | 0.5 / 0.5 | 0.0 |
| 1, first | `ceremony_relay_request` | 3 / 3 | 0.1 / 0.1 | 0.0 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 87.9 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 3219.2 |
| 2, none | `ceremony_dealing` | 192 / 193 | 15550.0 / 15649.6 | 3.5 |
| 2, none | `ceremony_batch` | 2380 / 2329 | 415.9 / 408.5 | 0.0 |
| 2, none | `ceremony_dealing_status` | 1579 / 1573 | 104.0 / 103.3 | 0.0 |
| 2, none | `ceremony_inventory` | 331 / 330 | 99.0 / 97.5 | 0.0 |
| 2, none | `gossip` | 240 / 249 | 88.4 / 78.6 | 48.5 |
| 2, none | `beacon_partial_signature` | 270 / 264 | 53.3 / 52.1 | 0.0 |
| 2, none | `ceremony_fetch_reply` | 7 / 7 | 39.7 / 39.7 | 0.0 |
| 2, none | `member` | 751 / 751 | 28.7 / 28.7 | 0.0 |
| 2, none | `beacon_group_signature` | 185 / 185 | 18.8 / 18.7 | 31.4 |
| 2, none | `gossip_topic` | 186 / 198 | 15.8 / 17.2 | 28.2 |
| 2, none | `ceremony_inventory_request` | 332 / 331 | 13.8 / 13.8 | 0.0 |
| 2, none | `ceremony_fetch_request` | 6 / 6 | 0.7 / 0.7 | 0.0 |
| 2, none | `ceremony_liveness_check` | 11 / 11 | 0.4 / 0.4 | 0.0 |
| 2, none | `ceremony_relay_request` | 2 / 2 | 0.1 / 0.1 | 0.0 |
| 2, none | `beacon_highest_round` | 3 / 3 | 0.0 / 0.0 | 0.1 |
| 2, none | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 89.9 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 2153.1 |
| 3, stop | `ceremony_dealing` | 200 / 195 | 16201.5 / 15632.5 | 3.5 |
| 3, stop | `ceremony_batch` | 2555 / 1717 | 457.3 / 307.8 | 0.0 |
| 3, stop | `ceremony_dealing_status` | 1614 / 1585 | 107.6 / 104.4 | 0.0 |
| 3, stop | `ceremony_inventory` | 271 / 340 | 77.5 / 107.1 | 0.0 |
| 3, stop | `gossip` | 312 / 279 | 100.9 / 78.6 | 39.2 |
| 3, stop | `beacon_partial_signature` | 248 / 192 | 48.9 / 37.9 | 0.0 |
| 3, stop | `member` | 756 / 746 | 27.9 / 27.7 | 0.0 |
| 3, stop | `gossip_topic` | 216 / 263 | 18.5 / 24.0 | 37.6 |
| 3, stop | `ceremony_fetch_reply` | 22 / 22 | 19.3 / 19.3 | 0.0 |
| 3, stop | `beacon_group_signature` | 152 / 160 | 15.4 / 16.2 | 27.1 |
| 3, stop | `ceremony_inventory_request` | 364 / 271 | 15.2 / 11.3 | 0.0 |
| 3, stop | `ceremony_fetch_request` | 21 / 21 | 2.2 / 2.2 | 0.0 |
| 3, stop | `ceremony_relay_request` | 15 / 13 | 0.9 / 0.8 | 0.0 |
| 3, stop | `ceremony_liveness_check` | 18 / 17 | 0.7 / 0.7 | 0.0 |
| 3, stop | `beacon_highest_round` | 19 / 19 | 0.2 / 0.1 | 0.9 |
| 3, stop | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 3, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 75.9 |
| 3, stop | `link` | 0 / 0 | 0.0 / 0.0 | 2444.7 |
| 4, stop | `ceremony_dealing` | 194 / 191 | 15761.5 / 15698.9 | 3.5 |
| 4, stop | `ceremony_batch` | 2554 / 1716 | 457.3 / 307.3 | 0.0 |
| 4, stop | `ceremony_dealing_status` | 1622 / 1585 | 108.6 / 104.5 | 0.0 |
| 4, stop | `gossip` | 290 / 263 | 104.4 / 85.4 | 55.8 |
| 4, stop | `ceremony_inventory` | 273 / 331 | 76.1 / 97.1 | 0.0 |
| 4, stop | `beacon_partial_signature` | 239 / 227 | 47.1 / 44.8 | 0.0 |
| 4, stop | `member` | 749 / 745 | 27.8 / 27.7 | 0.0 |
| 4, stop | `gossip_topic` | 227 / 277 | 19.6 / 25.4 | 40.1 |
| 4, stop | `ceremony_fetch_reply` | 25 / 25 | 20.7 / 20.7 | 0.0 |
| 4, stop | `beacon_group_signature` | 188 / 168 | 19.1 / 17.1 | 28.6 |
| 4, stop | `ceremony_inventory_request` | 357 / 273 | 14.9 / 11.4 | 0.0 |
| 4, stop | `ceremony_fetch_request` | 25 / 25 | 2.7 / 2.7 | 0.0 |
| 4, stop | `ceremony_relay_request` | 8 / 5 | 0.5 / 0.4 | 0.0 |
| 4, stop | `ceremony_liveness_check` | 7 / 7 | 0.3 / 0.3 | 0.0 |
| 4, stop | `beacon_highest_round` | 21 / 18 | 0.2 / 0.1 | 0.9 |
| 4, stop | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 4, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 72.2 |
| 4, stop | `link` | 0 / 0 | 0.0 / 0.0 | 2445.3 |
| 5, kill-all | `ceremony_dealing` | 131 / 137 | 8860.2 / 9231.8 | 1.9 |
| 5, kill-all | `ceremony_batch` | 2787 / 2717 | 661.0 / 649.9 | 7.0 |
| 5, kill-all | `gossip` | 407 / 394 | 346.6 / 338.1 | 75.3 |
| 5, kill-all | `ceremony_inventory` | 338 / 330 | 156.2 / 146.7 | 0.0 |
| 5, kill-all | `ceremony_dealing_status` | 1342 / 1325 | 149.2 / 147.2 | 0.0 |
| 5, kill-all | `ceremony_fetch_reply` | 48 / 48 | 60.6 / 60.6 | 0.0 |
| 5, kill-all | `beacon_partial_signature` | 265 / 274 | 52.3 / 54.1 | 3.1 |
| 5, kill-all | `beacon_group_signature` | 304 / 303 | 30.9 / 30.8 | 51.1 |
| 5, kill-all | `gossip_topic` | 505 / 502 | 25.7 / 26.2 | 48.5 |
| 5, kill-all | `member` | 628 / 623 | 25.8 / 25.5 | 0.0 |
| 5, kill-all | `ceremony_inventory_request` | 334 / 338 | 13.9 / 14.1 | 0.0 |
| 5, kill-all | `ceremony_fetch_request` | 39 / 39 | 3.7 / 3.7 | 0.0 |
| 5, kill-all | `beacon_request` | 242 / 237 | 2.5 / 2.4 | 14.3 |
| 5, kill-all | `beacon_relayed_partial` | 7 / 6 | 1.4 / 1.3 | 0.0 |
| 5, kill-all | `ceremony_relay_request` | 15 / 15 | 1.3 / 1.3 | 0.0 |
| 5, kill-all | `beacon_highest_round` | 80 / 94 | 0.6 / 0.7 | 4.8 |
| 5, kill-all | `ceremony_liveness_check` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 5, kill-all | `deferred` | 0 / 0 | 0.0 / 0.0 | 133.6 |
| 5, kill-all | `link` | 0 / 0 | 0.0 / 0.0 | 3973.5 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 5 | 78 / 141 | 83 / 177 | 80 / 148 | 78 / 135 | 6 |
| 1, first | Idle | 5 | 75 / 131 | 79 / 153 | 76 / 139 | 75 / 122 | 7 |
| 2, none | Lead time | 25 | 83 / 365 | 89 / 398 | 85 / 376 | 78 / 310 | 12 |
| 2, none | Ceremony | 15 | 108 / 360 | 114 / 406 | 110 / 374 | 106 / 242 | 18 |
| 2, none | After the adoption | 5 | 74 / 169 | 77 / 195 | 74 / 186 | 72 / 136 | 10 |
| 2, none | Idle | 5 | 70 / 128 | 73 / 162 | 71 / 141 | 69 / 122 | 8 |
| 3, stop | Lead time | 25 | 77 / 371 | 81 / 356 | 78 / 366 | 75 / 267 | 8 |
| 3, stop | Ceremony | 15 | 97 / 240 | 102 / 358 | 98 / 283 | 93 / 225 | 12 |
| 3, stop | The 15 s after the stop | 37 | 87 / 189 | 92 / 228 | 89 / 200 | 86 / 192 | 8 |
| 3, stop | After the adoption | 5 | 141 / 658 | 144 / 563 | 142 / 579 | 133 / 417 | 22 |
| 3, stop | Idle | 5 | 81 / 175 | 86 / 182 | 82 / 179 | 78 / 166 | 13 |
| 4, stop | Lead time | 25 | 78 / 322 | 84 / 342 | 80 / 328 | 75 / 301 | 8 |
| 4, stop | Ceremony | 16 | 100 / 245 | 105 / 260 | 102 / 248 | 101 / 238 | 12 |
| 4, stop | The 15 s after the stop | 37 | 83 / 190 | 88 / 206 | 85 / 194 | 82 / 189 | 5 |
| 4, stop | After the adoption | 5 | 113 / 556 | 116 / 330 | 114 / 471 | 108 / 438 | 18 |
| 4, stop | Idle | 5 | 73 / 163 | 77 / 168 | 75 / 163 | 73 / 156 | 6 |
| 5, kill-all | Lead time | 25 | 79 / 315 | 84 / 345 | 81 / 325 | 76 / 311 | 7 |
| 5, kill-all | Ceremony | 37 | 100 / 1673 | 104 / 1661 | 101 / 1670 | 99 / 1672 | 2 |
| 5, kill-all | After the adoption | 5 | 70 / 118 | 72 / 130 | 70 / 123 | 71 / 124 | 5 |
| 5, kill-all | Idle | 5 | 71 / 118 | 73 / 125 | 71 / 119 | 71 / 119 | 0 |
