# Where the time goes: 150 members

Validators: 200. Hosts: 25. Executable: 9ebc6f1550f2. Protocol version 3, a burn of 2.5s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 250ms after `ceremony_start`.

Verified: 400 keys, 300 shares and 499000 rounds, counted per node. Addresses changed 13337 times.

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 150 | 387.65 / 396.06 / 432.30 | 385.97 / 387.43 / 389.46 | 375.08 | 1.0 | - | 8.40 / 9.64 / 13.18 | 1.45 / 1.72 / 2.13 |  |
| 2, stop | 101 | 465.76 / 465.84 / 466.10 | 457.36 / 462.35 / 465.58 | 375.08 | 1.2 | - | 26.06 / 26.14 / 26.40 | 1.30 / 1.69 / 1.99 | Dealing: 49 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 375.08 s: 1 live members on a core of host-1, each with 150 dealings (a burn of 2.5s, a decryption of 103.406µs, 52 point additions of 859ns, and 3 KiB hashed at 738ns each) and 756 signature checks of 76.965µs. Link: not counted, because no member has link_mbit. The dealings have 0.54 MB. Message delays, 0.32 s: 7 steps of 46.0 ms, the least time in which a member hears from a quorum. |
| 2, stop | CPU, 375.08 s: 1 live members on a core of host-1, each with 150 dealings (a burn of 2.5s, a decryption of 103.406µs, 52 point additions of 859ns, and 3 KiB hashed at 738ns each) and 756 signature checks of 76.965µs. Link: not counted, because no member has link_mbit. The dealings have 0.54 MB. Message delays, 0.34 s: 7 steps of 48.7 ms, the least time in which a member hears from a quorum. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest rounds | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 1.45 / 1.72 / 2.13 | - | 0.73 / 1.05 / 1.54 | 0.99 / 1.06 / 1.54 | 384.03 / 396.06 / 432.30 | 387.36 / 396.06 / 432.30 | 387.45 / 396.06 / 432.30 | 387.65 / 396.06 / 432.30 | 0, 0 | 387.63 / 387.85 / 387.90 | - |
| 2, stop | 1.30 / 1.69 / 1.99 | - | 1.06 / 1.56 / 2.33 | 2.70 / 2.83 / 2.93 | 398.24 / 418.19 / 464.80 | 464.93 / 464.97 / 465.42 | 465.49 / 465.58 / 465.71 | 465.76 / 465.84 / 466.10 | 0, 0 | 465.83 / 466.02 / 466.74 | 397.47 / 411.01 / 416.74 |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 0.76 | 70 | 12 | 9 | 1 | 0 | 7 | dealings |
| 1, first | First agreement | 0.26 | 81 | 10 | 7 | 1 | 0 | 1 | a proposal and votes |
| 1, first | Verifying | 384.21 | 93 | 5 | 1 | 1 | 0 | 0 | agreed dealings that it lacks |
| 1, first | Reporting | 3.70 | 2 | 1 | 3 | 2 | 0 | 92 | a quorum's reports |
| 1, first | Second agreement | 0.08 | 13 | 2 | 5 | 5 | 1 | 74 | a proposal and votes |
| 1, first | Confirming (key) | 0.13 | 12 | 2 | 7 | 5 | 1 | 73 | a quorum's confirmations |
| 1, first | **All** | 389.14 | 92 | 5 | 1 | 1 | 0 | 1 |  |
| 2, stop | Dealing | 1.16 | 71 | 10 | 6 | 8 | 0 | 4 | dealings |
| 2, stop | First agreement | 1.57 | 83 | 7 | 3 | 6 | 0 | 0 | a proposal and votes |
| 2, stop | Verifying | 398.13 | 90 | 5 | 2 | 2 | 0 | 0 | agreed dealings that it lacks |
| 2, stop | Reporting | 64.80 | 2 | 1 | 3 | 5 | 0 | 89 | a quorum's reports |
| 2, stop | Second agreement | 0.60 | 6 | 1 | 3 | 6 | 1 | 83 | a proposal and votes |
| 2, stop | Confirming (key) | 0.29 | 8 | 2 | 4 | 7 | 1 | 77 | a quorum's confirmations |
| 2, stop | **All** | 466.54 | 78 | 5 | 2 | 3 | 0 | 13 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | a slower machine (steal time): 23.98 s more than the first half | 360.05 / 357.49 | 17.13 / 20.37 | 3.25 / 3.00 | 1.92 / 25.90 | 0.02 / 0.03 | 5.31 / 0.60 | 3.4 / 3.4 | Of 15, 0 restarted, 0 have a limited link, 6 run on host-20 |
| 2, stop | a slower machine (steal time): 2.49 s more than the first half | 362.94 / 362.43 | 20.30 / 21.56 | 11.17 / 9.86 | 9.57 / 12.06 | 0.36 / 0.44 | 62.31 / 60.19 | 5.4 / 5.8 | Of 11, 0 restarted, 0 have a limited link, 2 run on host-16 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 377.50 / 380.22 | 2.9 / 5.1 | 3.3 / 4.2 | 253 / 582 | 45 / 47 | 77 / 89 | 0 / 0 | 0 / 0 |
| 2, stop | 384.20 / 388.68 | 6.2 / 8.0 | 5.9 / 7.2 | 1541 / 2459 | 49 / 51 | 212 / 268 | 50 / 63 | 0 / 0 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 182 / 182 | 1978.9 / 1978.9 | 0.0 |
| 1, first | `gossip` | 1001 / 1117 | 381.7 / 661.4 | 760.6 |
| 1, first | `ceremony_batch` | 680 / 647 | 116.4 / 111.6 | 0.0 |
| 1, first | `member` | 4880 / 4880 | 109.0 / 109.0 | 0.0 |
| 1, first | `ceremony_inventory` | 168 / 168 | 33.8 / 33.8 | 0.0 |
| 1, first | `ceremony_dealing_status` | 561 / 561 | 31.2 / 31.2 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 42 / 42 | 30.9 / 30.9 | 0.0 |
| 1, first | `ceremony_inventory_request` | 168 / 168 | 6.9 / 6.9 | 0.0 |
| 1, first | `ceremony_fetch_request` | 32 / 32 | 2.2 / 2.2 | 0.0 |
| 1, first | `gossip_topic` | 51 / 50 | 1.1 / 1.1 | 2.0 |
| 1, first | `ceremony_liveness_check` | 29 / 29 | 1.1 / 1.1 | 0.0 |
| 1, first | `ceremony_relay_request` | 7 / 7 | 0.3 / 0.3 | 0.0 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 20.7 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 1891.0 |
| 2, stop | `ceremony_dealing` | 173 / 172 | 1791.8 / 1778.9 | 0.0 |
| 2, stop | `beacon_partial_signature` | 5371 / 5128 | 1064.3 / 1016.1 | 0.0 |
| 2, stop | `gossip` | 1417 / 1638 | 459.5 / 696.4 | 918.2 |
| 2, stop | `gossip_topic` | 3883 / 5041 | 383.5 / 507.5 | 825.6 |
| 2, stop | `beacon_group_signature` | 2913 / 2780 | 298.3 / 284.8 | 445.7 |
| 2, stop | `member` | 5141 / 5088 | 215.8 / 212.5 | 0.0 |
| 2, stop | `ceremony_batch` | 595 / 497 | 99.8 / 84.6 | 0.0 |
| 2, stop | `ceremony_inventory` | 215 / 216 | 62.2 / 62.3 | 0.0 |
| 2, stop | `ceremony_dealing_status` | 583 / 535 | 33.1 / 29.7 | 0.0 |
| 2, stop | `ceremony_fetch_reply` | 75 / 73 | 25.1 / 25.0 | 0.0 |
| 2, stop | `ceremony_inventory_request` | 231 / 215 | 9.6 / 8.9 | 0.0 |
| 2, stop | `ceremony_fetch_request` | 69 / 69 | 4.5 / 4.5 | 0.0 |
| 2, stop | `ceremony_liveness_check` | 45 / 35 | 1.7 / 1.3 | 0.0 |
| 2, stop | `ceremony_relay_request` | 16 / 15 | 0.8 / 0.8 | 0.0 |
| 2, stop | `beacon_highest_round` | 4 / 2 | 0.0 / 0.0 | 0.1 |
| 2, stop | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 2, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 18.9 |
| 2, stop | `link` | 0 / 0 | 0.0 / 0.0 | 2608.9 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 5 | 60 / 166 | 62 / 141 | 61 / 157 | 59 / 109 | 3 |
| 1, first | Idle | 5 | 59 / 130 | 62 / 131 | 60 / 130 | 58 / 104 | 3 |
| 2, stop | Lead time | 25 | 62 / 130 | 67 / 147 | 63 / 132 | 62 / 121 | 4 |
| 2, stop | Ceremony | 1166 | 68 / 131 | 73 / 158 | 70 / 138 | 70 / 138 | 0 |
| 2, stop | The 15 s after the stop | 38 | 73 / 168 | 81 / 177 | 76 / 173 | 73 / 172 | 2 |
| 2, stop | After the adoption | 5 | 101 / 997 | 97 / 206 | 100 / 938 | 73 / 911 | 8 |
| 2, stop | Idle | 5 | 93 / 172 | 94 / 180 | 94 / 176 | 65 / 176 | 7 |
