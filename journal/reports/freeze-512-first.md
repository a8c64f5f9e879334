# Where the time goes: 512 members

Validators: 4000. Hosts: 99. Executable: d90aa616991f. Protocol version 3, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 1s after `ceremony_start`.

Verified: 16000 keys, 2048 shares and 960000 rounds, counted per node. Addresses changed 1050 times.

![The members' progress, and the latency of rounds](freeze-512-first.svg)

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 512 | 2.54 / 3.12 / 4.19 | 2.45 / 3.02 / 4.01 | 1.85 | 2.2 | - | - | 1.90 / 2.18 / 2.48 |  |
| 2, none | 512 | 2.43 / 3.22 / 4.76 | 2.36 / 3.15 / 4.38 | 1.85 | 2.4 | - | - | 1.74 / 2.13 / 2.73 |  |
| 3, stop | 342 | 5.17 / 5.21 / 5.36 | 5.09 / 5.15 / 5.21 | 1.85 | 2.8 | - | - | 1.93 / 2.21 / 2.32 | Dealing: 156, First agreement: 14 |
| 4, kill-all | 512 | 8.82 / 9.54 / 12.38 | 8.48 / 8.98 / 10.88 | 5.95 | 1.8 | 6.78 | - | 1.70 / 1.95 / 2.42 | Dealing: 502, First agreement: 10 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.35 s: 1 live members on a core of host-35, each with 512 dealings (a burn of 0s, a decryption of 105.471µs, 172 point additions of 916ns, and 11 KiB hashed at 736ns each) and 2564 signature checks of 80.972µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.41 s: 7 steps of 58.2 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.35 s: 1 live members on a core of host-35, each with 512 dealings (a burn of 0s, a decryption of 105.471µs, 172 point additions of 916ns, and 11 KiB hashed at 736ns each) and 2564 signature checks of 80.972µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.41 s: 7 steps of 58.3 ms, the least time in which a member hears from a quorum. |
| 3, stop | CPU, 0.35 s: 1 live members on a core of host-35, each with 512 dealings (a burn of 0s, a decryption of 105.471µs, 172 point additions of 916ns, and 11 KiB hashed at 736ns each) and 2564 signature checks of 80.972µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.40 s: 7 steps of 56.8 ms, the least time in which a member hears from a quorum. |
| 4, kill-all | CPU, 0.35 s: 1 live members on a core of host-35, each with 512 dealings (a burn of 0s, a decryption of 105.471µs, 172 point additions of 916ns, and 11 KiB hashed at 736ns each) and 2564 signature checks of 80.972µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.42 s: 7 steps of 59.9 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 4.11 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest views | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 1.90 / 2.18 / 2.48 | - | 1.30 / 1.66 / 2.17 | 1.67 / 2.93 / 4.12 | 1.73 / 3.12 / 4.19 | 2.14 / 3.12 / 4.19 | 2.35 / 3.12 / 4.19 | 2.54 / 3.12 / 4.19 | 0, 0 | 3.12 / 3.47 / 4.12 | - |
| 2, none | 1.74 / 2.13 / 2.73 | - | 1.25 / 1.65 / 2.63 | 1.63 / 3.04 / 4.61 | 1.66 / 3.22 / 4.76 | 2.04 / 3.22 / 4.76 | 2.24 / 3.22 / 4.76 | 2.43 / 3.22 / 4.76 | 0, 0 | 3.15 / 3.61 / 4.10 | - |
| 3, stop | 1.93 / 2.21 / 2.32 | - | 1.27 / 1.61 / 2.10 | 2.74 / 2.86 / 4.35 | 2.75 / 2.87 / 4.39 | 4.49 / 4.56 / 4.62 | 4.78 / 4.91 / 5.08 | 5.17 / 5.21 / 5.36 | 0, 0 | 5.91 / 6.33 / 6.99 | 1.35 / 2.18 / 3.39 |
| 4, kill-all | 1.70 / 1.95 / 2.42 | 5.23 / never / never | 7.26 / 8.03 / 10.24 | 7.83 / 9.19 / 11.38 | 7.85 / 9.52 / 12.38 | 8.37 / 9.52 / 12.38 | 8.61 / 9.54 / 12.38 | 8.82 / 9.54 / 12.38 | 0, 0 | 10.51 / 13.35 / 18.90 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 1.35 | 38 | 15 | 17 | 5 | 0 | 25 | dealings |
| 1, first | First agreement | 0.60 | 55 | 9 | 17 | 4 | 0 | 14 | a proposal and votes |
| 1, first | Verifying | 0.12 | 66 | 9 | 15 | 3 | 0 | 6 | agreed dealings that it lacks |
| 1, first | Reporting | 0.29 | 28 | 5 | 15 | 3 | 1 | 47 | a quorum's reports |
| 1, first | Second agreement | 0.15 | 38 | 7 | 19 | 4 | 1 | 31 | a proposal and votes |
| 1, first | Confirming (key) | 0.15 | 37 | 7 | 20 | 4 | 1 | 30 | a quorum's confirmations |
| 1, first | **All** | 2.64 | 42 | 12 | 17 | 4 | 0 | 25 |  |
| 2, none | Dealing | 1.31 | 43 | 9 | 17 | 5 | 0 | 26 | dealings |
| 2, none | First agreement | 0.63 | 54 | 8 | 19 | 3 | 0 | 15 | a proposal and votes |
| 2, none | Verifying | 0.10 | 64 | 8 | 17 | 4 | 0 | 6 | agreed dealings that it lacks |
| 2, none | Reporting | 0.25 | 32 | 6 | 17 | 3 | 1 | 41 | a quorum's reports |
| 2, none | Second agreement | 0.15 | 39 | 7 | 19 | 3 | 1 | 31 | a proposal and votes |
| 2, none | Confirming (key) | 0.14 | 40 | 7 | 21 | 3 | 1 | 29 | a quorum's confirmations |
| 2, none | **All** | 2.59 | 45 | 8 | 18 | 4 | 1 | 25 |  |
| 3, stop | Dealing | 1.29 | 45 | 7 | 15 | 6 | 0 | 27 | dealings |
| 3, stop | First agreement | 1.51 | 26 | 4 | 9 | 3 | 1 | 58 | a proposal and votes |
| 3, stop | Verifying | 0.01 | 48 | 5 | 6 | 9 | 0 | 32 | agreed dealings that it lacks |
| 3, stop | Reporting | 1.73 | 7 | 1 | 6 | 3 | 1 | 82 | a quorum's reports |
| 3, stop | Second agreement | 0.31 | 26 | 4 | 9 | 4 | 0 | 56 | a proposal and votes |
| 3, stop | Confirming (key) | 0.37 | 19 | 3 | 11 | 4 | 1 | 61 | a quorum's confirmations |
| 3, stop | **All** | 5.24 | 24 | 4 | 10 | 4 | 1 | 58 |  |
| 4, kill-all | Dealing | 7.23 | 27 | 6 | 18 | 6 | 0 | 43 | dealings |
| 4, kill-all | First agreement | 0.92 | 44 | 7 | 22 | 6 | 0 | 21 | a proposal and votes |
| 4, kill-all | Verifying | 0.13 | 63 | 8 | 21 | 5 | 0 | 3 | agreed dealings that it lacks |
| 4, kill-all | Reporting | 0.35 | 35 | 7 | 22 | 4 | 1 | 31 | a quorum's reports |
| 4, kill-all | Second agreement | 0.17 | 46 | 8 | 23 | 4 | 0 | 18 | a proposal and votes |
| 4, kill-all | Confirming (key) | 0.16 | 44 | 7 | 23 | 5 | 1 | 20 | a quorum's confirmations |
| 4, kill-all | **All** | 8.96 | 30 | 6 | 19 | 6 | 0 | 39 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | waiting for others or for their links: 0.45 s more than the first half | 1.09 / 1.29 | 0.31 / 0.31 | 0.44 / 0.61 | 0.09 / 0.20 | 0.01 / 0.02 | 0.57 / 1.02 | 17.7 / 10.0 | Of 52, 0 restarted, 50 have a limited link, 8 run on host-39 |
| 2, none | waiting for others or for their links: 0.69 s more than the first half | 1.13 / 1.41 | 0.22 / 0.21 | 0.43 / 0.67 | 0.08 / 0.16 | 0.01 / 0.03 | 0.54 / 1.24 | 17.5 / 11.4 | Of 52, 0 restarted, 51 have a limited link, 8 run on host-16 |
| 3, stop | a slower machine (steal time): 0.57 s more than the first half | 1.26 / 1.37 | 0.19 / 0.25 | 0.50 / 0.48 | 0.15 / 0.73 | 0.03 / 0.05 | 3.09 / 2.43 | 15.3 / 15.1 | Of 35, 0 restarted, 8 have a limited link, 7 run on host-7 |
| 4, kill-all | a slower machine (steal time): 0.97 s more than the first half | 2.65 / 3.00 | 0.53 / 0.58 | 1.66 / 1.94 | 0.33 / 1.30 | 0.03 / 0.05 | 3.60 / 3.33 | 9.6 / 11.9 | Of 52, 52 restarted, 35 have a limited link, 8 run on host-44 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 2.54 / 3.44 | 16.0 / 41.7 | 17.6 / 19.0 | 34 / 43 | 84 / 103 | 257 / 291 | 0 / 0 | 0 / 0 |
| 2, none | 2.39 / 3.60 | 16.7 / 36.4 | 17.5 / 22.2 | 70 / 84 | 90 / 105 | 90 / 285 | 0 / 0 | 0 / 0 |
| 3, stop | 2.49 / 3.37 | 16.9 / 38.8 | 17.4 / 18.2 | 79 / 82 | 92 / 108 | 103 / 292 | 0 / 0 | 0 / 0 |
| 4, kill-all | 4.31 / 6.19 | 9.2 / 48.1 | 10.3 / 24.7 | 44 / 61 | 94 / 110 | 339 / 511 | 0 / 0 | 0 / 0 |

| Epoch | Dealings that the mean restarted member lacked, MiB | Received since its restart, MiB | Received / lacked |
|---|---|---|---|
| 4, kill-all | 9.53 | 11.18 | 1.17 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 185 / 185 | 14437.4 / 14439.9 | 2.8 |
| 1, first | `ceremony_batch` | 2381 / 2368 | 416.6 / 414.6 | 0.0 |
| 1, first | `gossip` | 484 / 412 | 391.7 / 256.8 | 141.5 |
| 1, first | `ceremony_dealing_status` | 1554 / 1554 | 100.3 / 100.3 | 0.0 |
| 1, first | `ceremony_inventory` | 288 / 288 | 55.5 / 55.1 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 6 / 6 | 31.5 / 31.5 | 0.0 |
| 1, first | `ceremony_inventory_request` | 289 / 288 | 12.0 / 12.0 | 0.0 |
| 1, first | `member` | 746 / 746 | 11.4 / 11.4 | 0.0 |
| 1, first | `gossip_topic` | 58 / 58 | 1.2 / 1.3 | 2.0 |
| 1, first | `ceremony_fetch_request` | 5 / 5 | 0.5 / 0.5 | 0.0 |
| 1, first | `ceremony_liveness_check` | 7 / 7 | 0.3 / 0.3 | 0.0 |
| 1, first | `ceremony_relay_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 83.2 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 3269.8 |
| 2, none | `ceremony_dealing` | 193 / 193 | 14614.7 / 14616.2 | 2.8 |
| 2, none | `ceremony_batch` | 2356 / 2325 | 413.4 / 408.9 | 0.0 |
| 2, none | `gossip` | 314 / 255 | 264.5 / 86.1 | 82.0 |
| 2, none | `ceremony_dealing_status` | 1571 / 1570 | 101.6 / 101.6 | 0.0 |
| 2, none | `ceremony_inventory` | 328 / 328 | 96.1 / 95.8 | 0.0 |
| 2, none | `beacon_partial_signature` | 237 / 240 | 46.7 / 47.3 | 0.0 |
| 2, none | `ceremony_fetch_reply` | 5 / 5 | 40.3 / 40.3 | 0.0 |
| 2, none | `member` | 757 / 757 | 28.5 / 28.5 | 0.0 |
| 2, none | `beacon_group_signature` | 182 / 181 | 18.5 / 18.4 | 30.7 |
| 2, none | `gossip_topic` | 216 / 158 | 18.0 / 12.1 | 18.8 |
| 2, none | `ceremony_inventory_request` | 328 / 328 | 13.7 / 13.6 | 0.0 |
| 2, none | `ceremony_fetch_request` | 5 / 5 | 0.5 / 0.5 | 0.0 |
| 2, none | `ceremony_liveness_check` | 5 / 5 | 0.2 / 0.2 | 0.0 |
| 2, none | `ceremony_relay_request` | 2 / 2 | 0.1 / 0.1 | 0.0 |
| 2, none | `beacon_highest_round` | 3 / 3 | 0.0 / 0.0 | 0.1 |
| 2, none | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 84.3 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 2133.9 |
| 3, stop | `ceremony_dealing` | 185 / 186 | 14302.9 / 14535.7 | 2.9 |
| 3, stop | `ceremony_batch` | 2552 / 1717 | 457.0 / 307.9 | 0.0 |
| 3, stop | `gossip` | 361 / 281 | 337.3 / 84.3 | 75.8 |
| 3, stop | `ceremony_inventory` | 297 / 357 | 107.1 / 124.2 | 0.0 |
| 3, stop | `ceremony_dealing_status` | 1592 / 1562 | 104.2 / 101.0 | 0.0 |
| 3, stop | `beacon_partial_signature` | 212 / 186 | 41.9 / 36.6 | 0.0 |
| 3, stop | `member` | 789 / 776 | 28.6 / 28.3 | 0.0 |
| 3, stop | `ceremony_fetch_reply` | 24 / 24 | 20.6 / 20.6 | 0.0 |
| 3, stop | `gossip_topic` | 242 / 192 | 20.8 / 15.7 | 23.5 |
| 3, stop | `beacon_group_signature` | 165 / 149 | 16.7 / 15.2 | 25.0 |
| 3, stop | `ceremony_inventory_request` | 383 / 297 | 16.0 / 12.4 | 0.0 |
| 3, stop | `ceremony_fetch_request` | 23 / 23 | 2.6 / 2.6 | 0.0 |
| 3, stop | `ceremony_liveness_check` | 7 / 7 | 0.3 / 0.3 | 0.0 |
| 3, stop | `beacon_highest_round` | 12 / 11 | 0.1 / 0.1 | 0.5 |
| 3, stop | `ceremony_relay_request` | 1 / 1 | 0.0 / 0.0 | 0.0 |
| 3, stop | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 3, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 70.6 |
| 3, stop | `link` | 0 / 0 | 0.0 / 0.0 | 2412.0 |
| 4, kill-all | `ceremony_dealing` | 136 / 137 | 9054.8 / 9096.7 | 1.9 |
| 4, kill-all | `ceremony_batch` | 3001 / 2970 | 746.7 / 742.2 | 10.4 |
| 4, kill-all | `gossip` | 424 / 409 | 531.4 / 391.0 | 290.1 |
| 4, kill-all | `ceremony_inventory` | 428 / 425 | 171.4 / 167.4 | 0.1 |
| 4, kill-all | `ceremony_dealing_status` | 1349 / 1349 | 149.9 / 149.8 | 0.1 |
| 4, kill-all | `ceremony_fetch_reply` | 38 / 38 | 63.3 / 63.4 | 0.1 |
| 4, kill-all | `beacon_partial_signature` | 271 / 279 | 53.6 / 55.1 | 4.0 |
| 4, kill-all | `member` | 624 / 624 | 25.6 / 25.6 | 0.0 |
| 4, kill-all | `beacon_group_signature` | 206 / 204 | 20.9 / 20.7 | 33.2 |
| 4, kill-all | `gossip_topic` | 431 / 356 | 22.8 / 16.6 | 29.8 |
| 4, kill-all | `ceremony_inventory_request` | 427 / 429 | 17.8 / 17.9 | 0.0 |
| 4, kill-all | `ceremony_fetch_request` | 30 / 30 | 2.7 / 2.6 | 0.0 |
| 4, kill-all | `beacon_request` | 141 / 136 | 1.5 / 1.4 | 9.7 |
| 4, kill-all | `beacon_proxied_partial` | 7 / 7 | 1.3 / 1.5 | 0.0 |
| 4, kill-all | `ceremony_relay_request` | 16 / 16 | 1.3 / 1.3 | 0.0 |
| 4, kill-all | `beacon_highest_round` | 58 / 66 | 0.5 / 0.5 | 3.4 |
| 4, kill-all | `ceremony_liveness_check` | 2 / 2 | 0.1 / 0.1 | 0.0 |
| 4, kill-all | `deferred` | 0 / 0 | 0.0 / 0.0 | 133.7 |
| 4, kill-all | `link` | 0 / 0 | 0.0 / 0.0 | 3924.4 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 5 | 73 / 135 | 120 / 217 | 115 / 215 | 115 / 215 | 2 |
| 1, first | Idle | 5 | 69 / 115 | 112 / 195 | 108 / 193 | 108 / 193 | 0 |
| 2, none | Lead time | 25 | 74 / 223 | 119 / 486 | 115 / 478 | 115 / 478 | 1 |
| 2, none | Ceremony | 12 | 104 / 264 | 147 / 357 | 142 / 351 | 142 / 351 | 2 |
| 2, none | After the adoption | 5 | 74 / 142 | 124 / 381 | 118 / 376 | 118 / 376 | 4 |
| 2, none | Idle | 5 | 68 / 119 | 109 / 182 | 106 / 180 | 106 / 180 | 1 |
| 3, stop | Lead time | 25 | 76 / 250 | 119 / 414 | 114 / 406 | 114 / 406 | 1 |
| 3, stop | Ceremony | 14 | 102 / 227 | 137 / 311 | 134 / 304 | 134 / 304 | 1 |
| 3, stop | The 15 s after the stop | 37 | 79 / 180 | 125 / 280 | 122 / 277 | 122 / 277 | 1 |
| 3, stop | After the adoption | 5 | 102 / 497 | 148 / 434 | 143 / 446 | 143 / 442 | 7 |
| 3, stop | Idle | 5 | 72 / 165 | 113 / 207 | 109 / 205 | 109 / 205 | 5 |
| 4, kill-all | Lead time | 25 | 76 / 252 | 119 / 420 | 115 / 406 | 115 / 407 | 3 |
| 4, kill-all | Ceremony | 31 | 126 / 1814 | 328 / 5962 | 286 / 5662 | 287 / 5700 | 4 |
| 4, kill-all | After the adoption | 5 | 75 / 240 | 127 / 396 | 121 / 385 | 120 / 388 | 6 |
| 4, kill-all | Idle | 5 | 73 / 154 | 110 / 195 | 107 / 191 | 107 / 190 | 2 |
