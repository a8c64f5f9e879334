# Where the time goes: 1000 members

Validators: 1375. Hosts: 125. Executable: 3d2a52ad13d5. Protocol version 2, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 2s after `ceremony_start`.

Verified: 2750 keys, 2000 shares and 200750 rounds, counted per node. Addresses changed 953 times.

**Epoch 2 was adopted after 42s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 1000 | 17.07 / 18.73 / 38.23 | 15.76 / 16.65 / 22.12 | 0.90 | 24.7 | - | - | 5.79 / 7.06 / 9.96 |  |
| 2, none | 1000 | 20.61 / 26.76 / 52.39 | 19.09 / 20.81 / 33.19 | 0.90 | 37.0 | - | - | 7.73 / 9.27 / 11.50 |  |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.90 s: 1 live members on a core of host-13, each with 1000 dealings (a burn of 0s, a decryption of 106.322µs, 334 point additions of 1.01µs, and 62 KiB hashed at 774ns each) and 5002 signature checks of 80.949µs. Link: not counted, because no member has link_mbit. The dealings have 64.26 MB. Message delays, 0.56 s: 7 steps of 80.5 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.90 s: 1 live members on a core of host-13, each with 1000 dealings (a burn of 0s, a decryption of 106.322µs, 334 point additions of 1.01µs, and 62 KiB hashed at 774ns each) and 5002 signature checks of 80.949µs. Link: not counted, because no member has link_mbit. The dealings have 64.26 MB. Message delays, 0.56 s: 7 steps of 79.6 ms, the least time in which a member hears from a quorum. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest views | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 5.79 / 7.06 / 9.96 | - | 8.81 / 13.65 / 26.00 | 14.02 / 15.99 / 29.95 | 14.02 / 16.55 / 38.23 | 15.42 / 18.52 / 38.23 | 16.74 / 18.73 / 38.23 | 17.07 / 18.73 / 38.23 | 1, 0 | 17.18 / 17.36 / 18.14 | - |
| 2, none | 7.73 / 9.27 / 11.50 | - | 10.47 / 16.67 / 35.99 | 14.46 / 18.46 / 42.86 | 14.46 / 26.36 / 52.39 | 18.05 / 26.57 / 52.39 | 20.21 / 26.76 / 52.39 | 20.61 / 26.76 / 52.39 | 1, 0 | 20.74 / 21.06 / 25.66 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 9.66 | 54 | 8 | 12 | 14 | 2 | 9 | dealings |
| 1, first | First agreement | 4.88 | 46 | 7 | 14 | 10 | 1 | 21 | a proposal and votes |
| 1, first | Verifying | 0.12 | 63 | 6 | 14 | 16 | 1 | 1 | agreed dealings that it lacks |
| 1, first | Reporting | 1.25 | 38 | 6 | 15 | 12 | 1 | 29 | a quorum's reports |
| 1, first | Second agreement | 1.12 | 62 | 6 | 13 | 7 | 1 | 10 | a proposal and votes |
| 1, first | Confirming (key) | 0.32 | 49 | 9 | 16 | 7 | 1 | 18 | a quorum's confirmations |
| 1, first | **All** | 17.36 | 51 | 8 | 13 | 12 | 2 | 14 |  |
| 2, none | Dealing | 11.66 | 52 | 10 | 16 | 17 | 2 | 4 | dealings |
| 2, none | First agreement | 3.93 | 33 | 5 | 17 | 13 | 2 | 29 | a proposal and votes |
| 2, none | Verifying | 0.87 | 60 | 6 | 13 | 18 | 2 | 1 | agreed dealings that it lacks |
| 2, none | Reporting | 3.03 | 45 | 6 | 19 | 11 | 2 | 17 | a quorum's reports |
| 2, none | Second agreement | 1.82 | 45 | 5 | 14 | 8 | 2 | 28 | a proposal and votes |
| 2, none | Confirming (key) | 0.38 | 40 | 6 | 17 | 8 | 2 | 28 | a quorum's confirmations |
| 2, none | **All** | 21.68 | 47 | 8 | 16 | 15 | 2 | 13 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | a slower machine (steal time): 6.05 s more than the first half | 8.78 / 10.51 | 1.26 / 1.74 | 2.06 / 2.64 | 1.24 / 7.29 | 0.27 / 0.38 | 3.42 / 0.44 | 84.6 / 94.4 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-105 |
| 2, none | a slower machine (steal time): 10.76 s more than the first half | 9.46 / 15.38 | 1.59 / 2.69 | 3.35 / 3.18 | 1.88 / 12.64 | 0.33 / 0.64 | 3.96 / 0.26 | 85.8 / 146.1 | Of 100, 0 restarted, 0 have a limited link, 8 run on host-105 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 12.73 / 20.22 | 78.7 / 237.1 | 84.4 / 163.7 | 88 / 103 | 207 / 286 | 608 / 958 | 1 / 133 | 0 / 0 |
| 2, none | 14.02 / 26.33 | 98.2 / 670.0 | 86.7 / 441.5 | 146 / 213 | 299 / 412 | 303 / 821 | 2 / 403 | 0 / 0 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 4 | 166 / 269 | 180 / 356 | 169 / 308 | 168 / 291 | 12 |
| 1, first | Idle | 4 | 148 / 271 | 169 / 554 | 154 / 376 | 149 / 339 | 29 |
| 2, none | Lead time | 25 | 203 / 943 | 248 / 1441 | 215 / 1059 | 196 / 572 | 36 |
| 2, none | Ceremony | 105 | 203 / 5204 | 242 / 6105 | 213 / 5428 | 200 / 3836 | 19 |
| 2, none | After the adoption | 4 | 198 / 743 | 234 / 856 | 210 / 751 | 201 / 428 | 28 |
| 2, none | Idle | 4 | 168 / 298 | 201 / 362 | 177 / 357 | 171 / 318 | 16 |
