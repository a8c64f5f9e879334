# Where the time goes: 512 members

Validators: 4000. Hosts: 99. Executable: 3d2a52ad13d5. Protocol version 2, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 1s after `ceremony_start`.

Verified: 16000 keys, 2048 shares and 1600000 rounds, counted per node. Addresses changed 1816 times.

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Above the burn's floor | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | 512 | 9.54 / 14.06 / 18.91 | 9.43 / 13.69 / 18.26 | 5.42 | 3.4 | - | - | 1.96 / 2.22 / 2.59 |  |
| 2, none | 512 | 9.55 / 15.50 / 24.89 | 9.42 / 14.64 / 23.45 | 5.42 | 4.3 | - | - | 2.02 / 2.62 / 6.90 |  |
| 3, stop | 342 | 19.79 / 19.83 / 19.93 | 19.63 / 19.76 / 19.81 | 5.42 | 3.7 | - | - | 1.62 / 1.93 / 8.91 | Dealing: 170 |
| 4, kill-all | 512 | 28.17 / 29.24 / 40.75 | 27.41 / 28.66 / 39.71 | 9.48 | 4.2 | 35.65 | - | never / never / never | Dealing: 512 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.36 s: 1 live members on a core of host-55, each with 512 dealings (a burn of 0s, a decryption of 106.933µs, 172 point additions of 944ns, and 32 KiB hashed at 739ns each) and 2564 signature checks of 81.72µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.43 s: 7 steps of 61.0 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.36 s: 1 live members on a core of host-55, each with 512 dealings (a burn of 0s, a decryption of 106.933µs, 172 point additions of 944ns, and 32 KiB hashed at 739ns each) and 2564 signature checks of 81.72µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.41 s: 7 steps of 58.7 ms, the least time in which a member hears from a quorum. |
| 3, stop | CPU, 0.36 s: 1 live members on a core of host-55, each with 512 dealings (a burn of 0s, a decryption of 106.933µs, 172 point additions of 944ns, and 32 KiB hashed at 739ns each) and 2564 signature checks of 81.72µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.40 s: 7 steps of 56.7 ms, the least time in which a member hears from a quorum. |
| 4, kill-all | CPU, 0.36 s: 1 live members on a core of host-55, each with 512 dealings (a burn of 0s, a decryption of 106.933µs, 172 point additions of 944ns, and 32 KiB hashed at 739ns each) and 2564 signature checks of 81.72µs. Link, 5.42 s: 16.94 MB of dealings at 25 Mbit/s. Message delays, 0.53 s: 7 steps of 75.5 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 4.06 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest views | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 1.96 / 2.22 / 2.59 | - | 4.83 / 7.44 / 8.89 | 8.03 / 10.68 / 18.79 | 8.03 / 10.68 / 18.91 | 8.70 / 13.76 / 18.91 | 9.32 / 14.06 / 18.91 | 9.54 / 14.06 / 18.91 | 1, 0 | 10.11 / 10.45 / 12.29 | - |
| 2, none | 2.02 / 2.62 / 6.90 | - | 4.69 / 7.30 / 9.05 | 8.01 / 11.94 / 24.81 | 8.01 / 11.96 / 24.89 | 8.72 / 15.13 / 24.89 | 9.33 / 15.50 / 24.89 | 9.55 / 15.50 / 24.89 | 1, 0 | 10.32 / 10.99 / 23.54 | - |
| 3, stop | 1.62 / 1.93 / 8.91 | - | 4.97 / 7.11 / 9.47 | 15.33 / 15.42 / 16.44 | 15.33 / 15.42 / 16.44 | 16.63 / 17.07 / 17.87 | 18.49 / 18.56 / 19.68 | 19.79 / 19.83 / 19.93 | 2, 0 | 20.47 / 21.04 / 24.87 | 5.25 / 11.75 / 45.65 |
| 4, kill-all | never / never / never | never / never / never | 19.73 / 23.24 / 30.30 | 23.55 / 25.12 / 33.93 | 23.55 / 25.12 / 40.75 | 25.28 / 26.62 / 40.75 | 27.27 / 28.88 / 40.75 | 28.17 / 29.24 / 40.75 | 0, 0 | 28.68 / 29.27 / 32.30 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 5.34 | 34 | 6 | 12 | 3 | 1 | 44 | dealings |
| 1, first | First agreement | 3.44 | 27 | 6 | 14 | 4 | 1 | 47 | a proposal and votes |
| 1, first | Verifying | 0.00 | 37 | 11 | 13 | 2 | 1 | 36 | agreed dealings that it lacks |
| 1, first | Reporting | 1.00 | 22 | 5 | 15 | 4 | 1 | 53 | a quorum's reports |
| 1, first | Second agreement | 0.49 | 49 | 6 | 15 | 4 | 1 | 24 | a proposal and votes |
| 1, first | Confirming (key) | 0.18 | 39 | 6 | 17 | 4 | 2 | 33 | a quorum's confirmations |
| 1, first | **All** | 10.45 | 31 | 6 | 13 | 4 | 1 | 45 |  |
| 2, none | Dealing | 5.19 | 37 | 8 | 14 | 5 | 2 | 35 | dealings |
| 2, none | First agreement | 3.76 | 29 | 6 | 16 | 5 | 2 | 42 | a proposal and votes |
| 2, none | Verifying | 0.01 | 38 | 12 | 15 | 18 | 3 | 14 | agreed dealings that it lacks |
| 2, none | Reporting | 1.15 | 24 | 5 | 17 | 5 | 2 | 47 | a quorum's reports |
| 2, none | Second agreement | 0.51 | 51 | 6 | 17 | 3 | 2 | 21 | a proposal and votes |
| 2, none | Confirming (key) | 0.17 | 41 | 6 | 18 | 4 | 2 | 28 | a quorum's confirmations |
| 2, none | **All** | 10.79 | 33 | 7 | 15 | 5 | 2 | 38 |  |
| 3, stop | Dealing | 5.34 | 35 | 4 | 10 | 2 | 2 | 48 | dealings |
| 3, stop | First agreement | 10.19 | 14 | 3 | 8 | 2 | 1 | 72 | a proposal and votes |
| 3, stop | Verifying | 0.00 | - | - | - | - | - | - | agreed dealings that it lacks |
| 3, stop | Reporting | 1.44 | 12 | 2 | 9 | 2 | 1 | 73 | a quorum's reports |
| 3, stop | Second agreement | 1.74 | 17 | 2 | 6 | 1 | 1 | 73 | a proposal and votes |
| 3, stop | Confirming (key) | 1.30 | 9 | 1 | 6 | 1 | 1 | 82 | a quorum's confirmations |
| 3, stop | **All** | 20.01 | 19 | 3 | 8 | 2 | 1 | 66 |  |
| 4, kill-all | Dealing | 19.72 | 33 | 7 | 26 | 4 | 2 | 28 | dealings |
| 4, kill-all | First agreement | 4.26 | 47 | 7 | 23 | 2 | 1 | 20 | a proposal and votes |
| 4, kill-all | Verifying | 0.00 | 52 | 6 | 35 | 3 | 3 | 1 | agreed dealings that it lacks |
| 4, kill-all | Reporting | 1.63 | 39 | 7 | 24 | 2 | 1 | 27 | a quorum's reports |
| 4, kill-all | Second agreement | 2.01 | 39 | 6 | 22 | 2 | 1 | 29 | a proposal and votes |
| 4, kill-all | Confirming (key) | 0.75 | 33 | 6 | 23 | 3 | 1 | 34 | a quorum's confirmations |
| 4, kill-all | **All** | 28.37 | 36 | 7 | 25 | 4 | 1 | 27 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | waiting for others or for their links: 3.64 s more than the first half | 3.14 / 3.77 | 0.55 / 0.70 | 1.19 / 2.37 | 0.18 / 0.34 | 0.12 / 0.16 | 4.40 / 8.04 | 26.7 / 48.8 | Of 52, 0 restarted, 52 have a limited link, 8 run on host-21 |
| 2, none | waiting for others or for their links: 3.53 s more than the first half | 3.44 / 4.63 | 0.72 / 1.03 | 1.30 / 2.85 | 0.21 / 1.46 | 0.16 / 0.33 | 3.73 / 7.26 | 26.3 / 56.8 | Of 52, 0 restarted, 52 have a limited link, 8 run on host-21 |
| 3, stop | a slower machine (steal time): 0.55 s more than the first half | 3.99 / 4.01 | 0.58 / 0.61 | 1.62 / 1.65 | 0.29 / 0.84 | 0.23 / 0.28 | 13.23 / 12.68 | 27.1 / 25.7 | Of 35, 0 restarted, 13 have a limited link, 6 run on host-16 |
| 4, kill-all | other work on their cores: 1.56 s more than the first half | 10.44 / 9.91 | 2.14 / 1.73 | 6.77 / 8.33 | 1.00 / 0.83 | 0.42 / 0.42 | 7.29 / 8.78 | 121.2 / 92.4 | Of 52, 52 restarted, 43 have a limited link, 7 run on host-17 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 4.99 / 7.40 | 33.4 / 52.9 | 25.9 / 70.7 | 54 / 74 | 120 / 149 | 319 / 560 | 5 / 266 | 0 / 0 |
| 2, none | 5.49 / 8.90 | 33.6 / 58.4 | 26.1 / 100.9 | 105 / 177 | 161 / 189 | 117 / 578 | 5 / 278 | 0 / 0 |
| 3, stop | 5.63 / 7.64 | 28.0 / 45.6 | 24.8 / 59.3 | 158 / 164 | 159 / 200 | 205 / 472 | 4 / 247 | 0 / 0 |
| 4, kill-all | 14.44 / 20.08 | 141.2 / 282.9 | 115.5 / 272.9 | 137 / 184 | 174 / 211 | 448 / 683 | 108 / 256 | 264 / 566 |

