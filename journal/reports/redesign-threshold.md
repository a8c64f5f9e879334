# Where the time goes: 512 seats drawn among 240 validators, threshold dealers

Validators: 330. Hosts: 30. Executable: fd584de93018. Protocol version 3, a burn of 8.5s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 1s after `ceremony_start`.

**This run is not right.** 345 checks failed:
- epoch 3 on validator-0010: no node of the host has the certificate: this node has no certificate for epoch 3
- epoch 3 on validator-0003: no node of the host has the certificate: this node has no certificate for epoch 3
- epoch 3 on validator-0000: no node of the host has the certificate: this node has no certificate for epoch 3
- epoch 3 on validator-0006: no node of the host has the certificate: this node has no certificate for epoch 3
- epoch 3 on validator-0004: no node of the host has the certificate: this node has no certificate for epoch 3
- epoch 3 on validator-0001: no node of the host has the certificate: this node has no certificate for epoch 3
- epoch 3 on validator-0005: no node of the host has the certificate: this node has no certificate for epoch 3
- epoch 3 on validator-0008: no node of the host has the certificate: this node has no certificate for epoch 3
- epoch 3 on validator-0002: no node of the host has the certificate: this node has no certificate for epoch 3
- epoch 3 on validator-0007: no node of the host has the certificate: this node has no certificate for epoch 3

Verified: 650 keys, 442 shares and 805512 rounds, counted per node. Addresses changed 11218 times.

**Epoch 1 was adopted after 3m50s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

**Epoch 2 was adopted after 3m50s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

**Epoch 3 was adopted after 12m0s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

