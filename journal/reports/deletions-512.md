# Where the time goes: 512 members

Validators: 704. Hosts: 64. Executable: ddc874e9e170. Protocol version 2, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 2s after `ceremony_start`.

Verified: 3520 keys, 2560 shares and 467456 rounds, counted per node. Addresses changed 2979 times.

![The members' progress, and the latency of rounds](deletions-512.svg)

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|
| 1, first | 512 | 10.32 / 14.79 / 28.07 | 9.57 / 11.63 / 15.84 | 5.42 | 2.9 | - | 2.23 / 2.59 / 2.89 |  |
| 2, none | 512 | 9.22 / 14.93 / 28.93 | 8.84 / 12.48 / 19.39 | 5.42 | 3.6 | - | 2.64 / 3.24 / 4.04 |  |
| 3, none | 512 | 8.86 / 16.51 / 24.03 | 8.59 / 14.78 / 22.75 | 5.42 | 4.2 | - | 1.55 / 1.91 / 2.08 |  |
| 4, stop | 342 | 18.71 / 18.77 / 18.83 | 17.93 / 18.56 / 18.71 | 5.42 | 3.5 | - | 2.15 / 2.37 / 2.66 | Dealing: 170 |
| 5, kill-all | 512 | 12.34 / 20.90 / 27.82 | 11.72 / 18.88 / 24.68 | 10.57 | 2.3 | 19.53 | 5.67 / 9.17 / never | Dealing: 512 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.25 s: 1 live members on a core of host-20, each with 512 dealings (a burn of 0s, a decryption of 67.835µs, 172 point additions of 645ns, and 32 KiB hashed at 709ns each) and 2564 signature checks of 55.948µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.53 s: 7 steps of 75.9 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.25 s: 1 live members on a core of host-20, each with 512 dealings (a burn of 0s, a decryption of 67.835µs, 172 point additions of 645ns, and 32 KiB hashed at 709ns each) and 2564 signature checks of 55.948µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.50 s: 7 steps of 71.8 ms, the least time in which a member hears from a quorum. |
| 3, none | CPU, 0.25 s: 1 live members on a core of host-20, each with 512 dealings (a burn of 0s, a decryption of 67.835µs, 172 point additions of 645ns, and 32 KiB hashed at 709ns each) and 2564 signature checks of 55.948µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.48 s: 7 steps of 68.6 ms, the least time in which a member hears from a quorum. |
| 4, stop | CPU, 0.25 s: 1 live members on a core of host-20, each with 512 dealings (a burn of 0s, a decryption of 67.835µs, 172 point additions of 645ns, and 32 KiB hashed at 709ns each) and 2564 signature checks of 55.948µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.51 s: 7 steps of 72.6 ms, the least time in which a member hears from a quorum. |
| 5, kill-all | CPU, 0.25 s: 1 live members on a core of host-20, each with 512 dealings (a burn of 0s, a decryption of 67.835µs, 172 point additions of 645ns, and 32 KiB hashed at 709ns each) and 2564 signature checks of 55.948µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.50 s: 7 steps of 71.4 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 5.15 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest rounds | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 2.23 / 2.59 / 2.89 | 5.12 / 7.89 / 10.60 | 8.65 / 11.33 / 28.04 | 8.65 / 11.33 / 28.07 | 9.38 / 14.44 / 28.07 | 10.06 / 14.79 / 28.07 | 10.32 / 14.79 / 28.07 | 1, 0 | 10.38 / 10.89 / 13.53 | - |
| 2, none | 2.64 / 3.24 / 4.04 | 4.67 / 7.27 / 10.11 | 7.88 / 11.23 / 28.88 | 7.88 / 11.23 / 28.93 | 8.54 / 14.73 / 28.93 | 9.01 / 14.93 / 28.93 | 9.22 / 14.93 / 28.93 | 1, 0 | 9.28 / 9.95 / 12.15 | - |
| 3, none | 1.55 / 1.91 / 2.08 | 4.47 / 6.95 / 8.38 | 7.57 / 12.50 / 23.99 | 7.57 / 12.50 / 24.03 | 8.22 / 16.21 / 24.03 | 8.66 / 16.51 / 24.03 | 8.86 / 16.51 / 24.03 | 1, 0 | 8.91 / 10.02 / 11.67 | - |
| 4, stop | 2.15 / 2.37 / 2.66 | 4.99 / 6.91 / 8.63 | 14.85 / 14.96 / 15.13 | 14.85 / 14.96 / 15.13 | 15.80 / 16.12 / 16.56 | 18.34 / 18.38 / 18.61 | 18.71 / 18.77 / 18.83 | 2, 0 | 18.76 / 18.84 / 19.00 | 2.63 / 7.23 / 11.00 |
| 5, kill-all | 5.67 / 9.17 / never | 9.82 / 20.90 / 27.82 | 11.00 / 20.90 / 27.82 | 11.00 / 20.90 / 27.82 | 11.69 / 20.90 / 27.82 | 12.12 / 20.90 / 27.82 | 12.34 / 20.90 / 27.82 | 0, 0 | 12.38 / 14.49 / 18.30 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 5.69 | 20 | 8 | 9 | 18 | 2 | 43 | dealings |
| 1, first | First agreement | 3.78 | 16 | 5 | 10 | 20 | 1 | 48 | a proposal and votes |
| 1, first | Verifying | 0.00 | 31 | 9 | 2 | 48 | 1 | 8 | agreed dealings that it lacks |
| 1, first | Reporting | 1.07 | 15 | 4 | 11 | 20 | 2 | 48 | a quorum's reports |
| 1, first | Second agreement | 0.51 | 25 | 5 | 12 | 16 | 2 | 40 | a proposal and votes |
| 1, first | Confirming (key) | 0.20 | 26 | 5 | 14 | 15 | 2 | 38 | a quorum's confirmations |
| 1, first | **All** | 11.25 | 19 | 6 | 10 | 19 | 2 | 45 |  |
| 2, none | Dealing | 5.20 | 22 | 6 | 10 | 15 | 2 | 45 | dealings |
| 2, none | First agreement | 3.59 | 17 | 4 | 12 | 14 | 2 | 51 | a proposal and votes |
| 2, none | Verifying | 0.00 | 27 | 8 | 15 | 29 | 2 | 19 | agreed dealings that it lacks |
| 2, none | Reporting | 1.16 | 16 | 4 | 14 | 15 | 2 | 50 | a quorum's reports |
| 2, none | Second agreement | 0.39 | 33 | 5 | 15 | 10 | 2 | 35 | a proposal and votes |
| 2, none | Confirming (key) | 0.15 | 32 | 5 | 17 | 10 | 3 | 33 | a quorum's confirmations |
| 2, none | **All** | 10.50 | 21 | 5 | 11 | 14 | 2 | 47 |  |
| 3, none | Dealing | 4.99 | 23 | 3 | 11 | 10 | 2 | 51 | dealings |
| 3, none | First agreement | 3.74 | 18 | 4 | 13 | 10 | 1 | 54 | a proposal and votes |
| 3, none | Verifying | 0.00 | 29 | 8 | 15 | 12 | 1 | 34 | agreed dealings that it lacks |
| 3, none | Reporting | 1.27 | 14 | 3 | 15 | 10 | 1 | 57 | a quorum's reports |
| 3, none | Second agreement | 0.39 | 34 | 6 | 16 | 9 | 2 | 34 | a proposal and votes |
| 3, none | Confirming (key) | 0.15 | 34 | 5 | 18 | 8 | 3 | 32 | a quorum's confirmations |
| 3, none | **All** | 10.54 | 21 | 4 | 12 | 10 | 2 | 52 |  |
| 4, stop | Dealing | 5.27 | 22 | 3 | 10 | 9 | 2 | 55 | dealings |
| 4, stop | First agreement | 9.80 | 9 | 2 | 7 | 6 | 1 | 75 | a proposal and votes |
| 4, stop | Verifying | 0.00 | - | - | - | - | - | - | agreed dealings that it lacks |
| 4, stop | Reporting | 0.90 | 14 | 3 | 8 | 7 | 1 | 68 | a quorum's reports |
| 4, stop | Second agreement | 2.62 | 7 | 1 | 5 | 5 | 1 | 81 | a proposal and votes |
| 4, stop | Confirming (key) | 0.39 | 17 | 2 | 10 | 6 | 1 | 63 | a quorum's confirmations |
| 4, stop | **All** | 18.99 | 13 | 2 | 8 | 7 | 1 | 70 |  |
| 5, kill-all | Dealing | 12.31 | 22 | 5 | 17 | 11 | 2 | 42 | dealings |
| 5, kill-all | First agreement | 1.01 | 19 | 4 | 17 | 9 | 1 | 49 | a proposal and votes |
| 5, kill-all | Verifying | 0.00 | - | - | - | - | - | - | agreed dealings that it lacks |
| 5, kill-all | Reporting | 0.48 | 16 | 3 | 14 | 9 | 1 | 57 | a quorum's reports |
| 5, kill-all | Second agreement | 0.32 | 33 | 5 | 15 | 10 | 2 | 35 | a proposal and votes |
| 5, kill-all | Confirming (key) | 0.15 | 33 | 5 | 17 | 9 | 3 | 34 | a quorum's confirmations |
| 5, kill-all | **All** | 14.28 | 22 | 5 | 17 | 11 | 2 | 43 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | a slower machine (steal time): 5.74 s more than the first half | 1.96 / 2.91 | 0.63 / 1.06 | 1.05 / 1.27 | 1.13 / 6.87 | 0.14 / 0.37 | 5.45 / 5.17 | 26.2 / 52.0 | Of 52, 0 restarted, 52 have a limited link, 8 run on host-16 |
| 2, none | a slower machine (steal time): 4.37 s more than the first half | 1.97 / 3.06 | 0.48 / 0.84 | 1.04 / 1.83 | 0.48 / 4.85 | 0.13 / 0.36 | 5.17 / 6.46 | 25.9 / 56.2 | Of 52, 0 restarted, 52 have a limited link, 8 run on host-39 |
| 3, none | waiting for others or for their links: 4.89 s more than the first half | 2.01 / 2.94 | 0.37 / 0.55 | 0.98 / 2.41 | 0.60 / 2.59 | 0.14 / 0.26 | 4.79 / 9.68 | 26.4 / 58.3 | Of 52, 0 restarted, 52 have a limited link, 7 run on host-39 |
| 4, stop | a slower machine (steal time): 2.19 s more than the first half | 2.34 / 2.45 | 0.38 / 0.47 | 1.44 / 1.40 | 0.94 / 3.13 | 0.19 / 0.27 | 13.68 / 11.30 | 26.2 / 26.3 | Of 35, 0 restarted, 10 have a limited link, 5 run on host-41 |
| 5, kill-all | waiting for others or for their links: 5.18 s more than the first half | 2.97 / 3.99 | 0.69 / 0.95 | 2.14 / 4.12 | 0.91 / 3.32 | 0.28 / 0.38 | 5.36 / 10.54 | 24.7 / 57.7 | Of 52, 52 restarted, 50 have a limited link, 7 run on host-16 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 3.57 / 7.44 | 33.3 / 53.1 | 26.5 / 78.8 | 56 / 76 | 114 / 149 | 325 / 552 | 11 / 239 | 0 / 0 |
| 2, none | 3.30 / 7.54 | 32.8 / 59.6 | 26.1 / 91.7 | 108 / 183 | 153 / 192 | 118 / 578 | 0 / 233 | 0 / 0 |
| 3, none | 3.20 / 6.32 | 34.1 / 53.3 | 26.2 / 81.6 | 107 / 167 | 162 / 194 | 109 / 520 | 0 / 241 | 0 / 0 |
| 4, stop | 3.47 / 5.16 | 26.9 / 43.7 | 24.8 / 58.8 | 155 / 193 | 159 / 192 | 198 / 479 | 2 / 211 | 0 / 0 |
| 5, kill-all | 4.63 / 7.65 | 37.9 / 90.4 | 26.8 / 75.9 | 53 / 128 | 141 / 201 | 408 / 554 | 0 / 86 | 0 / 0 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 511 / 468 | 16578.2 / 15179.4 | 7.0 |
| 1, first | `ceremony_fetch_reply` | 265 / 251 | 13330.2 / 12015.8 | 27.3 |
| 1, first | `ceremony_inventory` | 552 / 537 | 2526.6 / 1487.2 | 12.1 |
| 1, first | `ceremony_batch` | 3664 / 3234 | 763.4 / 660.3 | 157.8 |
| 1, first | `ceremony_inventory_request` | 566 / 552 | 149.2 / 145.5 | 24.1 |
| 1, first | `gossip` | 410 / 383 | 103.9 / 94.0 | 62.8 |
| 1, first | `ceremony_fetch_request` | 293 / 265 | 70.8 / 52.1 | 4.0 |
| 1, first | `ceremony_liveness_check` | 1597 / 1473 | 60.7 / 56.1 | 7.4 |
| 1, first | `member` | 552 / 539 | 11.6 / 11.4 | 0.0 |
| 1, first | `ceremony_relay_request` | 41 / 40 | 3.1 / 3.0 | 0.2 |
| 1, first | `gossip_topic` | 37 / 35 | 0.7 / 0.7 | 1.5 |
| 1, first | `beacon_highest_round` | 22 / 17 | 0.1 / 0.1 | 0.9 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 3929.7 |
| 2, none | `ceremony_dealing` | 511 / 471 | 16574.3 / 15282.5 | 7.1 |
| 2, none | `ceremony_fetch_reply` | 281 / 263 | 13283.3 / 11816.3 | 26.2 |
| 2, none | `ceremony_inventory` | 557 / 542 | 2300.4 / 1403.0 | 11.6 |
| 2, none | `ceremony_batch` | 3636 / 3197 | 842.8 / 720.9 | 159.0 |
| 2, none | `ceremony_inventory_request` | 575 / 558 | 151.6 / 146.9 | 21.8 |
| 2, none | `gossip` | 368 / 353 | 114.6 / 105.3 | 64.1 |
| 2, none | `ceremony_fetch_request` | 317 / 281 | 80.3 / 52.5 | 4.0 |
| 2, none | `ceremony_liveness_check` | 1476 / 1346 | 56.1 / 51.3 | 6.7 |
| 2, none | `member` | 652 / 644 | 26.7 / 26.3 | 0.0 |
| 2, none | `beacon_group_signature` | 158 / 155 | 16.0 / 15.8 | 24.2 |
| 2, none | `beacon_partial_signature` | 143 / 129 | 14.5 / 13.1 | 0.0 |
| 2, none | `gossip_topic` | 183 / 177 | 13.1 / 13.5 | 21.2 |
| 2, none | `ceremony_relay_request` | 49 / 49 | 3.8 / 3.8 | 0.2 |
| 2, none | `beacon_highest_round` | 149 / 138 | 1.1 / 1.0 | 6.9 |
| 2, none | `beacon_request` | 19 / 11 | 0.2 / 0.1 | 0.5 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 0.2 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 2749.8 |
| 3, none | `ceremony_dealing` | 511 / 469 | 16574.5 / 15203.9 | 7.0 |
| 3, none | `ceremony_fetch_reply` | 288 / 265 | 14715.9 / 12606.6 | 28.4 |
| 3, none | `ceremony_inventory` | 559 / 542 | 2511.6 / 1445.4 | 11.8 |
| 3, none | `ceremony_batch` | 3605 / 3131 | 823.6 / 706.6 | 154.4 |
| 3, none | `ceremony_inventory_request` | 584 / 559 | 154.0 / 147.2 | 22.9 |
| 3, none | `gossip` | 363 / 335 | 112.7 / 103.2 | 58.4 |
| 3, none | `ceremony_fetch_request` | 336 / 288 | 91.0 / 54.9 | 4.1 |
| 3, none | `ceremony_liveness_check` | 1422 / 1287 | 54.0 / 49.0 | 6.4 |
| 3, none | `member` | 652 / 644 | 26.7 / 26.4 | 0.0 |
| 3, none | `beacon_group_signature` | 142 / 154 | 14.4 / 15.7 | 23.9 |
| 3, none | `beacon_partial_signature` | 145 / 114 | 14.7 / 11.5 | 0.0 |
| 3, none | `gossip_topic` | 180 / 171 | 12.8 / 13.0 | 20.4 |
| 3, none | `beacon_highest_round` | 463 / 442 | 3.9 / 3.7 | 22.1 |
| 3, none | `ceremony_relay_request` | 38 / 37 | 2.6 / 2.5 | 0.2 |
| 3, none | `beacon_request` | 19 / 8 | 0.3 / 0.1 | 0.4 |
| 3, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 0.2 |
| 3, none | `link` | 0 / 0 | 0.0 / 0.0 | 2787.1 |
| 4, stop | `ceremony_dealing` | 511 / 490 | 16573.4 / 15881.9 | 7.3 |
| 4, stop | `ceremony_fetch_reply` | 204 / 204 | 7882.3 / 7911.6 | 8.8 |
| 4, stop | `ceremony_batch` | 4649 / 3171 | 1190.0 / 913.4 | 208.9 |
| 4, stop | `ceremony_inventory` | 576 / 575 | 682.6 / 663.3 | 7.0 |
| 4, stop | `ceremony_inventory_request` | 616 / 576 | 162.2 / 151.9 | 9.4 |
| 4, stop | `gossip` | 541 / 461 | 139.4 / 108.4 | 60.5 |
| 4, stop | `ceremony_liveness_check` | 2273 / 2042 | 86.4 / 77.7 | 10.2 |
| 4, stop | `member` | 1285 / 1124 | 53.5 / 46.5 | 0.0 |
| 4, stop | `ceremony_fetch_request` | 208 / 204 | 32.9 / 32.4 | 2.3 |
| 4, stop | `gossip_topic` | 219 / 207 | 16.4 / 16.3 | 22.6 |
| 4, stop | `beacon_group_signature` | 145 / 157 | 14.7 / 15.9 | 24.2 |
| 4, stop | `beacon_partial_signature` | 145 / 105 | 14.7 / 10.7 | 0.0 |
| 4, stop | `ceremony_relay_request` | 103 / 86 | 8.7 / 7.0 | 0.4 |
| 4, stop | `beacon_highest_round` | 735 / 563 | 6.3 / 4.9 | 28.1 |
| 4, stop | `beacon_request` | 14 / 8 | 0.1 / 0.1 | 0.4 |
| 4, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 1.0 |
| 4, stop | `link` | 0 / 0 | 0.0 / 0.0 | 3079.2 |
| 5, kill-all | `ceremony_dealing` | 167 / 120 | 15754.5 / 10056.4 | 3.7 |
| 5, kill-all | `ceremony_fetch_reply` | 81 / 75 | 13078.9 / 10619.0 | 8.7 |
| 5, kill-all | `ceremony_inventory` | 850 / 739 | 9954.5 / 6837.2 | 47.3 |
| 5, kill-all | `ceremony_batch` | 4071 / 2982 | 806.0 / 574.7 | 57.0 |
| 5, kill-all | `gossip` | 554 / 492 | 393.7 / 377.5 | 84.2 |
| 5, kill-all | `ceremony_inventory_request` | 1022 / 853 | 269.4 / 224.9 | 78.7 |
| 5, kill-all | `beacon_group_signature` | 2328 / 2239 | 236.4 / 227.4 | 433.4 |
| 5, kill-all | `beacon_partial_signature` | 1589 / 1444 | 161.4 / 146.7 | 33.1 |
| 5, kill-all | `ceremony_fetch_request` | 105 / 82 | 71.8 / 43.5 | 2.7 |
| 5, kill-all | `beacon_request` | 2422 / 2456 | 25.7 / 26.0 | 159.7 |
| 5, kill-all | `gossip_topic` | 545 / 506 | 26.2 / 24.8 | 50.9 |
| 5, kill-all | `member` | 614 / 581 | 25.2 / 23.8 | 0.0 |
| 5, kill-all | `beacon_highest_round` | 1928 / 2031 | 16.4 / 17.4 | 102.2 |
| 5, kill-all | `beacon_relayed_partial` | 132 / 101 | 14.0 / 10.7 | 0.0 |
| 5, kill-all | `ceremony_relay_request` | 122 / 107 | 11.1 / 9.7 | 0.5 |
| 5, kill-all | `ceremony_liveness_check` | 91 / 76 | 3.5 / 2.9 | 0.4 |
| 5, kill-all | `deferred` | 0 / 0 | 0.0 / 0.0 | 79.1 |
| 5, kill-all | `link` | 0 / 0 | 0.0 / 0.0 | 4891.6 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign.

| Epoch | Window | Rounds | Members | Non-members | All |
|---|---|---|---|---|---|
| 1, first | After the adoption | 13 | 106 / 187 | 125 / 276 | 111 / 251 |
| 1, first | Idle | 12 | 103 / 189 | 124 / 272 | 107 / 241 |
| 2, none | Lead time | 25 | 99 / 304 | 123 / 431 | 106 / 369 |
| 2, none | Ceremony | 73 | 118 / 660 | 156 / 1018 | 126 / 786 |
| 2, none | After the adoption | 13 | 92 / 156 | 113 / 268 | 99 / 230 |
| 2, none | Idle | 12 | 101 / 222 | 122 / 276 | 108 / 247 |
| 3, none | Lead time | 25 | 101 / 249 | 124 / 349 | 106 / 286 |
| 3, none | Ceremony | 61 | 123 / 661 | 168 / 1007 | 132 / 786 |
| 3, none | After the adoption | 13 | 95 / 219 | 116 / 270 | 98 / 239 |
| 3, none | Idle | 12 | 95 / 222 | 118 / 273 | 101 / 244 |
| 4, stop | Lead time | 25 | 98 / 248 | 124 / 336 | 104 / 287 |
| 4, stop | Ceremony | 48 | 149 / 591 | 196 / 784 | 163 / 673 |
| 4, stop | The 15 s after the stop | 38 | 143 / 400 | 192 / 595 | 159 / 489 |
| 4, stop | After the adoption | 13 | 152 / 2744 | 183 / 932 | 161 / 2460 |
| 4, stop | Idle | 12 | 116 / 494 | 136 / 913 | 120 / 669 |
| 5, kill-all | Lead time | 25 | 105 / 352 | 129 / 377 | 112 / 365 |
| 5, kill-all | Ceremony | 70 | 160 / 2029 | 208 / 1989 | 175 / 2018 |
| 5, kill-all | After the adoption | 13 | 97 / 337 | 120 / 450 | 103 / 383 |
| 5, kill-all | Idle | 12 | 87 / 177 | 117 / 262 | 95 / 233 |
