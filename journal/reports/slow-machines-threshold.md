# Where the time goes: 512 seats drawn among 240 validators, threshold dealers

Validators: 330. Hosts: 30. Executable: a5637f7aba7f. Protocol version 3, a burn of 8.5s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 1s after `ceremony_start`.

**This run is not right.** 32 checks failed:
- epoch 3 on validator-0012: partial signature: epoch 3 is in state certified, but signing requires succeeded
- epoch 3 on validator-0146: partial signature: epoch 3 is in state certified, but signing requires succeeded
- epoch 2 on validator-0146: round 932: Get "http://host-13:7410/v1/epochs/2/beacon/public/932": context deadline exceeded
- epoch 3 on validator-0167: partial signature: epoch 3 is in state certified, but signing requires succeeded
- epoch 3 on validator-0168: partial signature: epoch 3 is in state certified, but signing requires succeeded
- epoch 3 on validator-0166: partial signature: epoch 3 is in state certified, but signing requires succeeded
- epoch 2 on validator-0166: round 698: Get "http://host-15:7404/v1/epochs/2/beacon/public/698": context deadline exceeded
- epoch 2 on validator-0167: round 819: Get "http://host-15:7407/v1/epochs/2/beacon/public/819": context deadline exceeded
- epoch 2 on validator-0168: round 1484: Get "http://host-15:7410/v1/epochs/2/beacon/public/1484": context deadline exceeded
- epoch 3 on validator-0191: partial signature: epoch 3 is in state certified, but signing requires succeeded

Verified: 969 keys, 657 shares and 1008541 rounds, counted per node. Addresses changed 14025 times.

