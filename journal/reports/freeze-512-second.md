# Where the time goes: 512 members

Validators: 4000. Hosts: 99. Executable: d90aa616991f. Protocol version 3, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 1s after `ceremony_start`.

Verified: 16000 keys, 2048 shares and 960000 rounds, counted per node. Addresses changed 1043 times.

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 512 | 2.25 / 2.85 / 3.51 | 2.17 / 2.82 / 3.44 | 1.85 | 1.9 | - | - | 1.72 / 1.89 / 2.04 |  |
| 2, none | 512 | 2.47 / 3.20 / 4.33 | 2.38 / 3.13 / 4.25 | 1.85 | 2.3 | - | - | 2.19 / 2.58 / 3.41 |  |
| 3, stop | 342 | 5.04 / 5.10 / 5.30 | 4.97 / 5.06 / 5.15 | 1.85 | 2.8 | - | - | 1.44 / 1.66 / 1.99 | Dealing: 157, First agreement: 13 |
| 4, kill-all | 512 | 8.52 / 9.34 / 10.90 | 8.24 / 8.92 / 10.53 | 5.94 | 1.8 | 6.44 | - | 1.58 / 1.81 / 2.05 | Dealing: 452, First agreement: 60 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.33 s: 1 live members on a core of host-49, each with 512 dealings (a burn of 0s, a decryption of 88.257µs, 172 point additions of 876ns, and 11 KiB hashed at 739ns each) and 2564 signature checks of 77.579µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.43 s: 7 steps of 61.0 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.33 s: 1 live members on a core of host-49, each with 512 dealings (a burn of 0s, a decryption of 88.257µs, 172 point additions of 876ns, and 11 KiB hashed at 739ns each) and 2564 signature checks of 77.579µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.44 s: 7 steps of 62.4 ms, the least time in which a member hears from a quorum. |
| 3, stop | CPU, 0.33 s: 1 live members on a core of host-49, each with 512 dealings (a burn of 0s, a decryption of 88.257µs, 172 point additions of 876ns, and 11 KiB hashed at 739ns each) and 2564 signature checks of 77.579µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.40 s: 7 steps of 56.5 ms, the least time in which a member hears from a quorum. |
| 4, kill-all | CPU, 0.33 s: 1 live members on a core of host-49, each with 512 dealings (a burn of 0s, a decryption of 88.257µs, 172 point additions of 876ns, and 11 KiB hashed at 739ns each) and 2564 signature checks of 77.579µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.39 s: 7 steps of 55.8 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 4.09 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest views | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 1.72 / 1.89 / 2.04 | - | 1.15 / 1.46 / 1.96 | 1.51 / 2.69 / 3.33 | 1.52 / 2.85 / 3.51 | 1.86 / 2.85 / 3.51 | 2.07 / 2.85 / 3.51 | 2.25 / 2.85 / 3.51 | 0, 0 | 2.83 / 3.19 / 3.60 | - |
| 2, none | 2.19 / 2.58 / 3.41 | - | 1.21 / 1.60 / 2.20 | 1.58 / 3.00 / 3.87 | 1.62 / 3.20 / 4.33 | 2.03 / 3.20 / 4.33 | 2.24 / 3.20 / 4.33 | 2.47 / 3.20 / 4.33 | 0, 0 | 3.14 / 3.68 / 4.22 | - |
| 3, stop | 1.44 / 1.66 / 1.99 | - | 1.23 / 1.55 / 2.04 | 3.06 / 3.14 / 4.03 | 3.06 / 3.14 / 4.11 | 4.20 / 4.29 / 4.33 | 4.61 / 4.70 / 4.94 | 5.04 / 5.10 / 5.30 | 0, 0 | 5.74 / 6.28 / 12.80 | 1.25 / 2.00 / 2.74 |
| 4, kill-all | 1.58 / 1.81 / 2.05 | 4.94 / never / never | 7.13 / 7.80 / 9.83 | 7.63 / 8.99 / 10.58 | 7.64 / 9.28 / 10.90 | 8.07 / 9.29 / 10.90 | 8.31 / 9.34 / 10.90 | 8.52 / 9.34 / 10.90 | 0, 0 | 10.25 / 13.09 / 20.88 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 1.19 | 45 | 7 | 16 | 4 | 0 | 28 | dealings |
| 1, first | First agreement | 0.58 | 57 | 7 | 18 | 2 | 0 | 15 | a proposal and votes |
| 1, first | Verifying | 0.08 | 64 | 7 | 19 | 3 | 0 | 7 | agreed dealings that it lacks |
| 1, first | Reporting | 0.23 | 34 | 6 | 18 | 2 | 0 | 38 | a quorum's reports |
| 1, first | Second agreement | 0.15 | 38 | 7 | 19 | 2 | 0 | 34 | a proposal and votes |
| 1, first | Confirming (key) | 0.13 | 38 | 7 | 21 | 3 | 1 | 31 | a quorum's confirmations |
| 1, first | **All** | 2.36 | 47 | 7 | 17 | 3 | 0 | 26 |  |
| 2, none | Dealing | 1.26 | 44 | 7 | 17 | 5 | 0 | 26 | dealings |
| 2, none | First agreement | 0.65 | 55 | 7 | 19 | 4 | 0 | 15 | a proposal and votes |
| 2, none | Verifying | 0.09 | 64 | 7 | 18 | 5 | 0 | 6 | agreed dealings that it lacks |
| 2, none | Reporting | 0.27 | 33 | 6 | 17 | 6 | 0 | 38 | a quorum's reports |
| 2, none | Second agreement | 0.16 | 39 | 7 | 18 | 6 | 0 | 29 | a proposal and votes |
| 2, none | Confirming (key) | 0.17 | 38 | 7 | 20 | 5 | 1 | 30 | a quorum's confirmations |
| 2, none | **All** | 2.60 | 46 | 7 | 18 | 5 | 0 | 25 |  |
| 3, stop | Dealing | 1.25 | 45 | 6 | 16 | 5 | 0 | 28 | dealings |
| 3, stop | First agreement | 1.85 | 23 | 3 | 9 | 2 | 1 | 63 | a proposal and votes |
| 3, stop | Verifying | 0.00 | 55 | 4 | 9 | 0 | 0 | 32 | agreed dealings that it lacks |
| 3, stop | Reporting | 1.15 | 10 | 2 | 7 | 2 | 1 | 79 | a quorum's reports |
| 3, stop | Second agreement | 0.41 | 21 | 4 | 9 | 3 | 1 | 62 | a proposal and votes |
| 3, stop | Confirming (key) | 0.44 | 16 | 3 | 10 | 3 | 1 | 67 | a quorum's confirmations |
| 3, stop | **All** | 5.10 | 25 | 4 | 10 | 3 | 1 | 58 |  |
| 4, kill-all | Dealing | 6.42 | 28 | 4 | 18 | 4 | 0 | 45 | dealings |
| 4, kill-all | First agreement | 1.53 | 35 | 5 | 21 | 4 | 0 | 35 | a proposal and votes |
| 4, kill-all | Verifying | 0.12 | 65 | 7 | 19 | 5 | 0 | 3 | agreed dealings that it lacks |
| 4, kill-all | Reporting | 0.29 | 39 | 7 | 23 | 2 | 0 | 29 | a quorum's reports |
| 4, kill-all | Second agreement | 0.17 | 48 | 8 | 24 | 3 | 0 | 17 | a proposal and votes |
| 4, kill-all | Confirming (key) | 0.17 | 45 | 7 | 23 | 3 | 1 | 21 | a quorum's confirmations |
| 4, kill-all | **All** | 8.69 | 31 | 5 | 19 | 4 | 0 | 41 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | waiting for others or for their links: 0.57 s more than the first half | 1.09 / 1.23 | 0.17 / 0.15 | 0.39 / 0.55 | 0.07 / 0.06 | 0.01 / 0.01 | 0.50 / 1.06 | 17.7 / 8.8 | Of 52, 0 restarted, 51 have a limited link, 8 run on host-42 |
| 2, none | waiting for others or for their links: 0.58 s more than the first half | 1.17 / 1.39 | 0.18 / 0.18 | 0.45 / 0.67 | 0.09 / 0.13 | 0.01 / 0.02 | 0.52 / 1.10 | 17.5 / 9.7 | Of 52, 0 restarted, 51 have a limited link, 8 run on host-17 |
| 3, stop | a slower machine (steal time): 0.57 s more than the first half | 1.25 / 1.39 | 0.18 / 0.22 | 0.52 / 0.48 | 0.08 / 0.65 | 0.02 / 0.04 | 3.01 / 2.42 | 14.9 / 14.6 | Of 35, 0 restarted, 9 have a limited link, 6 run on host-13 |
| 4, kill-all | other work on their cores: 0.70 s more than the first half | 2.64 / 2.99 | 0.41 / 0.46 | 1.55 / 2.24 | 0.30 / 0.43 | 0.02 / 0.03 | 3.59 / 3.60 | 7.3 / 13.5 | Of 52, 52 restarted, 43 have a limited link, 8 run on host-42 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 2.25 / 2.97 | 16.8 / 40.7 | 17.7 / 18.2 | 33 / 40 | 85 / 101 | 256 / 291 | 0 / 0 | 0 / 0 |
| 2, none | 2.39 / 3.33 | 16.2 / 37.3 | 17.5 / 19.7 | 69 / 82 | 91 / 107 | 90 / 286 | 0 / 0 | 0 / 0 |
| 3, stop | 2.45 / 3.40 | 16.6 / 37.8 | 17.4 / 19.0 | 79 / 82 | 93 / 108 | 100 / 291 | 0 / 0 | 0 / 0 |
| 4, kill-all | 4.16 / 5.73 | 8.0 / 56.6 | 9.1 / 23.9 | 41 / 58 | 95 / 117 | 338 / 555 | 0 / 0 | 0 / 0 |

