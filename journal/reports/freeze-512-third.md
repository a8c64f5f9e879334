# Where the time goes: 512 members

Validators: 4000. Hosts: 99. Executable: d90aa616991f. Protocol version 3, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 1s after `ceremony_start`.

Verified: 16000 keys, 2048 shares and 960000 rounds, counted per node. Addresses changed 1045 times.

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 512 | 2.30 / 2.96 / 3.79 | 2.22 / 2.87 / 3.73 | 1.85 | 2.0 | - | - | 1.59 / 1.80 / 2.10 |  |
| 2, none | 512 | 2.45 / 3.04 / 3.84 | 2.36 / 2.96 / 3.67 | 1.85 | 2.0 | - | - | 1.64 / 2.21 / 3.32 |  |
| 3, stop | 342 | 4.90 / 4.95 / 5.02 | 4.80 / 4.88 / 4.93 | 1.85 | 2.7 | - | - | 1.80 / 2.02 / 2.17 | Dealing: 151, First agreement: 19 |
| 4, kill-all | 512 | 8.76 / 9.48 / 12.25 | 8.45 / 9.06 / 11.37 | 6.01 | 1.9 | 7.21 | - | 1.77 / 2.46 / 3.40 | Dealing: 470, First agreement: 42 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.33 s: 1 live members on a core of host-35, each with 512 dealings (a burn of 0s, a decryption of 105.515µs, 172 point additions of 753ns, and 11 KiB hashed at 736ns each) and 2564 signature checks of 81.271µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.43 s: 7 steps of 61.5 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.33 s: 1 live members on a core of host-35, each with 512 dealings (a burn of 0s, a decryption of 105.515µs, 172 point additions of 753ns, and 11 KiB hashed at 736ns each) and 2564 signature checks of 81.271µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.42 s: 7 steps of 60.3 ms, the least time in which a member hears from a quorum. |
| 3, stop | CPU, 0.33 s: 1 live members on a core of host-35, each with 512 dealings (a burn of 0s, a decryption of 105.515µs, 172 point additions of 753ns, and 11 KiB hashed at 736ns each) and 2564 signature checks of 81.271µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.39 s: 7 steps of 55.9 ms, the least time in which a member hears from a quorum. |
| 4, kill-all | CPU, 0.33 s: 1 live members on a core of host-35, each with 512 dealings (a burn of 0s, a decryption of 105.515µs, 172 point additions of 753ns, and 11 KiB hashed at 736ns each) and 2564 signature checks of 81.271µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.41 s: 7 steps of 58.3 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 4.17 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest views | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 1.59 / 1.80 / 2.10 | - | 1.15 / 1.46 / 2.08 | 1.50 / 2.78 / 3.31 | 1.52 / 2.96 / 3.79 | 1.89 / 2.96 / 3.79 | 2.11 / 2.96 / 3.79 | 2.30 / 2.96 / 3.79 | 0, 0 | 2.90 / 3.27 / 3.67 | - |
| 2, none | 1.64 / 2.21 / 3.32 | - | 1.21 / 1.63 / 2.79 | 1.59 / 2.86 / 3.52 | 1.63 / 3.04 / 3.84 | 2.04 / 3.04 / 3.84 | 2.24 / 3.04 / 3.84 | 2.45 / 3.04 / 3.84 | 0, 0 | 3.13 / 3.65 / 4.25 | - |
| 3, stop | 1.80 / 2.02 / 2.17 | - | 1.26 / 1.59 / 2.43 | 2.80 / 2.92 / 3.98 | 2.80 / 2.92 / 4.09 | 4.15 / 4.20 / 4.26 | 4.52 / 4.72 / 4.81 | 4.90 / 4.95 / 5.02 | 0, 0 | 5.62 / 6.10 / 7.05 | 1.35 / 2.02 / 3.40 |
| 4, kill-all | 1.77 / 2.46 / 3.40 | 5.86 / never / never | 7.33 / 8.04 / 11.78 | 7.81 / 9.13 / 12.18 | 7.85 / 9.46 / 12.25 | 8.32 / 9.48 / 12.25 | 8.56 / 9.48 / 12.25 | 8.76 / 9.48 / 12.25 | 0, 0 | 10.45 / 13.20 / 20.76 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 1.18 | 45 | 7 | 17 | 5 | 0 | 26 | dealings |
| 1, first | First agreement | 0.61 | 57 | 7 | 18 | 3 | 0 | 15 | a proposal and votes |
| 1, first | Verifying | 0.10 | 64 | 7 | 18 | 3 | 0 | 7 | agreed dealings that it lacks |
| 1, first | Reporting | 0.25 | 32 | 6 | 17 | 4 | 1 | 40 | a quorum's reports |
| 1, first | Second agreement | 0.15 | 39 | 7 | 19 | 3 | 0 | 31 | a proposal and votes |
| 1, first | Confirming (key) | 0.15 | 36 | 6 | 21 | 3 | 1 | 33 | a quorum's confirmations |
| 1, first | **All** | 2.43 | 47 | 7 | 18 | 4 | 0 | 25 |  |
| 2, none | Dealing | 1.27 | 44 | 7 | 17 | 5 | 0 | 26 | dealings |
| 2, none | First agreement | 0.62 | 56 | 7 | 19 | 3 | 0 | 15 | a proposal and votes |
| 2, none | Verifying | 0.10 | 65 | 7 | 17 | 4 | 0 | 6 | agreed dealings that it lacks |
| 2, none | Reporting | 0.28 | 31 | 6 | 18 | 4 | 0 | 41 | a quorum's reports |
| 2, none | Second agreement | 0.15 | 41 | 7 | 20 | 4 | 1 | 28 | a proposal and votes |
| 2, none | Confirming (key) | 0.14 | 42 | 7 | 21 | 4 | 1 | 26 | a quorum's confirmations |
| 2, none | **All** | 2.55 | 46 | 7 | 18 | 5 | 0 | 24 |  |
| 3, stop | Dealing | 1.28 | 46 | 7 | 16 | 7 | 0 | 25 | dealings |
| 3, stop | First agreement | 1.56 | 26 | 4 | 9 | 3 | 0 | 58 | a proposal and votes |
| 3, stop | Verifying | 0.01 | 54 | 5 | 7 | 8 | 1 | 25 | agreed dealings that it lacks |
| 3, stop | Reporting | 1.34 | 9 | 2 | 7 | 3 | 1 | 79 | a quorum's reports |
| 3, stop | Second agreement | 0.41 | 23 | 4 | 9 | 3 | 0 | 61 | a proposal and votes |
| 3, stop | Confirming (key) | 0.34 | 18 | 3 | 10 | 4 | 1 | 64 | a quorum's confirmations |
| 3, stop | **All** | 4.93 | 26 | 4 | 10 | 4 | 1 | 55 |  |
| 4, kill-all | Dealing | 6.85 | 28 | 5 | 19 | 5 | 0 | 43 | dealings |
| 4, kill-all | First agreement | 1.26 | 37 | 6 | 22 | 4 | 0 | 31 | a proposal and votes |
| 4, kill-all | Verifying | 0.12 | 64 | 7 | 22 | 5 | 0 | 3 | agreed dealings that it lacks |
| 4, kill-all | Reporting | 0.33 | 37 | 7 | 23 | 3 | 0 | 29 | a quorum's reports |
| 4, kill-all | Second agreement | 0.18 | 48 | 8 | 23 | 3 | 0 | 18 | a proposal and votes |
| 4, kill-all | Confirming (key) | 0.16 | 45 | 8 | 23 | 4 | 1 | 19 | a quorum's confirmations |
| 4, kill-all | **All** | 8.90 | 31 | 5 | 20 | 5 | 0 | 40 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | waiting for others or for their links: 0.54 s more than the first half | 1.11 / 1.26 | 0.17 / 0.16 | 0.40 / 0.56 | 0.09 / 0.11 | 0.01 / 0.01 | 0.50 / 1.05 | 17.7 / 9.0 | Of 52, 0 restarted, 50 have a limited link, 8 run on host-38 |
| 2, none | waiting for others or for their links: 0.42 s more than the first half | 1.16 / 1.33 | 0.18 / 0.17 | 0.43 / 0.61 | 0.08 / 0.26 | 0.01 / 0.02 | 0.54 / 0.95 | 17.3 / 10.2 | Of 52, 0 restarted, 46 have a limited link, 8 run on host-19 |
| 3, stop | a slower machine (steal time): 0.82 s more than the first half | 1.23 / 1.41 | 0.18 / 0.23 | 0.50 / 0.40 | 0.09 / 0.91 | 0.02 / 0.05 | 2.87 / 2.01 | 15.4 / 14.2 | Of 35, 0 restarted, 13 have a limited link, 6 run on host-10 |
| 4, kill-all | other work on their cores: 0.66 s more than the first half | 2.73 / 3.23 | 0.43 / 0.54 | 1.64 / 2.30 | 0.32 / 0.86 | 0.02 / 0.03 | 3.62 / 3.34 | 8.6 / 14.4 | Of 52, 52 restarted, 32 have a limited link, 8 run on host-17 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 2.29 / 3.61 | 16.5 / 41.8 | 17.7 / 18.1 | 33 / 41 | 85 / 99 | 256 / 291 | 0 / 0 | 0 / 0 |
| 2, none | 2.36 / 3.52 | 16.3 / 40.3 | 17.5 / 18.5 | 69 / 79 | 91 / 109 | 90 / 283 | 0 / 0 | 0 / 0 |
| 3, stop | 2.51 / 3.66 | 16.8 / 39.1 | 17.4 / 19.6 | 78 / 81 | 93 / 107 | 103 / 291 | 0 / 0 | 0 / 0 |
| 4, kill-all | 4.27 / 6.94 | 8.9 / 53.7 | 9.4 / 26.5 | 44 / 60 | 95 / 113 | 340 / 532 | 0 / 0 | 0 / 0 |