| Epoch | Dealings that the mean restarted member lacked, MiB | Received since its restart, MiB | Received / lacked |
|---|---|---|---|
| 4, kill-all | 14.41 | 112.42 | 7.80 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign. The last columns omit and count the hosts that lost over 20% of the window to steal time.

| Epoch | Window | Rounds | Members | Non-members | All | With little steal time | Hosts omitted |
|---|---|---|---|---|---|---|---|
| 1, first | After the adoption | 5 | 111 / 194 | 177 / 1045 | 165 / 987 | 165 / 987 | 2 |
| 1, first | Idle | 5 | 114 / 180 | 174 / 428 | 163 / 400 | 163 / 400 | 2 |
| 2, none | Lead time | 25 | 119 / 309 | 186 / 854 | 176 / 812 | 176 / 809 | 2 |
| 2, none | Ceremony | 63 | 147 / 952 | 228 / 968 | 218 / 967 | 218 / 945 | 4 |
| 2, none | After the adoption | 5 | 120 / 317 | 193 / 651 | 182 / 645 | 182 / 638 | 2 |
| 2, none | Idle | 5 | 119 / 152 | 172 / 836 | 161 / 782 | 161 / 782 | 0 |
| 3, stop | Lead time | 25 | 116 / 264 | 183 / 853 | 173 / 819 | 173 / 819 | 0 |
| 3, stop | Ceremony | 50 | 150 / 764 | 236 / 699 | 228 / 703 | 228 / 703 | 1 |
| 3, stop | The 15 s after the stop | 37 | 150 / 455 | 233 / 698 | 225 / 690 | 225 / 692 | 1 |
| 3, stop | After the adoption | 5 | 207 / 4789 | 257 / 1172 | 252 / 2878 | 252 / 2878 | 0 |
| 3, stop | Idle | 5 | 209 / 3309 | 246 / 604 | 242 / 1138 | 242 / 1108 | 1 |
| 4, kill-all | Lead time | 25 | 140 / 753 | 203 / 905 | 196 / 890 | 196 / 890 | 0 |
| 4, kill-all | Ceremony | 102 | 340 / 3468 | 338 / 5714 | 338 / 5524 | 338 / 5524 | 0 |
| 4, kill-all | After the adoption | 5 | 108 / 224 | 186 / 441 | 174 / 433 | 174 / 433 | 2 |
| 4, kill-all | Idle | 5 | 108 / 177 | 167 / 345 | 157 / 340 | 157 / 341 | 2 |
