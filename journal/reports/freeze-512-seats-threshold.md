# Where the time goes: 512 seats drawn among 240 validators, threshold dealers

Validators: 330. Hosts: 30. Executable: 41a5882ef8f1. Protocol version 3, a burn of 8.5s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 1s after `ceremony_start`.

**This run is not right.** 8 checks failed:
- epoch 1 on validator-0282: partial signature: epoch 1 is in state certified, but signing requires succeeded
- epoch 1 on validator-0278: partial signature: epoch 1 is in state certified, but signing requires succeeded
- epoch 2 on validator-0282: partial signature: epoch 2 is in state certified, but signing requires succeeded
- epoch 1 on validator-0281: partial signature: epoch 1 is in state certified, but signing requires succeeded
- epoch 2 on validator-0281: partial signature: epoch 2 is in state certified, but signing requires succeeded
- epoch 2 on validator-0278: Get "http://host-25:7410/v1/epochs?limit=3": context deadline exceeded
- epoch 1: 3 nodes lack a verified key or share, and the nodes lack 0 rounds in all
- epoch 2: 3 nodes lack a verified key or share, and the nodes lack 0 rounds in all

Verified: 984 keys, 672 shares and 1342440 rounds, counted per node. Addresses changed 17616 times.

**Epoch 1 was adopted after 3m45s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

**Epoch 2 was adopted after 4m15s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