| Epoch | Dealings that the mean restarted member lacked, MiB | Received since its restart, MiB | Received / lacked |
|---|---|---|---|
| 4, kill-all | 10.06 | 9.82 | 0.98 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 192 / 192 | 14289.6 / 14289.4 | 2.6 |
| 1, first | `gossip` | 444 / 268 | 583.2 / 322.6 | 97.8 |
| 1, first | `ceremony_batch` | 2335 / 2328 | 410.0 / 408.9 | 0.0 |
| 1, first | `ceremony_dealing_status` | 1561 / 1561 | 100.4 / 100.3 | 0.0 |
| 1, first | `ceremony_inventory` | 288 / 288 | 55.4 / 54.8 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 5 / 5 | 31.7 / 31.7 | 0.0 |
| 1, first | `ceremony_inventory_request` | 288 / 288 | 12.0 / 12.0 | 0.0 |
| 1, first | `member` | 753 / 753 | 11.5 / 11.5 | 0.0 |
| 1, first | `gossip_topic` | 59 / 57 | 1.2 / 1.2 | 2.0 |
| 1, first | `ceremony_fetch_request` | 4 / 4 | 0.5 / 0.5 | 0.0 |
| 1, first | `ceremony_liveness_check` | 8 / 8 | 0.3 / 0.3 | 0.0 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 83.3 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 3248.4 |
| 2, none | `ceremony_dealing` | 191 / 191 | 14509.1 / 14510.1 | 2.7 |
| 2, none | `ceremony_batch` | 2360 / 2339 | 413.8 / 410.7 | 0.0 |
| 2, none | `gossip` | 402 / 265 | 283.9 / 87.5 | 80.2 |
| 2, none | `ceremony_dealing_status` | 1562 / 1561 | 100.8 / 100.7 | 0.0 |
| 2, none | `ceremony_inventory` | 328 / 327 | 96.4 / 95.8 | 0.0 |
| 2, none | `beacon_partial_signature` | 241 / 240 | 47.5 / 47.4 | 0.0 |
| 2, none | `ceremony_fetch_reply` | 6 / 6 | 38.6 / 38.6 | 0.0 |
| 2, none | `member` | 766 / 766 | 28.7 / 28.7 | 0.0 |
| 2, none | `beacon_group_signature` | 178 / 179 | 18.1 / 18.1 | 30.4 |
| 2, none | `gossip_topic` | 237 / 166 | 20.0 / 12.8 | 19.7 |
| 2, none | `ceremony_inventory_request` | 328 / 328 | 13.7 / 13.7 | 0.0 |
| 2, none | `ceremony_fetch_request` | 5 / 5 | 0.5 / 0.5 | 0.0 |
| 2, none | `ceremony_relay_request` | 6 / 6 | 0.3 / 0.3 | 0.0 |
| 2, none | `ceremony_liveness_check` | 5 / 5 | 0.2 / 0.2 | 0.0 |
| 2, none | `beacon_highest_round` | 3 / 3 | 0.0 / 0.0 | 0.1 |
| 2, none | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 82.6 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 2151.5 |
| 3, stop | `ceremony_dealing` | 190 / 189 | 14581.7 / 14559.2 | 2.8 |
| 3, stop | `ceremony_batch` | 2554 / 1716 | 457.3 / 307.6 | 0.0 |
| 3, stop | `gossip` | 444 / 284 | 356.0 / 84.8 | 72.3 |
| 3, stop | `ceremony_inventory` | 295 / 355 | 103.3 / 122.4 | 0.0 |
| 3, stop | `ceremony_dealing_status` | 1616 / 1581 | 106.6 / 102.7 | 0.0 |
| 3, stop | `beacon_partial_signature` | 220 / 194 | 43.3 / 38.2 | 0.0 |
| 3, stop | `member` | 783 / 775 | 28.5 / 28.3 | 0.0 |
| 3, stop | `ceremony_fetch_reply` | 21 / 21 | 20.2 / 20.2 | 0.0 |
| 3, stop | `gossip_topic` | 262 / 175 | 22.6 / 13.9 | 19.8 |
| 3, stop | `beacon_group_signature` | 165 / 150 | 16.7 / 15.2 | 25.3 |
| 3, stop | `ceremony_inventory_request` | 381 / 295 | 15.9 / 12.3 | 0.0 |
| 3, stop | `ceremony_fetch_request` | 20 / 20 | 2.2 / 2.2 | 0.0 |
| 3, stop | `ceremony_liveness_check` | 5 / 5 | 0.2 / 0.2 | 0.0 |
| 3, stop | `beacon_highest_round` | 12 / 12 | 0.1 / 0.1 | 0.6 |
| 3, stop | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 3, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 69.7 |
| 3, stop | `link` | 0 / 0 | 0.0 / 0.0 | 2422.8 |
| 4, kill-all | `ceremony_dealing` | 117 / 117 | 7724.1 / 7734.3 | 1.6 |
| 4, kill-all | `ceremony_batch` | 2980 / 2945 | 751.5 / 745.3 | 11.4 |
| 4, kill-all | `gossip` | 450 / 426 | 498.8 / 359.5 | 274.4 |
| 4, kill-all | `ceremony_inventory` | 446 / 442 | 185.8 / 181.2 | 0.0 |
| 4, kill-all | `ceremony_dealing_status` | 1283 / 1282 | 142.4 / 142.3 | 0.1 |
| 4, kill-all | `ceremony_fetch_reply` | 52 / 53 | 67.4 / 68.1 | 0.0 |
| 4, kill-all | `beacon_partial_signature` | 248 / 255 | 48.9 / 50.2 | 3.0 |
| 4, kill-all | `member` | 624 / 624 | 25.6 / 25.6 | 0.0 |
| 4, kill-all | `beacon_group_signature` | 189 / 188 | 19.2 / 19.0 | 30.3 |
| 4, kill-all | `gossip_topic` | 406 / 338 | 21.5 / 16.0 | 28.4 |
| 4, kill-all | `ceremony_inventory_request` | 444 / 446 | 18.5 / 18.6 | 0.0 |
| 4, kill-all | `ceremony_fetch_request` | 45 / 44 | 3.7 / 3.7 | 0.0 |
| 4, kill-all | `beacon_request` | 124 / 124 | 1.3 / 1.3 | 8.3 |
| 4, kill-all | `ceremony_relay_request` | 12 / 12 | 1.1 / 1.1 | 0.0 |
| 4, kill-all | `beacon_proxied_partial` | 4 / 4 | 0.9 / 0.8 | 0.0 |
| 4, kill-all | `beacon_highest_round` | 57 / 65 | 0.4 / 0.5 | 3.3 |
| 4, kill-all | `ceremony_liveness_check` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 4, kill-all | `deferred` | 0 / 0 | 0.0 / 0.0 | 135.4 |
| 4, kill-all | `link` | 0 / 0 | 0.0 / 0.0 | 3885.5 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 5 | 72 / 130 | 116 / 218 | 111 / 209 | 111 / 209 | 1 |
| 1, first | Idle | 5 | 70 / 122 | 111 / 181 | 107 / 178 | 107 / 178 | 1 |
| 2, none | Lead time | 25 | 74 / 231 | 116 / 473 | 112 / 461 | 112 / 461 | 1 |
| 2, none | Ceremony | 11 | 118 / 257 | 158 / 431 | 153 / 412 | 153 / 412 | 1 |
| 2, none | After the adoption | 5 | 68 / 140 | 118 / 387 | 112 / 374 | 112 / 375 | 4 |
| 2, none | Idle | 5 | 68 / 116 | 107 / 176 | 103 / 173 | 103 / 174 | 1 |
| 3, stop | Lead time | 25 | 75 / 232 | 114 / 447 | 110 / 437 | 110 / 437 | 0 |
| 3, stop | Ceremony | 14 | 101 / 226 | 134 / 352 | 132 / 333 | 131 / 330 | 2 |
| 3, stop | The 15 s after the stop | 37 | 80 / 174 | 124 / 302 | 121 / 292 | 121 / 291 | 1 |
| 3, stop | After the adoption | 5 | 100 / 462 | 140 / 397 | 134 / 402 | 134 / 401 | 1 |
| 3, stop | Idle | 5 | 69 / 114 | 110 / 184 | 107 / 181 | 107 / 181 | 0 |
| 4, kill-all | Lead time | 25 | 72 / 279 | 114 / 414 | 110 / 398 | 110 / 398 | 0 |
| 4, kill-all | Ceremony | 28 | 142 / 1670 | 356 / 5690 | 310 / 5380 | 310 / 5380 | 0 |
| 4, kill-all | After the adoption | 5 | 76 / 144 | 124 / 435 | 118 / 413 | 118 / 413 | 2 |
| 4, kill-all | Idle | 5 | 71 / 118 | 108 / 192 | 105 / 188 | 105 / 189 | 2 |
