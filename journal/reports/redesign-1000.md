# Where the time goes: 1000 members

Validators: 1375. Hosts: 125. Executable: c2b337706862. Protocol version 3, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 2s after `ceremony_start`.

Verified: 4125 keys, 3000 shares and 396000 rounds, counted per node. Addresses changed 1227 times.

**Epoch 1 was adopted after 22s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

**Epoch 2 was adopted after 22s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

![The members' progress, and the latency of rounds](redesign-1000.svg)

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|
| 1, first | 1000 | 11.74 / 13.41 / 35.13 | 10.99 / 12.01 / 18.04 | 0.82 | 22.0 | - | never / never / never |  |
| 2, none | 1000 | 9.00 / 10.08 / 27.14 | 8.50 / 8.88 / 13.95 | 0.82 | 17.0 | - | 5.11 / 6.02 / 7.32 |  |
| 3, none | 1000 | 21.06 / 23.03 / 32.93 | 20.19 / 20.84 / 27.52 | 7.20 | 3.8 | 21.14 | 5.06 / 6.86 / 8.24 | Dealing: 1000 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.82 s: 1 live members on a core of host-34, each with 1000 dealings (a burn of 0s, a decryption of 115.561µs, 334 point additions of 1.007µs, and 21 KiB hashed at 736ns each) and 5002 signature checks of 70.829µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.56 s: 7 steps of 79.6 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.82 s: 1 live members on a core of host-34, each with 1000 dealings (a burn of 0s, a decryption of 115.561µs, 334 point additions of 1.007µs, and 21 KiB hashed at 736ns each) and 5002 signature checks of 70.829µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.57 s: 7 steps of 81.6 ms, the least time in which a member hears from a quorum. |
| 3, none | CPU, 0.82 s: 1 live members on a core of host-34, each with 1000 dealings (a burn of 0s, a decryption of 115.561µs, 334 point additions of 1.007µs, and 21 KiB hashed at 736ns each) and 5002 signature checks of 70.829µs. Link: not counted, because no member has link_mbit. The dealings have 21.63 MB. Message delays, 0.56 s: 7 steps of 79.8 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 6.38 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest rounds | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | never / never / never | - | 5.52 / 9.88 / 16.17 | 9.24 / 10.62 / 25.81 | 9.24 / 13.41 / 35.13 | 10.35 / 13.41 / 35.13 | 11.25 / 13.41 / 35.13 | 11.74 / 13.41 / 35.13 | 0, 0 | 11.93 / 12.36 / 16.20 | - |
| 2, none | 5.11 / 6.02 / 7.32 | - | 5.09 / 6.08 / 10.61 | 5.96 / 7.32 / 21.83 | 6.52 / 10.05 / 27.14 | 7.76 / 10.05 / 27.14 | 8.52 / 10.08 / 27.14 | 9.00 / 10.08 / 27.14 | 0, 0 | 9.24 / 9.68 / 15.26 | - |
| 3, none | 5.06 / 6.86 / 8.24 | 10.45 / 13.38 / never | 16.61 / 18.49 / 22.23 | 17.61 / 21.48 / 30.59 | 18.23 / 23.03 / 32.93 | 19.88 / 23.03 / 32.93 | 20.62 / 23.03 / 32.93 | 21.06 / 23.03 / 32.93 | 0, 0 | 21.27 / 21.57 / 22.31 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 6.42 | 44 | 22 | 19 | 10 | 0 | 5 | dealings |
| 1, first | First agreement | 3.19 | 40 | 8 | 18 | 8 | 0 | 24 | a proposal and votes |
| 1, first | Verifying | 0.31 | 62 | 11 | 20 | 5 | 0 | 0 | agreed dealings that it lacks |
| 1, first | Reporting | 0.85 | 34 | 8 | 19 | 10 | 1 | 28 | a quorum's reports |
| 1, first | Second agreement | 0.77 | 42 | 9 | 20 | 8 | 0 | 20 | a proposal and votes |
| 1, first | Confirming (key) | 0.42 | 44 | 9 | 21 | 8 | 0 | 18 | a quorum's confirmations |
| 1, first | **All** | 11.96 | 42 | 16 | 19 | 9 | 0 | 13 |  |
| 2, none | Dealing | 5.28 | 42 | 16 | 20 | 11 | 0 | 12 | dealings |
| 2, none | First agreement | 1.06 | 55 | 9 | 17 | 8 | 0 | 10 | a proposal and votes |
| 2, none | Verifying | 0.64 | 72 | 8 | 13 | 5 | 0 | 1 | agreed dealings that it lacks |
| 2, none | Reporting | 1.09 | 18 | 4 | 17 | 7 | 1 | 53 | a quorum's reports |
| 2, none | Second agreement | 0.64 | 40 | 9 | 22 | 9 | 0 | 21 | a proposal and votes |
| 2, none | Confirming (key) | 0.44 | 37 | 7 | 22 | 10 | 1 | 24 | a quorum's confirmations |
| 2, none | **All** | 9.14 | 42 | 13 | 19 | 9 | 0 | 17 |  |
| 3, none | Dealing | 12.28 | 37 | 10 | 27 | 10 | 0 | 16 | dealings |
| 3, none | First agreement | 1.52 | 48 | 11 | 21 | 7 | 0 | 13 | a proposal and votes |
| 3, none | Verifying | 0.51 | 71 | 9 | 14 | 4 | 0 | 2 | agreed dealings that it lacks |
| 3, none | Reporting | 1.38 | 15 | 4 | 18 | 4 | 1 | 58 | a quorum's reports |
| 3, none | Second agreement | 0.58 | 41 | 9 | 23 | 6 | 0 | 21 | a proposal and votes |
| 3, none | Confirming (key) | 0.37 | 39 | 7 | 24 | 6 | 1 | 23 | a quorum's confirmations |
| 3, none | **All** | 16.65 | 37 | 9 | 25 | 9 | 0 | 19 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | a slower machine (steal time): 2.30 s more than the first half | 4.87 / 6.39 | 1.84 / 2.30 | 2.10 / 3.72 | 0.68 / 2.97 | 0.03 / 0.03 | 2.08 / 0.32 | 64.2 / 59.6 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-117 |
| 2, none | a slower machine (steal time): 2.61 s more than the first half | 3.76 / 5.19 | 1.14 / 1.61 | 1.63 / 2.53 | 0.49 / 3.10 | 0.03 / 0.10 | 1.81 / 0.79 | 62.8 / 58.5 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-117 |
| 3, none | a slower machine (steal time): 3.51 s more than the first half | 6.02 / 8.17 | 1.46 / 2.21 | 4.10 / 4.97 | 0.89 / 4.40 | 0.07 / 0.13 | 3.76 / 1.77 | 49.1 / 58.2 | Of 100, 100 restarted, 0 have a limited link, 8 run on host-117 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 7.86 / 15.06 | 52.0 / 252.4 | 66.2 / 68.8 | 50 / 143 | 154 / 224 | 485 / 1050 | 0 / 0 | 0 / 0 |
| 2, none | 7.05 / 13.47 | 62.6 / 143.2 | 64.8 / 66.3 | 105 / 224 | 184 / 247 | 192 / 638 | 0 / 0 | 0 / 0 |
| 3, none | 9.79 / 15.54 | 43.0 / 162.0 | 55.4 / 81.5 | 95 / 175 | 184 / 250 | 756 / 1048 | 0 / 0 | 0 / 0 |

| Epoch | Dealings that the mean restarted member lacked, MiB | Received since its restart, MiB | Received / lacked |
|---|---|---|---|
| 3, none | 53.64 | 50.73 | 0.95 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 359 / 369 | 58155.0 / 59604.9 | 11.5 |
| 1, first | `ceremony_batch` | 6875 / 6688 | 1946.4 / 1896.1 | 28.7 |
| 1, first | `gossip` | 583 / 569 | 896.3 / 850.6 | 189.5 |
| 1, first | `ceremony_dealing_status` | 2665 / 2670 | 419.4 / 420.0 | 0.2 |
| 1, first | `ceremony_inventory` | 768 / 766 | 295.4 / 290.9 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 98 / 101 | 139.2 / 150.6 | 0.1 |
| 1, first | `member` | 1878 / 1844 | 41.8 / 41.0 | 0.0 |
| 1, first | `ceremony_inventory_request` | 769 / 768 | 32.2 / 32.1 | 0.0 |
| 1, first | `ceremony_fetch_request` | 67 / 63 | 7.8 / 7.4 | 0.0 |
| 1, first | `ceremony_relay_request` | 43 / 43 | 6.2 / 6.2 | 0.0 |
| 1, first | `ceremony_liveness_check` | 154 / 154 | 5.9 / 5.9 | 0.0 |
| 1, first | `gossip_topic` | 54 / 52 | 1.2 / 1.1 | 1.6 |
| 1, first | `beacon_partial_signature` | 0 / 2 | 0.1 / 0.3 | 0.0 |
| 1, first | `ceremony_held_prevotes` | 1 / 1 | 0.2 / 0.1 | 0.0 |
| 1, first | `beacon_group_signature` | 2 / 0 | 0.2 / 0.0 | 0.1 |
| 1, first | `beacon_highest_round` | 7 / 8 | 0.0 / 0.0 | 0.7 |
| 1, first | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 402.6 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 7234.3 |
| 2, none | `ceremony_dealing` | 668 / 683 | 58241.5 / 60238.6 | 5.7 |
| 2, none | `ceremony_batch` | 5691 / 5576 | 938.8 / 922.1 | 0.1 |
| 2, none | `ceremony_dealing_status` | 5403 / 5412 | 612.9 / 614.3 | 0.0 |
| 2, none | `ceremony_inventory` | 542 / 541 | 196.0 / 193.8 | 0.0 |
| 2, none | `gossip` | 419 / 408 | 162.4 / 144.2 | 84.7 |
| 2, none | `beacon_partial_signature` | 523 / 508 | 103.2 / 100.1 | 0.0 |
| 2, none | `ceremony_fetch_reply` | 82 / 83 | 82.4 / 85.6 | 0.0 |
| 2, none | `member` | 1638 / 1628 | 59.3 / 59.1 | 0.0 |
| 2, none | `beacon_group_signature` | 283 / 293 | 28.8 / 29.8 | 51.1 |
| 2, none | `gossip_topic` | 269 / 292 | 22.9 / 25.3 | 41.5 |
| 2, none | `ceremony_inventory_request` | 543 / 542 | 22.7 / 22.6 | 0.0 |
| 2, none | `ceremony_liveness_check` | 163 / 162 | 6.2 / 6.2 | 0.0 |
| 2, none | `ceremony_fetch_request` | 21 / 20 | 2.2 / 2.1 | 0.0 |
| 2, none | `ceremony_relay_request` | 21 / 21 | 2.1 / 2.1 | 0.0 |
| 2, none | `beacon_request` | 7 / 9 | 0.1 / 0.1 | 0.5 |
| 2, none | `beacon_highest_round` | 6 / 6 | 0.0 / 0.0 | 0.3 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 255.9 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 5046.1 |
| 3, none | `ceremony_dealing` | 413 / 431 | 44969.0 / 47459.1 | 5.3 |
| 3, none | `ceremony_batch` | 5464 / 5321 | 896.4 / 875.9 | 0.7 |
| 3, none | `ceremony_dealing_status` | 4199 / 4135 | 722.4 / 711.3 | 0.1 |
| 3, none | `gossip` | 827 / 792 | 441.6 / 418.3 | 184.3 |
| 3, none | `ceremony_inventory` | 562 / 558 | 277.0 / 271.1 | 0.0 |
| 3, none | `beacon_partial_signature` | 735 / 752 | 145.0 / 148.4 | 2.2 |
| 3, none | `ceremony_fetch_reply` | 99 / 100 | 112.5 / 113.1 | 0.0 |
| 3, none | `beacon_group_signature` | 993 / 1009 | 100.9 / 102.5 | 189.0 |
| 3, none | `member` | 1268 / 1255 | 50.9 / 50.2 | 0.2 |
| 3, none | `gossip_topic` | 693 / 691 | 41.4 / 43.1 | 81.4 |
| 3, none | `ceremony_inventory_request` | 560 / 562 | 23.3 / 23.4 | 0.0 |
| 3, none | `ceremony_liveness_check` | 241 / 241 | 9.2 / 9.2 | 0.0 |
| 3, none | `beacon_request` | 867 / 838 | 8.8 / 8.4 | 43.2 |
| 3, none | `ceremony_relay_request` | 48 / 48 | 5.9 / 5.9 | 0.0 |
| 3, none | `ceremony_fetch_request` | 35 / 33 | 3.7 / 3.6 | 0.0 |
| 3, none | `beacon_relayed_partial` | 13 / 15 | 2.6 / 3.1 | 0.0 |
| 3, none | `beacon_highest_round` | 78 / 87 | 0.6 / 0.7 | 4.4 |
| 3, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 267.8 |
| 3, none | `link` | 0 / 0 | 0.0 / 0.0 | 8587.5 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign.

| Epoch | Window | Rounds | Members | Non-members | All |
|---|---|---|---|---|---|
| 1, first | After the adoption | 8 | 91 / 163 | 94 / 173 | 92 / 169 |
| 1, first | Idle | 7 | 86 / 162 | 89 / 170 | 87 / 164 |
| 2, none | Lead time | 25 | 115 / 1000 | 118 / 1046 | 116 / 1020 |
| 2, none | Ceremony | 55 | 117 / 681 | 121 / 744 | 118 / 701 |
| 2, none | After the adoption | 8 | 106 / 788 | 104 / 882 | 106 / 814 |
| 2, none | Idle | 7 | 85 / 161 | 86 / 170 | 86 / 164 |
| 3, none | Lead time | 25 | 117 / 912 | 119 / 1009 | 117 / 938 |
| 3, none | Ceremony | 83 | 145 / 3809 | 140 / 4001 | 144 / 3856 |
| 3, none | After the adoption | 8 | 96 / 482 | 97 / 509 | 96 / 489 |
| 3, none | Idle | 7 | 84 / 144 | 86 / 151 | 85 / 145 |