**Epoch 3 was adopted after 11m10s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 226 | 185.98 / 188.38 / never | 185.20 / 185.99 / never | 178.54 | never | - | 6.15 / 7.47 / never | 2.48 / 2.69 / 3.16 |  |
| 2, none | 226 | 193.29 / 196.33 / never | 191.94 / 193.35 / never | 178.54 | never | - | 12.45 / 14.70 / never | 1.18 / 1.85 / 5.26 |  |
| 3, heaviest-down | 205 | 1182.92 / 1183.00 / 1300.18 | 1178.26 / 1182.15 / 1182.53 | 501.55 | 2.4 | - | 34.60 / 34.67 / 151.85 | 1.73 / 683.06 / 683.95 | Dealing: 21 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 178.54 s: 1 live members on a core of host-27, each with 21 dealings (a burn of 8.5s, a decryption of 98.693µs, 172 point additions of 884ns, and 11 KiB hashed at 696ns each) and 501 signature checks of 72.811µs. Link, 0.08 s: 0.24 MB of dealings at 25 Mbit/s. Message delays, 0.33 s: 7 steps of 46.4 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 178.54 s: 1 live members on a core of host-27, each with 21 dealings (a burn of 8.5s, a decryption of 98.693µs, 172 point additions of 884ns, and 11 KiB hashed at 696ns each) and 501 signature checks of 72.811µs. Link, 0.08 s: 0.24 MB of dealings at 25 Mbit/s. Message delays, 0.32 s: 7 steps of 45.6 ms, the least time in which a member hears from a quorum. |
| 3, heaviest-down | CPU, 501.55 s: 1 live members on a core of host-27, each with 59 dealings (a burn of 8.5s, a decryption of 98.693µs, 172 point additions of 884ns, and 11 KiB hashed at 696ns each) and 539 signature checks of 72.811µs. Link, 0.21 s: 0.66 MB of dealings at 25 Mbit/s. Message delays, 0.31 s: 7 steps of 44.6 ms, the least time in which a member hears from a quorum. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest views | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 2.48 / 2.69 / 3.16 | - | 0.67 / 0.78 / 1.01 | 0.82 / 0.87 / 1.14 | 184.41 / 188.38 / never | 185.73 / 188.38 / never | 185.83 / 188.38 / never | 185.98 / 188.38 / never | 0, 0 | 186.01 / 186.11 / 186.66 | - |
| 2, none | 1.11 / 1.85 / 1.88 | - | 0.65 / 0.75 / 1.29 | 0.81 / 0.87 / 1.49 | 190.87 / 196.33 / never | 193.00 / 196.33 / never | 193.10 / 196.33 / never | 193.29 / 196.33 / never | 0, 0 | 193.30 / 193.40 / 193.70 | - |
| 3, heaviest-down | 1.71 / 683.06 / 683.95 | - | 4.19 / 4.36 / 4.40 | 4.92 / 4.96 / 4.98 | 531.00 / 544.68 / 1300.18 | 1182.63 / 1182.72 / 1300.18 | 1182.74 / 1182.80 / 1300.18 | 1182.92 / 1183.00 / 1300.18 | 0, 0 | 1183.01 / 1183.13 / 1183.79 | 522.80 / 534.12 / 536.86 |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 0.67 | 70 | 7 | 7 | 5 | 0 | 10 | dealings |
| 1, first | First agreement | 0.17 | 74 | 10 | 10 | 4 | 0 | 1 | a proposal and votes |
| 1, first | Verifying | 183.73 | 91 | 5 | 3 | 2 | 0 | 0 | agreed dealings that it lacks |
| 1, first | Reporting | 3.18 | 49 | 2 | 2 | 0 | 0 | 47 | a quorum's reports |
| 1, first | Second agreement | 0.07 | 24 | 3 | 9 | 1 | 1 | 61 | a proposal and votes |
| 1, first | Confirming (key) | 0.12 | 20 | 3 | 12 | 1 | 1 | 63 | a quorum's confirmations |
| 1, first | **All** | 187.93 | 90 | 5 | 3 | 2 | 0 | 1 |  |
| 2, none | Dealing | 0.65 | 68 | 8 | 8 | 6 | 0 | 10 | dealings |
| 2, none | First agreement | 0.18 | 73 | 10 | 12 | 4 | 0 | 1 | a proposal and votes |
| 2, none | Verifying | 190.31 | 88 | 5 | 4 | 3 | 0 | 0 | agreed dealings that it lacks |
| 2, none | Reporting | 2.53 | 4 | 1 | 5 | 1 | 1 | 89 | a quorum's reports |
| 2, none | Second agreement | 0.08 | 23 | 3 | 9 | 2 | 1 | 63 | a proposal and votes |
| 2, none | Confirming (key) | 0.13 | 20 | 3 | 13 | 2 | 2 | 62 | a quorum's confirmations |
| 2, none | **All** | 193.88 | 87 | 5 | 4 | 3 | 0 | 1 |  |
| 3, heaviest-down | Dealing | 4.16 | 76 | 7 | 7 | 4 | 0 | 7 | dealings |
| 3, heaviest-down | First agreement | 0.76 | 81 | 8 | 8 | 3 | 0 | 0 | a proposal and votes |
| 3, heaviest-down | Verifying | 548.72 | 88 | 5 | 3 | 4 | 0 | 0 | agreed dealings that it lacks |
| 3, heaviest-down | Reporting | 637.59 | 1 | 0 | 3 | 1 | 0 | 94 | a quorum's reports |
| 3, heaviest-down | Second agreement | 0.10 | 25 | 4 | 9 | 5 | 1 | 57 | a proposal and votes |
| 3, heaviest-down | Confirming (key) | 0.18 | 34 | 4 | 12 | 2 | 1 | 47 | a quorum's confirmations |
| 3, heaviest-down | **All** | 1191.51 | 41 | 2 | 3 | 2 | 0 | 51 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | a slower machine (steal time): 65.57 s more than the first half | 171.50 / 190.82 | 8.13 / 17.11 | 3.26 / 7.63 | 0.55 / 66.12 | 0.01 / 0.33 | 2.56 / 3.35 | 1.7 / 2.3 | Of 23, 0 restarted, 10 have a limited link, 8 run on host-25 |
| 2, none | a slower machine (steal time): 138.76 s more than the first half | 172.88 / 228.78 | 9.14 / 28.43 | 6.33 / 19.00 | 1.01 / 139.78 | 0.04 / 0.96 | 3.93 / 8.06 | 3.8 / 8.0 | Of 23, 0 restarted, 10 have a limited link, 8 run on host-25 |
| 3, heaviest-down | a slower machine (steal time): 200.35 s more than the first half | 492.20 / 502.48 | 27.53 / 47.38 | 38.78 / 34.45 | 4.75 / 205.10 | 1.26 / 2.19 | 627.44 / 404.67 | 14.0 / 14.5 | Of 21, 0 restarted, 6 have a limited link, 8 run on host-25 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 180.10 / 305.33 | 1.5 / 4.4 | 1.7 / 8.8 | 86 / 901 | 45 / 53 | 117 / 164 | 0 / 0 | 0 / 0 |
| 2, none | 182.59 / 499.94 | 3.0 / 20.7 | 3.3 / 28.0 | 613 / 2815 | 51 / 58 | 41 / 316 | 0 / 22 | 0 / 0 |
| 3, heaviest-down | 520.23 / 642.05 | 10.7 / 26.2 | 13.1 / 26.3 | 2643 / 4442 | 56 / 59 | 277 / 389 | 21 / 25 | 0 / 0 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 22 / 22 | 709.1 / 704.5 | 0.0 |
| 1, first | `gossip` | 535 / 568 | 205.6 / 350.4 | 316.4 |
| 1, first | `ceremony_batch` | 1069 / 1034 | 185.1 / 180.2 | 0.0 |
| 1, first | `member` | 3286 / 3283 | 73.3 / 73.1 | 0.0 |
| 1, first | `ceremony_inventory` | 234 / 234 | 47.3 / 48.2 | 0.0 |
| 1, first | `ceremony_dealing_status` | 545 / 545 | 26.2 / 26.2 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 28 / 27 | 21.8 / 21.2 | 0.0 |
| 1, first | `beacon_partial_signature` | 0 / 66 | 0.1 / 28.9 | 0.0 |
| 1, first | `ceremony_inventory_request` | 234 / 234 | 9.7 / 9.7 | 0.0 |
| 1, first | `beacon_group_signature` | 78 / 33 | 8.0 / 3.4 | 5.2 |
| 1, first | `ceremony_fetch_request` | 27 / 28 | 2.0 / 2.0 | 0.0 |
| 1, first | `gossip_topic` | 59 / 53 | 2.2 / 1.7 | 2.8 |
| 1, first | `ceremony_relay_request` | 16 / 16 | 0.8 / 0.8 | 0.0 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 24.7 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 1828.8 |
| 2, none | `beacon_partial_signature` | 3024 / 4205 | 1686.5 / 1789.9 | 0.0 |
| 2, none | `ceremony_dealing` | 22 / 22 | 718.7 / 729.9 | 0.0 |
| 2, none | `gossip` | 570 / 614 | 221.6 / 383.6 | 357.2 |
| 2, none | `beacon_group_signature` | 2749 / 1993 | 281.3 / 203.9 | 326.8 |
| 2, none | `ceremony_batch` | 1076 / 1037 | 185.7 / 179.8 | 0.0 |
| 2, none | `gossip_topic` | 1765 / 1769 | 172.1 / 172.9 | 287.0 |
| 2, none | `member` | 2394 / 2387 | 100.2 / 99.5 | 0.0 |
| 2, none | `ceremony_inventory` | 250 / 246 | 63.3 / 60.4 | 0.0 |
| 2, none | `ceremony_dealing_status` | 549 / 549 | 26.5 / 26.5 | 0.0 |
| 2, none | `ceremony_fetch_reply` | 33 / 34 | 22.7 / 22.1 | 0.0 |
| 2, none | `ceremony_inventory_request` | 247 / 250 | 10.3 / 10.4 | 0.0 |
| 2, none | `ceremony_fetch_request` | 34 / 33 | 2.5 / 2.5 | 0.0 |
| 2, none | `ceremony_liveness_check` | 6 / 6 | 0.2 / 0.2 | 0.0 |
| 2, none | `ceremony_relay_request` | 3 / 3 | 0.2 / 0.1 | 0.0 |
| 2, none | `beacon_highest_round` | 3 / 3 | 0.0 / 0.0 | 0.1 |
| 2, none | `beacon_request` | 0 / 1 | 0.0 / 0.0 | 0.1 |
| 2, none | `beacon_attestation` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 25.5 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 1847.5 |
| 3, heaviest-down | `beacon_partial_signature` | 10269 / 12213 | 3953.7 / 4240.5 | 3.4 |
| 3, heaviest-down | `ceremony_dealing` | 62 / 75 | 2156.1 / 2705.9 | 0.0 |
| 3, heaviest-down | `gossip` | 4542 / 8659 | 1751.7 / 2615.4 | 1883.3 |
| 3, heaviest-down | `member` | 17758 / 17683 | 741.6 / 736.5 | 0.0 |
| 3, heaviest-down | `beacon_group_signature` | 7214 / 5873 | 739.3 / 601.9 | 938.7 |
| 3, heaviest-down | `gossip_topic` | 6438 / 6517 | 608.7 / 606.3 | 992.6 |
| 3, heaviest-down | `ceremony_inventory` | 560 / 608 | 253.7 / 284.0 | 0.0 |
| 3, heaviest-down | `ceremony_batch` | 1100 / 1051 | 187.2 / 182.1 | 0.1 |
| 3, heaviest-down | `ceremony_dealing_status` | 866 / 844 | 51.9 / 50.4 | 0.0 |
| 3, heaviest-down | `ceremony_inventory_request` | 659 / 561 | 27.5 / 23.4 | 0.0 |
| 3, heaviest-down | `beacon_request` | 1673 / 1720 | 14.6 / 15.1 | 1924.1 |
| 3, heaviest-down | `ceremony_fetch_reply` | 125 / 120 | 15.9 / 12.1 | 0.0 |
| 3, heaviest-down | `ceremony_liveness_check` | 252 / 239 | 9.6 / 9.1 | 0.0 |
| 3, heaviest-down | `ceremony_fetch_request` | 120 / 125 | 8.9 / 9.3 | 0.0 |
| 3, heaviest-down | `ceremony_relay_request` | 31 / 27 | 1.7 / 1.5 | 0.0 |
| 3, heaviest-down | `beacon_attestation` | 3 / 2 | 1.1 / 0.8 | 0.0 |
| 3, heaviest-down | `beacon_highest_round` | 30 / 12 | 0.3 / 0.1 | 0.6 |
| 3, heaviest-down | `deferred` | 0 / 0 | 0.0 / 0.0 | 37.5 |
| 3, heaviest-down | `link` | 0 / 0 | 0.0 / 0.0 | 5931.1 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 5 | 49 / 154 | 55 / 164 | 52 / 159 | 49 / 120 | 2 |
| 1, first | Idle | 5 | 48 / 136 | 53 / 174 | 50 / 155 | 48 / 112 | 2 |
| 2, none | Lead time | 25 | 50 / 165 | 55 / 188 | 52 / 176 | 50 / 136 | 2 |
| 2, none | Ceremony | 638 | 47 / 128 | 50 / 175 | 48 / 155 | 47 / 151 | 1 |
| 2, none | After the adoption | 5 | 46 / 204 | 49 / 204 | 48 / 204 | 46 / 124 | 2 |
| 2, none | Idle | 5 | 46 / 143 | 48 / 162 | 46 / 151 | 45 / 123 | 2 |
| 3, heaviest-down | Lead time | 25 | 82 / 228 | 83 / 226 | 82 / 226 | 80 / 198 | 2 |
| 3, heaviest-down | Ceremony | 1675 | 82 / 159 | 83 / 188 | 83 / 177 | 81 / 157 | 1 |
| 3, heaviest-down | The 15 s after the stop | 38 | 82 / 221 | 84 / 225 | 82 / 225 | 80 / 189 | 2 |
| 3, heaviest-down | After the adoption | 5 | 515910 / 532314 | 514333 / 516266 | 515178 / 531914 | 515112 / 527192 | 1 |
| 3, heaviest-down | Idle | 5 | 515791 / 531114 | 512316 / 516095 | 513646 / 530392 | 513584 / 526637 | 1 |
