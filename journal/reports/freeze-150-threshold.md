# Where the time goes: 150 members, threshold dealers

Validators: 200. Hosts: 25. Executable: 9ebc6f1550f2. Protocol version 3, a burn of 2.5s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 250ms after `ceremony_start`.

Verified: 400 keys, 300 shares and 189000 rounds, counted per node. Addresses changed 5039 times.

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 150 | 134.97 / 138.82 / 148.61 | 134.42 / 134.87 / 136.66 | 130.06 | 1.1 | - | 3.26 / 3.55 / 6.66 | 1.75 / 2.07 / 2.30 |  |
| 2, stop | 101 | 175.93 / 176.00 / 176.09 | 173.24 / 175.78 / 175.85 | 130.06 | 1.4 | - | 5.96 / 6.03 / 6.12 | 1.32 / 1.76 / 2.17 | Dealing: 49 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 130.06 s: 1 live members on a core of host-22, each with 52 dealings (a burn of 2.5s, a decryption of 87.059µs, 52 point additions of 779ns, and 3 KiB hashed at 650ns each) and 658 signature checks of 74.934µs. Link: not counted, because no member has link_mbit. The dealings have 0.19 MB. Message delays, 0.33 s: 7 steps of 47.5 ms, the least time in which a member hears from a quorum. |
| 2, stop | CPU, 130.06 s: 1 live members on a core of host-22, each with 52 dealings (a burn of 2.5s, a decryption of 87.059µs, 52 point additions of 779ns, and 3 KiB hashed at 650ns each) and 658 signature checks of 74.934µs. Link: not counted, because no member has link_mbit. The dealings have 0.19 MB. Message delays, 0.35 s: 7 steps of 49.6 ms, the least time in which a member hears from a quorum. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest rounds | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 1.75 / 2.07 / 2.30 | - | 0.43 / 0.67 / 0.95 | 0.68 / 0.76 / 0.95 | 133.67 / 138.82 / 148.61 | 134.72 / 138.82 / 148.61 | 134.84 / 138.82 / 148.61 | 134.97 / 138.82 / 148.61 | 0, 0 | 135.00 / 135.15 / 135.47 | - |
| 2, stop | 1.32 / 1.76 / 2.17 | - | 0.57 / 0.81 / 1.25 | 1.73 / 1.81 / 2.00 | 137.54 / 151.44 / 175.07 | 175.17 / 175.23 / 175.70 | 175.74 / 175.84 / 175.85 | 175.93 / 176.00 / 176.09 | 0, 0 | 175.95 / 176.03 / 176.19 | 134.26 / 142.33 / 143.77 |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 0.46 | 69 | 8 | 7 | 3 | 0 | 13 | dealings |
| 1, first | First agreement | 0.23 | 82 | 9 | 7 | 2 | 0 | 0 | a proposal and votes |
| 1, first | Verifying | 133.56 | 92 | 5 | 2 | 2 | 0 | 0 | agreed dealings that it lacks |
| 1, first | Reporting | 2.97 | 56 | 3 | 1 | 1 | 0 | 39 | a quorum's reports |
| 1, first | Second agreement | 0.07 | 16 | 3 | 5 | 4 | 1 | 72 | a proposal and votes |
| 1, first | Confirming (key) | 0.11 | 16 | 3 | 6 | 6 | 1 | 68 | a quorum's confirmations |
| 1, first | **All** | 137.39 | 91 | 5 | 2 | 2 | 0 | 1 |  |
| 2, stop | Dealing | 0.59 | 69 | 8 | 6 | 7 | 0 | 9 | dealings |
| 2, stop | First agreement | 1.14 | 83 | 7 | 4 | 5 | 0 | 0 | a proposal and votes |
| 2, stop | Verifying | 138.63 | 89 | 5 | 2 | 3 | 0 | 0 | agreed dealings that it lacks |
| 2, stop | Reporting | 35.36 | 2 | 1 | 3 | 3 | 0 | 91 | a quorum's reports |
| 2, stop | Second agreement | 0.59 | 5 | 1 | 3 | 2 | 0 | 89 | a proposal and votes |
| 2, stop | Confirming (key) | 0.20 | 9 | 1 | 5 | 3 | 1 | 80 | a quorum's confirmations |
| 2, stop | **All** | 176.50 | 71 | 4 | 2 | 3 | 0 | 19 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | a slower machine (steal time): 9.86 s more than the first half | 124.93 / 124.00 | 5.97 / 7.05 | 1.44 / 0.70 | 0.71 / 10.57 | 0.01 / 0.01 | 1.91 / 0.28 | 1.4 / 1.4 | Of 15, 0 restarted, 0 have a limited link, 6 run on host-13 |
| 2, stop | a slower machine (steal time): 6.48 s more than the first half | 126.08 / 125.94 | 7.30 / 8.16 | 4.08 / 3.49 | 4.60 / 11.07 | 0.17 / 0.30 | 34.37 / 27.25 | 2.3 / 2.2 | Of 11, 0 restarted, 0 have a limited link, 3 run on host-13 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 131.28 / 132.07 | 0.9 / 2.5 | 1.4 / 2.2 | 108 / 232 | 41 / 43 | 78 / 90 | 0 / 0 | 0 / 0 |
| 2, stop | 133.82 / 136.76 | 2.3 / 4.1 | 2.4 / 3.3 | 634 / 1010 | 45 / 48 | 112 / 179 | 50 / 58 | 0 / 0 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 62 / 62 | 616.0 / 616.0 | 0.0 |
| 1, first | `gossip` | 635 / 657 | 208.8 / 310.5 | 331.3 |
| 1, first | `ceremony_batch` | 694 / 666 | 118.6 / 114.6 | 0.0 |
| 1, first | `member` | 1402 / 1402 | 30.9 / 30.9 | 0.0 |
| 1, first | `ceremony_inventory` | 155 / 155 | 28.1 / 28.1 | 0.0 |
| 1, first | `ceremony_dealing_status` | 410 / 410 | 20.2 / 20.2 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 13 / 13 | 19.7 / 19.7 | 0.0 |
| 1, first | `ceremony_inventory_request` | 155 / 155 | 6.4 / 6.4 | 0.0 |
| 1, first | `gossip_topic` | 64 / 63 | 1.5 / 1.5 | 1.7 |
| 1, first | `ceremony_fetch_request` | 12 / 12 | 0.9 / 0.9 | 0.0 |
| 1, first | `ceremony_relay_request` | 1 / 1 | 0.1 / 0.1 | 0.0 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 16.9 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 1362.4 |
| 2, stop | `ceremony_dealing` | 64 / 62 | 639.4 / 617.2 | 0.0 |
| 2, stop | `beacon_partial_signature` | 2199 / 1979 | 435.4 / 391.9 | 0.0 |
| 2, stop | `gossip` | 999 / 1014 | 265.7 / 334.4 | 368.5 |
| 2, stop | `gossip_topic` | 1678 / 2110 | 162.9 / 209.8 | 339.7 |
| 2, stop | `beacon_group_signature` | 1356 / 1221 | 138.7 / 124.9 | 199.5 |
| 2, stop | `ceremony_batch` | 629 / 497 | 106.3 / 84.6 | 0.0 |
| 2, stop | `member` | 1593 / 1541 | 66.5 / 64.0 | 0.0 |
| 2, stop | `ceremony_inventory` | 185 / 186 | 45.7 / 45.9 | 0.0 |
| 2, stop | `ceremony_dealing_status` | 452 / 423 | 23.1 / 21.1 | 0.1 |
| 2, stop | `ceremony_fetch_reply` | 63 / 63 | 14.5 / 14.5 | 0.0 |
| 2, stop | `ceremony_inventory_request` | 212 / 187 | 8.8 / 7.7 | 0.0 |
| 2, stop | `ceremony_fetch_request` | 63 / 63 | 4.2 / 4.2 | 0.0 |
| 2, stop | `ceremony_relay_request` | 23 / 19 | 1.2 / 1.0 | 0.0 |
| 2, stop | `beacon_highest_round` | 4 / 2 | 0.0 / 0.0 | 0.1 |
| 2, stop | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 2, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 15.6 |
| 2, stop | `link` | 0 / 0 | 0.0 / 0.0 | 1491.4 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 5 | 65 / 173 | 68 / 201 | 65 / 179 | 63 / 110 | 2 |
| 1, first | Idle | 5 | 65 / 151 | 67 / 159 | 65 / 151 | 62 / 108 | 2 |
| 2, stop | Lead time | 25 | 65 / 160 | 68 / 167 | 66 / 166 | 65 / 120 | 4 |
| 2, stop | Ceremony | 441 | 70 / 152 | 77 / 159 | 73 / 155 | 71 / 151 | 1 |
| 2, stop | The 15 s after the stop | 38 | 73 / 183 | 80 / 182 | 75 / 183 | 75 / 181 | 2 |
| 2, stop | After the adoption | 5 | 88 / 387 | 88 / 210 | 88 / 369 | 80 / 323 | 6 |
| 2, stop | Idle | 5 | 82 / 165 | 86 / 150 | 83 / 161 | 79 / 148 | 4 |