| Epoch | Dealings that the mean restarted member lacked, MiB | Received since its restart, MiB | Received / lacked |
|---|---|---|---|
| 4, kill-all | 9.97 | 10.79 | 1.08 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 192 / 192 | 14326.5 / 14326.4 | 2.5 |
| 1, first | `gossip` | 444 / 269 | 580.5 / 331.1 | 97.2 |
| 1, first | `ceremony_batch` | 2338 / 2330 | 410.3 / 409.1 | 0.0 |
| 1, first | `ceremony_dealing_status` | 1561 / 1561 | 100.5 / 100.5 | 0.0 |
| 1, first | `ceremony_inventory` | 288 / 288 | 55.6 / 55.2 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 6 / 6 | 30.1 / 30.1 | 0.0 |
| 1, first | `ceremony_inventory_request` | 289 / 288 | 12.0 / 12.0 | 0.0 |
| 1, first | `member` | 747 / 747 | 11.4 / 11.4 | 0.0 |
| 1, first | `gossip_topic` | 58 / 57 | 1.2 / 1.2 | 2.0 |
| 1, first | `ceremony_fetch_request` | 5 / 5 | 0.4 / 0.4 | 0.0 |
| 1, first | `ceremony_liveness_check` | 5 / 5 | 0.2 / 0.2 | 0.0 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 83.0 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 3248.6 |
| 2, none | `ceremony_dealing` | 189 / 189 | 14331.7 / 14331.5 | 2.7 |
| 2, none | `ceremony_batch` | 2345 / 2330 | 410.1 / 407.9 | 0.0 |
| 2, none | `gossip` | 401 / 261 | 277.9 / 85.3 | 75.8 |
| 2, none | `ceremony_dealing_status` | 1556 / 1556 | 100.1 / 100.1 | 0.0 |
| 2, none | `ceremony_inventory` | 328 / 327 | 96.3 / 95.4 | 0.0 |
| 2, none | `beacon_partial_signature` | 231 / 232 | 45.5 / 45.8 | 0.0 |
| 2, none | `ceremony_fetch_reply` | 6 / 6 | 36.4 / 36.4 | 0.0 |
| 2, none | `member` | 758 / 758 | 28.5 / 28.5 | 0.0 |
| 2, none | `beacon_group_signature` | 176 / 178 | 17.8 / 18.1 | 30.2 |
| 2, none | `gossip_topic` | 238 / 163 | 20.1 / 12.6 | 19.4 |
| 2, none | `ceremony_inventory_request` | 328 / 328 | 13.6 / 13.6 | 0.0 |
| 2, none | `ceremony_fetch_request` | 5 / 5 | 0.5 / 0.5 | 0.0 |
| 2, none | `ceremony_liveness_check` | 10 / 10 | 0.4 / 0.4 | 0.0 |
| 2, none | `ceremony_relay_request` | 2 / 2 | 0.1 / 0.1 | 0.0 |
| 2, none | `beacon_highest_round` | 3 / 3 | 0.0 / 0.0 | 0.1 |
| 2, none | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 83.3 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 2141.7 |
| 3, stop | `ceremony_dealing` | 191 / 190 | 14527.6 / 14487.5 | 2.7 |
| 3, stop | `ceremony_batch` | 2554 / 1722 | 457.3 / 309.0 | 0.0 |
| 3, stop | `gossip` | 475 / 296 | 361.0 / 87.8 | 73.9 |
| 3, stop | `ceremony_inventory` | 291 / 353 | 101.6 / 121.2 | 0.0 |
| 3, stop | `ceremony_dealing_status` | 1607 / 1575 | 105.5 / 102.2 | 0.0 |
| 3, stop | `beacon_partial_signature` | 209 / 181 | 41.2 / 35.7 | 0.0 |
| 3, stop | `member` | 785 / 775 | 28.5 / 28.3 | 0.0 |
| 3, stop | `ceremony_fetch_reply` | 20 / 20 | 18.8 / 18.8 | 0.0 |
| 3, stop | `gossip_topic` | 264 / 182 | 22.8 / 14.6 | 21.1 |
| 3, stop | `beacon_group_signature` | 160 / 150 | 16.2 / 15.2 | 25.3 |
| 3, stop | `ceremony_inventory_request` | 378 / 291 | 15.8 / 12.1 | 0.0 |
| 3, stop | `ceremony_fetch_request` | 19 / 19 | 2.1 / 2.1 | 0.0 |
| 3, stop | `ceremony_liveness_check` | 3 / 3 | 0.1 / 0.1 | 0.0 |
| 3, stop | `beacon_highest_round` | 12 / 12 | 0.1 / 0.1 | 0.6 |
| 3, stop | `ceremony_relay_request` | 0 / 1 | 0.0 / 0.0 | 0.0 |
| 3, stop | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 3, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 70.1 |
| 3, stop | `link` | 0 / 0 | 0.0 / 0.0 | 2421.8 |
| 4, kill-all | `ceremony_dealing` | 136 / 136 | 8637.8 / 8677.7 | 1.7 |
| 4, kill-all | `ceremony_batch` | 2969 / 2932 | 768.7 / 762.1 | 11.7 |
| 4, kill-all | `gossip` | 439 / 417 | 512.0 / 372.0 | 280.6 |
| 4, kill-all | `ceremony_inventory` | 444 / 439 | 187.4 / 180.7 | 0.1 |
| 4, kill-all | `ceremony_dealing_status` | 1350 / 1347 | 150.1 / 149.9 | 0.1 |
| 4, kill-all | `ceremony_fetch_reply` | 52 / 52 | 65.5 / 66.5 | 0.0 |
| 4, kill-all | `beacon_partial_signature` | 282 / 289 | 55.6 / 57.0 | 4.2 |
| 4, kill-all | `member` | 624 / 622 | 25.6 / 25.5 | 0.0 |
| 4, kill-all | `beacon_group_signature` | 216 / 214 | 22.0 / 21.8 | 34.8 |
| 4, kill-all | `gossip_topic` | 422 / 351 | 22.2 / 16.8 | 30.0 |
| 4, kill-all | `ceremony_inventory_request` | 442 / 444 | 18.4 / 18.5 | 0.0 |
| 4, kill-all | `ceremony_fetch_request` | 41 / 40 | 3.5 / 3.4 | 0.0 |
| 4, kill-all | `beacon_request` | 153 / 150 | 1.6 / 1.6 | 10.9 |
| 4, kill-all | `beacon_proxied_partial` | 7 / 6 | 1.5 / 1.3 | 0.0 |
| 4, kill-all | `ceremony_relay_request` | 15 / 15 | 1.4 / 1.4 | 0.0 |
| 4, kill-all | `beacon_highest_round` | 61 / 71 | 0.5 / 0.5 | 3.7 |
| 4, kill-all | `ceremony_held_prevotes` | 1 / 1 | 0.1 / 0.1 | 0.0 |
| 4, kill-all | `ceremony_liveness_check` | 1 / 1 | 0.0 / 0.0 | 0.0 |
| 4, kill-all | `deferred` | 0 / 0 | 0.0 / 0.0 | 136.6 |
| 4, kill-all | `link` | 0 / 0 | 0.0 / 0.0 | 3914.4 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 5 | 67 / 121 | 113 / 204 | 108 / 202 | 108 / 202 | 0 |
| 1, first | Idle | 5 | 64 / 114 | 106 / 171 | 102 / 169 | 102 / 169 | 1 |
| 2, none | Lead time | 25 | 69 / 226 | 112 / 396 | 108 / 388 | 108 / 387 | 1 |
| 2, none | Ceremony | 10 | 112 / 280 | 157 / 423 | 153 / 408 | 153 / 408 | 1 |
| 2, none | After the adoption | 5 | 68 / 129 | 117 / 372 | 111 / 361 | 111 / 361 | 1 |
| 2, none | Idle | 5 | 63 / 114 | 105 / 163 | 101 / 161 | 101 / 161 | 1 |
| 3, stop | Lead time | 25 | 71 / 283 | 113 / 438 | 109 / 431 | 109 / 431 | 1 |
| 3, stop | Ceremony | 13 | 104 / 244 | 138 / 342 | 136 / 338 | 136 / 337 | 4 |
| 3, stop | The 15 s after the stop | 37 | 84 / 189 | 128 / 325 | 125 / 321 | 125 / 321 | 2 |
| 3, stop | After the adoption | 5 | 99 / 548 | 142 / 384 | 137 / 395 | 137 / 390 | 3 |
| 3, stop | Idle | 5 | 68 / 118 | 109 / 190 | 105 / 186 | 105 / 185 | 4 |
| 4, kill-all | Lead time | 25 | 70 / 250 | 112 / 382 | 109 / 377 | 108 / 377 | 1 |
| 4, kill-all | Ceremony | 31 | 123 / 1781 | 321 / 5576 | 277 / 5290 | 277 / 5294 | 1 |
| 4, kill-all | After the adoption | 5 | 70 / 115 | 118 / 368 | 111 / 356 | 111 / 356 | 0 |
| 4, kill-all | Idle | 5 | 66 / 111 | 104 / 180 | 100 / 177 | 100 / 177 | 0 |
