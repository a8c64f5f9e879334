# Where the time goes: 1000 members

Validators: 1375. Hosts: 125. Executable: ddc874e9e170. Protocol version 2, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 2s after `ceremony_start`.

**This run is not right.** 6 checks failed:
- host host-20 has not completed the run
- host host-83 has not completed the run
- epoch 1: 1 nodes lack a verified key or share, and the nodes lack 0 rounds in all
- epoch 2: 1 nodes lack a verified key or share, and the nodes lack 0 rounds in all
- epoch 3: 1 nodes lack a verified key or share, and the nodes lack 16 rounds in all
- epoch 4: 1 nodes lack a verified key or share, and the nodes lack 0 rounds in all

Verified: 5496 keys, 3998 shares and 929484 rounds, counted per node. Addresses changed 2987 times.

**Epoch 4 was adopted after 1m50s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

![The members' progress, and the latency of rounds](deletions-1000.svg)

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|
| 1, first | 1000 | 10.93 / 11.33 / 19.29 | 10.45 / 10.76 / 13.74 | 0.82 | 16.7 | - | 4.76 / 5.65 / 6.70 |  |
| 2, none | 1000 | 10.81 / 11.85 / 21.40 | 10.29 / 10.84 / 14.78 | 0.82 | 17.9 | - | 4.00 / 5.65 / 7.90 |  |
| 3, stop | 667 | 32.96 / 33.03 / 33.31 | 32.33 / 32.79 / 32.97 | 0.82 | 40.0 | - | 3.97 / 5.04 / 5.67 | Dealing: 333 |
| 4, none | 1000 | 81.11 / 85.91 / 119.43 | 74.79 / 77.58 / 108.06 | 8.06 | 13.4 | 100.83 | 3.55 / 9.21 / 10.01 | Dealing: 1000 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.82 s: 1 live members on a core of host-41, each with 1000 dealings (a burn of 0s, a decryption of 92.3µs, 334 point additions of 887ns, and 62 KiB hashed at 730ns each) and 5002 signature checks of 77.976µs. Link: not counted, because no member has link_mbit. The dealings have 64.26 MB. Message delays, 0.62 s: 7 steps of 88.2 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.82 s: 1 live members on a core of host-41, each with 1000 dealings (a burn of 0s, a decryption of 92.3µs, 334 point additions of 887ns, and 62 KiB hashed at 730ns each) and 5002 signature checks of 77.976µs. Link: not counted, because no member has link_mbit. The dealings have 64.26 MB. Message delays, 0.56 s: 7 steps of 79.8 ms, the least time in which a member hears from a quorum. |
| 3, stop | CPU, 0.82 s: 1 live members on a core of host-41, each with 1000 dealings (a burn of 0s, a decryption of 92.3µs, 334 point additions of 887ns, and 62 KiB hashed at 730ns each) and 5002 signature checks of 77.976µs. Link: not counted, because no member has link_mbit. The dealings have 64.26 MB. Message delays, 0.56 s: 7 steps of 79.8 ms, the least time in which a member hears from a quorum. |
| 4, none | CPU, 0.82 s: 1 live members on a core of host-41, each with 1000 dealings (a burn of 0s, a decryption of 92.3µs, 334 point additions of 887ns, and 62 KiB hashed at 730ns each) and 5002 signature checks of 77.976µs. Link: not counted, because no member has link_mbit. The dealings have 64.26 MB. Message delays, 0.47 s: 7 steps of 67.3 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 7.23 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest rounds | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 4.76 / 5.65 / 6.70 | 7.66 / 10.35 / 16.75 | 8.71 / 10.40 / 17.25 | 8.71 / 10.60 / 19.29 | 9.62 / 10.68 / 19.29 | 10.63 / 11.22 / 19.29 | 10.93 / 11.33 / 19.29 | 0, 0 | 11.07 / 11.19 / 11.52 | - |
| 2, none | 4.00 / 5.65 / 7.90 | 7.45 / 11.07 / 21.19 | 8.56 / 11.12 / 21.19 | 8.56 / 11.47 / 21.40 | 9.40 / 11.53 / 21.40 | 10.48 / 11.84 / 21.40 | 10.81 / 11.85 / 21.40 | 0, 0 | 10.92 / 11.07 / 11.48 | - |
| 3, stop | 3.97 / 5.04 / 5.67 | 6.47 / 8.08 / 20.86 | 27.17 / 27.28 / 27.63 | 27.17 / 27.28 / 27.63 | 28.38 / 28.76 / 30.04 | 31.55 / 32.04 / 32.89 | 32.96 / 33.03 / 33.31 | 1, 0 | 33.18 / 33.31 / 33.54 | 7.95 / 13.54 / 47.45 |
| 4, none | 3.54 / 9.21 / 10.01 | 66.14 / 80.58 / 107.95 | 74.23 / 81.37 / 107.95 | 74.44 / 84.56 / 119.43 | 77.24 / 85.21 / 119.43 | 79.89 / 85.91 / 119.43 | 81.11 / 85.91 / 119.43 | 0, 0 | 81.20 / 82.27 / 89.22 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 8.01 | 52 | 18 | 15 | 7 | 2 | 6 | dealings |
| 1, first | First agreement | 0.98 | 23 | 5 | 13 | 4 | 2 | 53 | a proposal and votes |
| 1, first | Verifying | 0.01 | 63 | 6 | 26 | 3 | 1 | 1 | agreed dealings that it lacks |
| 1, first | Reporting | 0.78 | 27 | 5 | 16 | 6 | 1 | 45 | a quorum's reports |
| 1, first | Second agreement | 0.90 | 60 | 5 | 16 | 6 | 1 | 11 | a proposal and votes |
| 1, first | Confirming (key) | 0.30 | 54 | 6 | 19 | 5 | 2 | 14 | a quorum's confirmations |
| 1, first | **All** | 10.98 | 48 | 14 | 15 | 6 | 2 | 14 |  |
| 2, none | Dealing | 7.93 | 56 | 15 | 16 | 8 | 2 | 3 | dealings |
| 2, none | First agreement | 1.00 | 24 | 5 | 15 | 4 | 3 | 49 | a proposal and votes |
| 2, none | Verifying | 0.06 | 69 | 5 | 20 | 3 | 1 | 1 | agreed dealings that it lacks |
| 2, none | Reporting | 0.76 | 25 | 4 | 16 | 6 | 2 | 48 | a quorum's reports |
| 2, none | Second agreement | 0.91 | 60 | 6 | 18 | 5 | 1 | 10 | a proposal and votes |
| 2, none | Confirming (key) | 0.30 | 55 | 6 | 19 | 6 | 2 | 13 | a quorum's confirmations |
| 2, none | **All** | 10.95 | 51 | 12 | 16 | 7 | 2 | 11 |  |
| 3, stop | Dealing | 6.74 | 62 | 8 | 12 | 7 | 2 | 9 | dealings |
| 3, stop | First agreement | 20.83 | 8 | 2 | 8 | 4 | 1 | 78 | a proposal and votes |
| 3, stop | Verifying | 0.00 | - | - | - | - | - | - | agreed dealings that it lacks |
| 3, stop | Reporting | 1.21 | 20 | 3 | 11 | 7 | 1 | 58 | a quorum's reports |
| 3, stop | Second agreement | 3.26 | 19 | 2 | 8 | 4 | 1 | 66 | a proposal and votes |
| 3, stop | Confirming (key) | 1.38 | 13 | 2 | 8 | 3 | 1 | 73 | a quorum's confirmations |
| 3, stop | **All** | 33.42 | 21 | 3 | 9 | 5 | 1 | 62 |  |
| 4, none | Dealing | 60.48 | 42 | 10 | 34 | 11 | 1 | 1 | dealings |
| 4, none | First agreement | 9.72 | 38 | 6 | 35 | 8 | 1 | 12 | a proposal and votes |
| 4, none | Verifying | 0.50 | 54 | 6 | 37 | 2 | 1 | 0 | agreed dealings that it lacks |
| 4, none | Reporting | 2.48 | 33 | 6 | 23 | 5 | 1 | 32 | a quorum's reports |
| 4, none | Second agreement | 2.34 | 41 | 6 | 21 | 5 | 1 | 26 | a proposal and votes |
| 4, none | Confirming (key) | 0.87 | 35 | 5 | 21 | 3 | 1 | 35 | a quorum's confirmations |
| 4, none | **All** | 76.38 | 42 | 9 | 33 | 10 | 1 | 5 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | other work on their cores: 1.36 s more than the first half | 5.23 / 5.99 | 1.54 / 1.76 | 1.44 / 2.80 | 0.54 / 1.78 | 0.20 / 0.19 | 1.91 / 0.27 | 68.9 / 69.1 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-119 |
| 2, none | a slower machine (steal time): 1.76 s more than the first half | 5.47 / 6.70 | 1.27 / 1.52 | 1.53 / 2.65 | 0.50 / 2.26 | 0.22 / 0.20 | 1.73 / 0.21 | 67.2 / 67.2 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-39 |
| 3, stop | a slower machine (steal time): 3.81 s more than the first half | 6.77 / 7.54 | 0.99 / 1.29 | 2.94 / 2.84 | 1.07 / 4.87 | 0.34 / 0.46 | 21.29 / 16.40 | 69.4 / 70.1 | Of 67, 0 restarted, 0 have a limited link, 8 run on host-74 |
| 4, none | a slower machine (steal time): 5.13 s more than the first half | 31.21 / 35.31 | 6.66 / 8.06 | 25.42 / 29.98 | 6.56 / 11.70 | 0.82 / 1.19 | 4.77 / 1.08 | 547.1 / 698.4 | Of 100, 100 restarted, 0 have a limited link, 8 run on host-44 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 9.07 / 13.39 | 67.7 / 100.6 | 68.9 / 72.6 | 68 / 78 | 185 / 200 | 613 / 707 | 0 / 0 | 0 / 0 |
| 2, none | 8.64 / 13.16 | 66.6 / 99.9 | 67.1 / 72.7 | 121 / 138 | 276 / 291 | 295 / 549 | 0 / 5 | 0 / 0 |
| 3, stop | 9.58 / 13.38 | 68.2 / 115.7 | 69.3 / 83.4 | 228 / 246 | 279 / 299 | 401 / 724 | 1 / 273 | 0 / 0 |
| 4, none | 45.14 / 71.09 | 644.6 / 1057.9 | 581.5 / 1072.4 | 367 / 475 | 403 / 524 | 825 / 1000 | 6 / 72 | 0 / 0 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 999 / 999 | 62808.1 / 62807.8 | 15.0 |
| 1, first | `ceremony_fetch_reply` | 57 / 57 | 4247.6 / 4248.4 | 2.4 |
| 1, first | `ceremony_batch` | 5728 / 5569 | 829.0 / 805.9 | 83.5 |
| 1, first | `ceremony_inventory` | 1015 / 1015 | 838.4 / 779.4 | 9.8 |
| 1, first | `ceremony_inventory_request` | 1034 / 1015 | 272.5 / 267.6 | 14.8 |
| 1, first | `gossip` | 376 / 389 | 134.3 / 124.6 | 85.8 |
| 1, first | `ceremony_liveness_check` | 666 / 666 | 25.4 / 25.4 | 3.3 |
| 1, first | `member` | 1105 / 1084 | 22.3 / 21.8 | 0.0 |
| 1, first | `ceremony_fetch_request` | 57 / 57 | 14.0 / 13.9 | 0.9 |
| 1, first | `ceremony_relay_request` | 64 / 64 | 7.4 / 7.4 | 0.3 |
| 1, first | `gossip_topic` | 35 / 35 | 0.7 / 0.7 | 1.6 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 7280.8 |
| 2, none | `ceremony_dealing` | 999 / 999 | 62808.1 / 62807.9 | 15.0 |
| 2, none | `ceremony_fetch_reply` | 28 / 29 | 2699.1 / 2704.9 | 1.6 |
| 2, none | `ceremony_batch` | 5702 / 5467 | 825.4 / 791.4 | 82.1 |
| 2, none | `ceremony_inventory` | 1015 / 1014 | 826.2 / 744.3 | 9.6 |
| 2, none | `ceremony_inventory_request` | 1022 / 1015 | 269.3 / 267.4 | 14.7 |
| 2, none | `gossip` | 386 / 399 | 151.8 / 156.2 | 100.3 |
| 2, none | `member` | 1276 / 1260 | 52.1 / 51.5 | 0.0 |
| 2, none | `beacon_group_signature` | 388 / 410 | 39.4 / 41.6 | 75.0 |
| 2, none | `ceremony_liveness_check` | 666 / 666 | 25.4 / 25.4 | 3.3 |
| 2, none | `beacon_partial_signature` | 223 / 229 | 22.6 / 23.2 | 0.0 |
| 2, none | `gossip_topic` | 291 / 299 | 19.8 / 20.6 | 35.7 |
| 2, none | `ceremony_fetch_request` | 29 / 28 | 9.6 / 9.5 | 0.6 |
| 2, none | `ceremony_relay_request` | 54 / 54 | 5.4 / 5.4 | 0.3 |
| 2, none | `beacon_highest_round` | 222 / 222 | 1.7 / 1.7 | 11.1 |
| 2, none | `beacon_request` | 109 / 101 | 1.1 / 1.0 | 5.0 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 1.9 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 5039.8 |
| 3, stop | `ceremony_dealing` | 999 / 998 | 62808.1 / 62754.6 | 15.0 |
| 3, stop | `ceremony_fetch_reply` | 74 / 74 | 3976.8 / 3976.7 | 11.9 |
| 3, stop | `ceremony_batch` | 8515 / 5686 | 1954.7 / 1403.5 | 305.9 |
| 3, stop | `ceremony_inventory` | 1047 / 1047 | 738.1 / 727.2 | 9.6 |
| 3, stop | `ceremony_inventory_request` | 1123 / 1047 | 296.1 / 276.1 | 13.6 |
| 3, stop | `gossip` | 687 / 592 | 226.7 / 174.3 | 86.3 |
| 3, stop | `ceremony_liveness_check` | 4329 / 3898 | 164.5 / 148.5 | 19.5 |
| 3, stop | `member` | 2753 / 2404 | 114.7 / 99.5 | 0.0 |
| 3, stop | `beacon_group_signature` | 397 / 507 | 40.3 / 51.5 | 91.2 |
| 3, stop | `gossip_topic` | 442 / 409 | 31.6 / 30.4 | 47.1 |
| 3, stop | `beacon_partial_signature` | 272 / 214 | 27.6 / 21.8 | 0.0 |
| 3, stop | `ceremony_fetch_request` | 74 / 74 | 14.6 / 14.2 | 1.0 |
| 3, stop | `ceremony_relay_request` | 78 / 65 | 9.0 / 7.2 | 0.3 |
| 3, stop | `beacon_highest_round` | 1019 / 838 | 8.6 / 7.2 | 41.9 |
| 3, stop | `beacon_request` | 157 / 94 | 1.5 / 1.0 | 4.7 |
| 3, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 3.9 |
| 3, stop | `link` | 0 / 0 | 0.0 / 0.0 | 6177.8 |
| 4, none | `ceremony_fetch_reply` | 1700 / 1469 | 507694.7 / 404797.0 | 122.4 |
| 4, none | `ceremony_inventory` | 4171 / 4015 | 103091.8 / 93428.7 | 617.4 |
| 4, none | `ceremony_dealing` | 482 / 349 | 82233.1 / 56517.1 | 10.9 |
| 4, none | `beacon_group_signature` | 45373 / 39206 | 4622.2 / 3992.0 | 7768.1 |
| 4, none | `beacon_partial_signature` | 28269 / 22935 | 2880.8 / 2335.8 | 232.3 |
| 4, none | `ceremony_batch` | 11111 / 9281 | 2409.3 / 1994.9 | 287.8 |
| 4, none | `ceremony_fetch_request` | 2191 / 1986 | 1627.5 / 1457.3 | 41.3 |
| 4, none | `ceremony_inventory_request` | 4443 / 4316 | 1171.1 / 1137.8 | 779.7 |
| 4, none | `gossip` | 2747 / 2700 | 1020.2 / 1024.6 | 387.1 |
| 4, none | `beacon_request` | 44399 / 49489 | 866.7 / 810.5 | 2874.3 |
| 4, none | `gossip_topic` | 9584 / 9345 | 580.8 / 581.3 | 986.9 |
| 4, none | `beacon_relayed_partial` | 2728 / 3809 | 290.7 / 406.1 | 0.0 |
| 4, none | `member` | 4778 / 4548 | 199.3 / 189.5 | 0.0 |
| 4, none | `ceremony_liveness_check` | 2847 / 2676 | 108.3 / 101.8 | 14.1 |
| 4, none | `ceremony_relay_request` | 578 / 538 | 86.3 / 80.3 | 2.9 |
| 4, none | `beacon_highest_round` | 3128 / 3283 | 26.6 / 28.0 | 164.0 |
| 4, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 481.7 |
| 4, none | `link` | 0 / 0 | 0.0 / 0.0 | 29544.6 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign.

| Epoch | Window | Rounds | Members | Non-members | All |
|---|---|---|---|---|---|
| 1, first | After the adoption | 13 | 112 / 185 | 132 / 265 | 118 / 234 |
| 1, first | Idle | 12 | 104 / 188 | 129 / 256 | 108 / 225 |
| 2, none | Lead time | 25 | 146 / 632 | 174 / 755 | 154 / 695 |
| 2, none | Ceremony | 54 | 192 / 2127 | 232 / 2420 | 206 / 2222 |
| 2, none | After the adoption | 13 | 132 / 574 | 150 / 634 | 136 / 597 |
| 2, none | Idle | 12 | 116 / 242 | 132 / 282 | 121 / 253 |
| 3, stop | Lead time | 25 | 150 / 638 | 174 / 701 | 156 / 661 |
| 3, stop | Ceremony | 84 | 177 / 1919 | 209 / 2044 | 188 / 1985 |
| 3, stop | The 15 s after the stop | 38 | 202 / 1842 | 240 / 2302 | 220 / 2038 |
| 3, stop | After the adoption | 13 | 264 / 11312 | 236 / 754 | 250 / 10078 |
| 3, stop | Idle | 12 | 150 / 6956 | 169 / 340 | 155 / 5683 |
| 4, none | Lead time | 25 | 145 / 705 | 181 / 720 | 153 / 715 |
| 4, none | Ceremony | 275 | 7066 / 23658 | 7251 / 23899 | 7112 / 23710 |
| 4, none | After the adoption | 13 | 129 / 543 | 158 / 579 | 135 / 556 |
| 4, none | Idle | 12 | 119 / 220 | 153 / 336 | 125 / 320 |