![The members' progress, and the latency of rounds](slow-machines-threshold.svg)

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 226 | 189.81 / 198.52 / 217.89 | 187.24 / 189.12 / 189.80 | 178.55 | 1.1 | - | 7.49 / 7.88 / 11.30 | 1.66 / 1.84 / 2.00 |  |
| 2, none | 226 | 201.16 / 214.79 / 244.63 | 197.24 / 199.07 / 210.65 | 178.55 | 1.2 | - | 16.34 / 18.77 / 32.15 | 1.38 / 1.64 / 1.84 |  |
| 3, heaviest-down | 205 | 646.04 / 646.16 / 646.23 | 625.54 / 640.67 / 643.54 | 501.56 | 1.3 | - | 53.59 / 53.71 / 53.78 | 2.01 / never / never | Dealing: 21 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 178.55 s: 1 live members on a core of host-12, each with 21 dealings (a burn of 8.5s, a decryption of 112.893µs, 172 point additions of 1.006µs, and 11 KiB hashed at 773ns each) and 501 signature checks of 86.067µs. Link, 0.08 s: 0.24 MB of dealings at 25 Mbit/s. Message delays, 0.37 s: 7 steps of 52.9 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 178.55 s: 1 live members on a core of host-12, each with 21 dealings (a burn of 8.5s, a decryption of 112.893µs, 172 point additions of 1.006µs, and 11 KiB hashed at 773ns each) and 501 signature checks of 86.067µs. Link, 0.08 s: 0.24 MB of dealings at 25 Mbit/s. Message delays, 0.33 s: 7 steps of 47.0 ms, the least time in which a member hears from a quorum. |
| 3, heaviest-down | CPU, 501.56 s: 1 live members on a core of host-12, each with 59 dealings (a burn of 8.5s, a decryption of 112.893µs, 172 point additions of 1.006µs, and 11 KiB hashed at 773ns each) and 539 signature checks of 86.067µs. Link, 0.21 s: 0.66 MB of dealings at 25 Mbit/s. Message delays, 0.33 s: 7 steps of 47.1 ms, the least time in which a member hears from a quorum. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest rounds | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 1.66 / 1.84 / 2.00 | - | 0.82 / 1.00 / 1.18 | 1.07 / 1.12 / 1.21 | 186.82 / 198.52 / 217.89 | 189.43 / 198.52 / 217.89 | 189.61 / 198.52 / 217.89 | 189.81 / 198.52 / 217.89 | 0, 0 | 189.82 / 189.92 / 190.07 | - |
| 2, none | 1.38 / 1.64 / 1.84 | - | 0.85 / 1.01 / 1.17 | 1.06 / 1.09 / 1.17 | 196.42 / 214.79 / 244.63 | 200.75 / 214.79 / 244.63 | 200.98 / 214.79 / 244.63 | 201.16 / 214.79 / 244.63 | 0, 0 | 201.18 / 201.26 / 201.39 | - |
| 3, heaviest-down | 2.01 / never / never | - | 4.04 / 4.37 / 4.50 | 4.75 / 4.85 / 4.86 | 551.33 / 585.11 / 645.39 | 551.33 / 585.11 / 645.39 | 645.70 / 645.81 / 645.91 | 646.04 / 646.16 / 646.23 | 0, 0 | 646.11 / 646.25 / 646.49 | never / never / never |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 0.81 | 64 | 9 | 7 | 12 | 0 | 8 | dealings |
| 1, first | First agreement | 0.29 | 67 | 10 | 9 | 12 | 0 | 1 | a proposal and votes |
| 1, first | Verifying | 187.42 | 90 | 5 | 2 | 3 | 0 | 0 | agreed dealings that it lacks |
| 1, first | Reporting | 3.34 | 24 | 2 | 3 | 2 | 0 | 69 | a quorum's reports |
| 1, first | Second agreement | 0.13 | 28 | 5 | 9 | 7 | 1 | 49 | a proposal and votes |
| 1, first | Confirming (key) | 0.14 | 23 | 4 | 13 | 7 | 1 | 51 | a quorum's confirmations |
| 1, first | **All** | 192.13 | 89 | 5 | 3 | 3 | 0 | 1 |  |
| 2, none | Dealing | 0.83 | 63 | 9 | 8 | 12 | 0 | 7 | dealings |
| 2, none | First agreement | 0.24 | 68 | 11 | 11 | 9 | 0 | 2 | a proposal and votes |
| 2, none | Verifying | 198.09 | 86 | 6 | 4 | 4 | 0 | 0 | agreed dealings that it lacks |
| 2, none | Reporting | 4.39 | 3 | 1 | 6 | 6 | 1 | 84 | a quorum's reports |
| 2, none | Second agreement | 0.18 | 27 | 5 | 10 | 12 | 1 | 44 | a proposal and votes |
| 2, none | Confirming (key) | 0.11 | 25 | 4 | 14 | 11 | 2 | 43 | a quorum's confirmations |
| 2, none | **All** | 203.84 | 84 | 5 | 4 | 4 | 0 | 2 |  |
| 3, heaviest-down | Dealing | 4.05 | 69 | 8 | 7 | 9 | 0 | 6 | dealings |
| 3, heaviest-down | First agreement | 0.73 | 74 | 9 | 7 | 9 | 0 | 1 | a proposal and votes |
| 3, heaviest-down | Verifying | 551.53 | 87 | 6 | 4 | 3 | 0 | 0 | agreed dealings that it lacks |
| 3, heaviest-down | Reporting | 0.00 | - | - | - | - | - | - | a quorum's reports |
| 3, heaviest-down | Second agreement | 90.71 | 2 | 1 | 6 | 7 | 1 | 83 | a proposal and votes |
| 3, heaviest-down | Confirming (key) | 0.33 | 16 | 4 | 10 | 20 | 2 | 49 | a quorum's confirmations |
| 3, heaviest-down | **All** | 647.36 | 75 | 5 | 4 | 4 | 0 | 12 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | a slower machine (steal time): 19.44 s more than the first half | 170.97 / 170.05 | 9.04 / 10.41 | 4.00 / 2.45 | 2.13 / 21.57 | 0.03 / 0.04 | 3.67 / 0.73 | 1.7 / 1.7 | Of 23, 0 restarted, 0 have a limited link, 8 run on host-21 |
| 2, none | a slower machine (steal time): 22.13 s more than the first half | 172.87 / 171.38 | 10.39 / 14.47 | 8.02 / 8.87 | 4.07 / 26.20 | 0.09 / 0.17 | 5.80 / 1.96 | 4.1 / 4.4 | Of 23, 0 restarted, 8 have a limited link, 8 run on host-6 |
| 3, heaviest-down | a slower machine (steal time): 5.18 s more than the first half | 485.64 / 485.69 | 31.76 / 30.41 | 27.93 / 26.92 | 17.43 / 22.61 | 0.69 / 0.83 | 84.02 / 81.11 | 10.0 / 8.8 | Of 21, 0 restarted, 5 have a limited link, 7 run on host-4 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 180.59 / 183.08 | 0.9 / 11.8 | 1.7 / 2.1 | 95 / 490 | 44 / 47 | 115 / 133 | 0 / 0 | 0 / 0 |
| 2, none | 183.96 / 192.69 | 2.7 / 28.6 | 3.7 / 16.8 | 638 / 821 | 52 / 55 | 42 / 133 | 0 / 0 | 0 / 0 |
| 3, heaviest-down | 518.04 / 529.11 | 7.0 / 28.6 | 9.2 / 22.9 | 1988 / 3166 | 58 / 63 | 261 / 356 | 21 / 25 | 0 / 0 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 21 / 21 | 695.7 / 695.7 | 0.0 |
| 1, first | `gossip` | 523 / 557 | 192.8 / 335.4 | 212.3 |
| 1, first | `ceremony_batch` | 1265 / 1218 | 190.5 / 183.7 | 0.0 |
| 1, first | `ceremony_inventory` | 237 / 237 | 50.8 / 50.8 | 0.0 |
| 1, first | `member` | 2229 / 2229 | 49.2 / 49.2 | 0.1 |
| 1, first | `ceremony_dealing_status` | 719 / 719 | 38.4 / 38.4 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 37 / 37 | 23.2 / 23.2 | 0.0 |
| 1, first | `ceremony_inventory_request` | 237 / 237 | 9.8 / 9.8 | 0.0 |
| 1, first | `ceremony_fetch_request` | 36 / 36 | 2.6 / 2.6 | 0.0 |
| 1, first | `gossip_topic` | 41 / 40 | 0.8 / 0.8 | 1.2 |
| 1, first | `ceremony_liveness_check` | 1 / 1 | 0.0 / 0.0 | 0.0 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 26.5 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 1765.4 |
| 2, none | `beacon_partial_signature` | 3344 / 4188 | 1836.8 / 1812.9 | 0.0 |
| 2, none | `ceremony_dealing` | 21 / 21 | 695.1 / 695.1 | 0.0 |
| 2, none | `gossip` | 567 / 640 | 230.9 / 391.4 | 243.6 |
| 2, none | `beacon_group_signature` | 3034 / 2414 | 310.5 / 247.0 | 400.3 |
| 2, none | `ceremony_batch` | 1277 / 1223 | 191.5 / 183.8 | 0.0 |
| 2, none | `gossip_topic` | 1726 / 1729 | 169.7 / 170.3 | 269.1 |
| 2, none | `member` | 2928 / 2928 | 122.7 / 121.9 | 0.0 |
| 2, none | `ceremony_inventory` | 246 / 245 | 61.1 / 60.5 | 0.0 |
| 2, none | `ceremony_dealing_status` | 714 / 714 | 38.9 / 38.9 | 0.0 |
| 2, none | `ceremony_fetch_reply` | 53 / 53 | 25.5 / 25.5 | 0.0 |
| 2, none | `ceremony_inventory_request` | 246 / 246 | 10.2 / 10.2 | 0.0 |
| 2, none | `ceremony_fetch_request` | 51 / 51 | 3.7 / 3.7 | 0.0 |
| 2, none | `ceremony_relay_request` | 1 / 1 | 0.1 / 0.1 | 0.0 |
| 2, none | `beacon_highest_round` | 3 / 3 | 0.0 / 0.0 | 0.1 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 27.0 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 1900.9 |
| 3, heaviest-down | `beacon_partial_signature` | 9573 / 11400 | 3768.2 / 3670.4 | 0.0 |
| 3, heaviest-down | `ceremony_dealing` | 60 / 60 | 1971.1 / 1971.1 | 0.0 |
| 3, heaviest-down | `gossip` | 1209 / 1912 | 544.8 / 1004.5 | 658.7 |
| 3, heaviest-down | `beacon_group_signature` | 8021 / 6636 | 822.1 / 680.1 | 1098.3 |
| 3, heaviest-down | `gossip_topic` | 5147 / 5104 | 512.2 / 509.4 | 796.1 |
| 3, heaviest-down | `member` | 8788 / 8761 | 369.7 / 366.0 | 0.6 |
| 3, heaviest-down | `ceremony_batch` | 1045 / 1018 | 179.4 / 175.1 | 0.0 |
| 3, heaviest-down | `ceremony_inventory` | 296 / 295 | 88.9 / 87.9 | 0.0 |
| 3, heaviest-down | `ceremony_dealing_status` | 1000 / 980 | 60.9 / 59.9 | 0.0 |
| 3, heaviest-down | `ceremony_fetch_reply` | 131 / 131 | 38.2 / 38.2 | 0.0 |
| 3, heaviest-down | `ceremony_inventory_request` | 346 / 298 | 14.4 / 12.4 | 0.0 |
| 3, heaviest-down | `ceremony_liveness_check` | 264 / 251 | 10.0 / 9.6 | 0.0 |
| 3, heaviest-down | `ceremony_fetch_request` | 127 / 127 | 9.5 / 9.5 | 0.0 |
| 3, heaviest-down | `ceremony_relay_request` | 16 / 16 | 1.0 / 1.0 | 0.0 |
| 3, heaviest-down | `beacon_highest_round` | 11 / 11 | 0.1 / 0.1 | 0.6 |
| 3, heaviest-down | `deferred` | 0 / 0 | 0.0 / 0.0 | 33.0 |
| 3, heaviest-down | `link` | 0 / 0 | 0.0 / 0.0 | 3865.6 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 13 | 64 / 155 | 68 / 160 | 65 / 156 | 63 / 131 | 4 |
| 1, first | Idle | 12 | 60 / 148 | 66 / 147 | 62 / 148 | 60 / 144 | 3 |
| 2, none | Lead time | 25 | 66 / 179 | 72 / 226 | 68 / 191 | 64 / 164 | 5 |
| 2, none | Ceremony | 612 | 54 / 136 | 60 / 143 | 56 / 138 | 56 / 138 | 0 |
| 2, none | After the adoption | 13 | 66 / 196 | 71 / 217 | 67 / 204 | 65 / 173 | 3 |
| 2, none | Idle | 12 | 63 / 166 | 68 / 168 | 64 / 167 | 60 / 155 | 5 |
| 3, heaviest-down | Lead time | 25 | 99 / 192 | 104 / 212 | 101 / 200 | 99 / 187 | 3 |
| 3, heaviest-down | Ceremony | 1616 | 86 / 173 | 89 / 187 | 87 / 177 | 87 / 177 | 0 |
| 3, heaviest-down | The 15 s after the stop | 38 | 99 / 190 | 104 / 203 | 101 / 193 | 101 / 183 | 4 |
| 3, heaviest-down | After the adoption | 13 | 111 / 1873 | 116 / 271 | 112 / 1368 | 76 / 201 | 17 |
| 3, heaviest-down | Idle | 12 | 102 / 208 | 105 / 220 | 103 / 212 | 87 / 198 | 13 |