![The members' progress, and the latency of rounds](redesign-threshold.svg)

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|
| 1, first | 226 | 198.46 / 222.93 / never | 195.62 / 198.12 / never | 178.55 | never | - | 1.71 / 1.93 / 2.09 |  |
| 2, none | 226 | 207.72 / 299.47 / never | 203.80 / 247.42 / never | 178.55 | never | - | 1.49 / 1.98 / 8.11 |  |
| 3, heaviest-down | 205 | never / never / never | never / never / never | - | - | - | 1.18 / 732.82 / 733.05 | Dealing: 21 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 178.55 s: 1 live members on a core of host-0, each with 21 dealings (a burn of 8.5s, a decryption of 81.909µs, 172 point additions of 978ns, and 11 KiB hashed at 760ns each) and 501 signature checks of 79.601µs. Link, 0.08 s: 0.24 MB of dealings at 25 Mbit/s. Message delays, 0.36 s: 7 steps of 51.7 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 178.55 s: 1 live members on a core of host-0, each with 21 dealings (a burn of 8.5s, a decryption of 81.909µs, 172 point additions of 978ns, and 11 KiB hashed at 760ns each) and 501 signature checks of 79.601µs. Link, 0.08 s: 0.24 MB of dealings at 25 Mbit/s. Message delays, 0.33 s: 7 steps of 47.1 ms, the least time in which a member hears from a quorum. |
| 3, heaviest-down | No member reported a key, so the dealers are unknown. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest rounds | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 1.71 / 1.93 / 2.09 | - | 0.92 / 1.31 / 1.51 | 1.33 / 1.42 / 1.56 | 191.58 / 222.93 / never | 198.13 / 222.93 / never | 198.30 / 222.93 / never | 198.46 / 222.93 / never | 0, 0 | 198.50 / 198.59 / 198.73 | - |
| 2, none | 1.47 / 1.95 / 2.12 | - | 0.99 / 1.28 / 1.84 | 1.33 / 1.38 / 1.84 | 201.71 / 299.47 / never | 207.31 / 299.47 / never | 207.53 / 299.47 / never | 207.72 / 299.47 / never | 0, 0 | 207.75 / 207.87 / 207.92 | - |
| 3, heaviest-down | 1.01 / 732.82 / 733.05 | - | 4.17 / 4.33 / 4.50 | 4.92 / 4.95 / 4.99 | 569.10 / 712.05 / never | never / never / never | never / never / never | never / never / never | 0, 0 | never / never / never | never / never / never |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 1.00 | 49 | 7 | 5 | 25 | 1 | 13 | dealings |
| 1, first | First agreement | 0.36 | 57 | 9 | 8 | 18 | 0 | 8 | a proposal and votes |
| 1, first | Verifying | 195.88 | 86 | 5 | 2 | 5 | 0 | 2 | agreed dealings that it lacks |
| 1, first | Reporting | 6.62 | 2 | 0 | 3 | 2 | 0 | 93 | a quorum's reports |
| 1, first | Second agreement | 0.14 | 28 | 4 | 8 | 8 | 1 | 51 | a proposal and votes |
| 1, first | Confirming (key) | 0.10 | 22 | 3 | 11 | 6 | 1 | 57 | a quorum's confirmations |
| 1, first | **All** | 204.11 | 83 | 5 | 2 | 5 | 0 | 5 |  |
| 2, none | Dealing | 1.01 | 54 | 8 | 8 | 18 | 1 | 12 | dealings |
| 2, none | First agreement | 0.34 | 58 | 9 | 11 | 14 | 0 | 8 | a proposal and votes |
| 2, none | Verifying | 214.94 | 80 | 5 | 5 | 6 | 0 | 4 | agreed dealings that it lacks |
| 2, none | Reporting | 6.08 | 3 | 1 | 6 | 6 | 1 | 84 | a quorum's reports |
| 2, none | Second agreement | 0.16 | 26 | 5 | 10 | 9 | 1 | 49 | a proposal and votes |
| 2, none | Confirming (key) | 0.12 | 21 | 4 | 13 | 8 | 1 | 53 | a quorum's confirmations |
| 2, none | **All** | 222.65 | 78 | 5 | 5 | 6 | 0 | 6 |  |
| 3, heaviest-down | Dealing | 4.20 | 59 | 7 | 9 | 13 | 0 | 12 | dealings |
| 3, heaviest-down | First agreement | 0.74 | 56 | 8 | 12 | 15 | 1 | 8 | a proposal and votes |
| 3, heaviest-down | Verifying | 590.58 | 80 | 5 | 4 | 7 | 0 | 4 | agreed dealings that it lacks |
| 3, heaviest-down | Reporting | 135.16 | 4 | 1 | 6 | 7 | 1 | 82 | a quorum's reports |
| 3, heaviest-down | Second agreement | 0.00 | - | - | - | - | - | - | a proposal and votes |
| 3, heaviest-down | Confirming (key) | 0.00 | - | - | - | - | - | - | a quorum's confirmations |
| 3, heaviest-down | **All** | 730.69 | 66 | 5 | 4 | 7 | 0 | 18 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | a slower machine (steal time): 36.78 s more than the first half | 171.24 / 195.75 | 8.84 / 14.87 | 4.02 / 6.27 | 3.24 / 40.02 | 0.07 / 0.42 | 11.30 / 18.90 | 1.8 / 2.6 | Of 23, 0 restarted, 7 have a limited link, 6 run on host-10 |
| 2, none | more work, or a slower CPU: 262.82 s more than the first half | 173.34 / 436.16 | 10.44 / 39.56 | 7.89 / 37.40 | 4.84 / 149.32 | 0.19 / 1.83 | 11.26 / 116.35 | 4.5 / 11.0 | Of 23, 0 restarted, 1 have a limited link, 8 run on host-11 |
| 3, heaviest-down | waiting for others or for their links: 30.81 s more than the first half | 483.75 / 489.23 | 34.22 / 29.69 | 32.76 / 33.87 | 49.32 / 16.90 | 1.76 / 1.21 | 127.06 / 157.87 | - | Of 21, 0 restarted, 13 have a limited link, 8 run on host-27 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 180.76 / 363.36 | 1.0 / 11.1 | 1.8 / 8.4 | 117 / 936 | 44 / 54 | 116 / 185 | 0 / 0 | 0 / 0 |
| 2, none | 184.54 / 709.24 | 2.7 / 29.6 | 3.6 / 24.3 | 677 / 2959 | 51 / 62 | 43 / 329 | 0 / 26 | 0 / 0 |
| 3, heaviest-down | 520.43 / 552.72 | - | - | - | - | - | - | - |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 22 / 22 | 704.2 / 716.5 | 0.0 |
| 1, first | `gossip` | 532 / 602 | 203.8 / 359.9 | 219.7 |
| 1, first | `ceremony_batch` | 1279 / 1218 | 184.9 / 176.2 | 0.0 |
| 1, first | `member` | 2585 / 2558 | 58.2 / 57.3 | 0.0 |
| 1, first | `ceremony_inventory` | 247 / 246 | 51.3 / 51.4 | 0.0 |
| 1, first | `ceremony_dealing_status` | 755 / 755 | 40.9 / 40.9 | 0.0 |
| 1, first | `beacon_partial_signature` | 2 / 97 | 0.6 / 42.9 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 38 / 40 | 20.1 / 20.5 | 0.0 |
| 1, first | `ceremony_inventory_request` | 246 / 247 | 10.2 / 10.3 | 0.0 |
| 1, first | `beacon_group_signature` | 108 / 65 | 11.0 / 6.7 | 10.5 |
| 1, first | `ceremony_fetch_request` | 38 / 37 | 2.7 / 2.7 | 0.0 |
| 1, first | `gossip_topic` | 71 / 53 | 3.6 / 1.8 | 3.3 |
| 1, first | `ceremony_liveness_check` | 5 / 5 | 0.2 / 0.2 | 0.0 |
| 1, first | `ceremony_relay_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 1, first | `beacon_highest_round` | 0 / 2 | 0.0 / 0.0 | 0.1 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 26.9 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 1826.2 |
| 2, none | `beacon_partial_signature` | 3256 / 4740 | 1711.4 / 1948.4 | 0.0 |
| 2, none | `ceremony_dealing` | 22 / 24 | 706.1 / 785.9 | 0.0 |
| 2, none | `beacon_group_signature` | 4016 / 3107 | 411.0 / 318.0 | 511.5 |
| 2, none | `gossip` | 599 / 676 | 246.9 / 432.7 | 263.7 |
| 2, none | `gossip_topic` | 2036 / 1927 | 199.9 / 188.6 | 298.4 |
| 2, none | `ceremony_batch` | 1298 / 1225 | 187.3 / 177.0 | 0.1 |
| 2, none | `member` | 3371 / 3333 | 141.3 / 138.2 | 0.1 |
| 2, none | `ceremony_inventory` | 264 / 261 | 65.9 / 64.5 | 0.0 |
| 2, none | `ceremony_dealing_status` | 778 / 776 | 42.7 / 42.6 | 0.0 |
| 2, none | `ceremony_fetch_reply` | 54 / 54 | 28.2 / 27.6 | 0.0 |
| 2, none | `ceremony_inventory_request` | 267 / 266 | 11.1 / 11.0 | 0.0 |
| 2, none | `ceremony_fetch_request` | 52 / 53 | 3.8 / 3.9 | 0.0 |
| 2, none | `ceremony_liveness_check` | 40 / 39 | 1.5 / 1.5 | 0.0 |
| 2, none | `beacon_highest_round` | 57 / 58 | 0.4 / 0.5 | 2.9 |
| 2, none | `ceremony_relay_request` | 2 / 2 | 0.1 / 0.1 | 0.0 |
| 2, none | `beacon_request` | 0 / 3 | 0.0 / 0.0 | 0.2 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 27.9 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 2116.4 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign.

| Epoch | Window | Rounds | Members | Non-members | All |
|---|---|---|---|---|---|
| 1, first | After the adoption | 8 | 86 / 197 | 89 / 198 | 87 / 197 |
| 1, first | Idle | 7 | 82 / 208 | 86 / 205 | 83 / 208 |
| 2, none | Lead time | 25 | 86 / 211 | 90 / 236 | 87 / 219 |
| 2, none | Ceremony | 575 | 66 / 124 | 70 / 156 | 67 / 142 |
| 2, none | After the adoption | 8 | 70 / 124 | 75 / 202 | 71 / 139 |
| 2, none | Idle | 7 | 67 / 111 | 70 / 179 | 69 / 116 |
| 3, heaviest-down | Lead time | 25 | 100 / 177 | 103 / 232 | 101 / 188 |
| 3, heaviest-down | Ceremony | 1800 | 88 / 170 | 92 / 183 | 89 / 174 |
| 3, heaviest-down | The 15 s after the stop | 38 | 102 / 191 | 107 / 241 | 103 / 196 |
| 3, heaviest-down | After the adoption | 8 | never / never | never / never | never / never |
| 3, heaviest-down | Idle | 7 | never / never | never / never | never / never |
