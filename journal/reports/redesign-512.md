# Where the time goes: 512 members

Validators: 704. Hosts: 64. Executable: c2b337706862. Protocol version 3, a burn of 0s, a round every 400ms, 10 address changes per second and a lead time of 10s. Faults begin 1s after `ceremony_start`.

Verified: 7040 keys, 5120 shares and 590656 rounds, counted per node. Addresses changed 3409 times.

**Epoch 5 was adopted after 16s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

**Epoch 7 was adopted after 16s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

**Epoch 8 was adopted after 25s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

**Epoch 9 was adopted after 25s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

**Epoch 10 was adopted after 25s, before every live member had its key.** Its first rounds waited, and any paused members resumed. Repeat the run with a longer adoption delay.

![The members' progress, and the latency of rounds](redesign-512.svg)

## Time against the limit

Seconds from `ceremony_start`, as half / 90% / the last of the live members. The columns after the limit omit steal time, and the lead time counts from the announcement.

| Epoch | Live | Time to key | Without steal time | Limit | Last / limit | Last, after the last restart | Lead time needed | Members at their fault |
|---|---|---|---|---|---|---|---|---|
| 1, first | 512 | 4.34 / 4.73 / 11.08 | 4.01 / 4.25 / 5.84 | 1.85 | 3.2 | - | 3.33 / 3.95 / 4.29 |  |
| 2, none | 512 | 4.08 / 4.29 / 8.58 | 3.86 / 4.01 / 6.46 | 1.85 | 3.5 | - | 2.50 / 3.73 / 4.78 |  |
| 3, none | 512 | 4.23 / 4.88 / 9.57 | 3.94 / 4.15 / 7.15 | 1.85 | 3.9 | - | 5.52 / 6.25 / 6.84 |  |
| 4, none | 512 | 4.33 / 4.78 / 13.49 | 3.88 / 4.21 / 6.14 | 1.85 | 3.3 | - | 2.67 / 3.33 / 5.42 |  |
| 5, stop | 342 | 17.37 / 17.54 / 21.39 | 16.38 / 17.24 / 17.36 | 1.85 | 9.4 | - | 3.09 / 3.55 / 4.02 | Dealing: 170 |
| 6, stop | 342 | 12.75 / 12.83 / 12.93 | 11.71 / 12.66 / 12.73 | 1.85 | 6.9 | - | 3.20 / 4.28 / 4.92 | Dealing: 170 |
| 7, stop | 342 | 25.25 / 26.88 / 157.98 | 22.78 / 24.86 / 49.92 | 40.10 | 1.2 | 11.65 | 6.97 / 8.82 / 12.01 | Dealing: 170 |
| 8, kill-all | 512 | 12.18 / 12.45 / 123.53 | 11.33 / 11.95 / 39.81 | 49.23 | 0.8 | -7.59 | 1.35 / 1.82 / 4.05 | Dealing: 512 |
| 9, kill-all | 512 | 23.32 / 23.74 / 31.14 | 20.94 / 22.89 / 23.18 | 6.05 | 3.8 | 18.98 | 24.71 / 26.43 / 28.77 | Dealing: 512 |
| 10, kill-all | 512 | 23.25 / 23.76 / 29.37 | 20.40 / 22.74 / 23.13 | 6.24 | 3.7 | 18.73 | 3.51 / 4.62 / 5.55 | Dealing: 512 |

The limit is the greatest of three, with the lowest unit costs that each host measured.

| Epoch | How the limit is counted |
|---|---|
| 1, first | CPU, 0.30 s: 1 live members on a core of host-33, each with 512 dealings (a burn of 0s, a decryption of 103.385µs, 172 point additions of 872ns, and 11 KiB hashed at 759ns each) and 2564 signature checks of 66.561µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.56 s: 7 steps of 80.1 ms, the least time in which a member hears from a quorum. |
| 2, none | CPU, 0.30 s: 1 live members on a core of host-33, each with 512 dealings (a burn of 0s, a decryption of 103.385µs, 172 point additions of 872ns, and 11 KiB hashed at 759ns each) and 2564 signature checks of 66.561µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.55 s: 7 steps of 78.9 ms, the least time in which a member hears from a quorum. |
| 3, none | CPU, 0.30 s: 1 live members on a core of host-33, each with 512 dealings (a burn of 0s, a decryption of 103.385µs, 172 point additions of 872ns, and 11 KiB hashed at 759ns each) and 2564 signature checks of 66.561µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.55 s: 7 steps of 79.0 ms, the least time in which a member hears from a quorum. |
| 4, none | CPU, 0.30 s: 1 live members on a core of host-33, each with 512 dealings (a burn of 0s, a decryption of 103.385µs, 172 point additions of 872ns, and 11 KiB hashed at 759ns each) and 2564 signature checks of 66.561µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.49 s: 7 steps of 70.2 ms, the least time in which a member hears from a quorum. |
| 5, stop | CPU, 0.30 s: 1 live members on a core of host-33, each with 512 dealings (a burn of 0s, a decryption of 103.385µs, 172 point additions of 872ns, and 11 KiB hashed at 759ns each) and 2564 signature checks of 66.561µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.55 s: 7 steps of 78.7 ms, the least time in which a member hears from a quorum. |
| 6, stop | CPU, 0.30 s: 1 live members on a core of host-33, each with 512 dealings (a burn of 0s, a decryption of 103.385µs, 172 point additions of 872ns, and 11 KiB hashed at 759ns each) and 2564 signature checks of 66.561µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.55 s: 7 steps of 79.0 ms, the least time in which a member hears from a quorum. |
| 7, stop | CPU, 0.30 s: 1 live members on a core of host-33, each with 510 dealings (a burn of 0s, a decryption of 103.385µs, 172 point additions of 872ns, and 11 KiB hashed at 759ns each) and 2562 signature checks of 66.561µs. Link, 1.84 s: 5.74 MB of dealings at 25 Mbit/s. Message delays, 0.52 s: 7 steps of 73.6 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 38.26 s. |
| 8, kill-all | CPU, 0.30 s: 1 live members on a core of host-33, each with 505 dealings (a burn of 0s, a decryption of 103.385µs, 172 point additions of 872ns, and 11 KiB hashed at 759ns each) and 2557 signature checks of 66.561µs. Link, 1.82 s: 5.69 MB of dealings at 25 Mbit/s. Message delays, 0.39 s: 7 steps of 55.5 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 47.41 s. |
| 9, kill-all | CPU, 0.30 s: 1 live members on a core of host-33, each with 512 dealings (a burn of 0s, a decryption of 103.385µs, 172 point additions of 872ns, and 11 KiB hashed at 759ns each) and 2564 signature checks of 66.561µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.56 s: 7 steps of 79.8 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 4.20 s. |
| 10, kill-all | CPU, 0.30 s: 1 live members on a core of host-33, each with 512 dealings (a burn of 0s, a decryption of 103.385µs, 172 point additions of 872ns, and 11 KiB hashed at 759ns each) and 2564 signature checks of 66.561µs. Link, 1.85 s: 5.77 MB of dealings at 25 Mbit/s. Message delays, 0.56 s: 7 steps of 80.2 ms, the least time in which a member hears from a quorum. The greatest of these counts from the last restart, at 4.40 s. |

## Phases

When half / 90% / the last had finished. The mesh counts from the announcement, and paused members from their resumption.

| Epoch | Mesh | Mesh after the last restart | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | Agreements' highest rounds | Non-members' certificate | Paused members' key |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1, first | 3.33 / 3.95 / 4.29 | - | 1.82 / 2.28 / 3.52 | 2.33 / 3.66 / 10.15 | 2.34 / 3.78 / 11.08 | 3.20 / 4.30 / 11.08 | 4.16 / 4.47 / 11.08 | 4.34 / 4.73 / 11.08 | 0, 0 | 4.45 / 4.88 / 5.77 | - |
| 2, none | 2.50 / 3.73 / 4.78 | - | 1.62 / 2.04 / 2.88 | 2.10 / 3.41 / 7.29 | 2.10 / 3.54 / 8.58 | 3.01 / 3.98 / 8.58 | 3.91 / 4.09 / 8.58 | 4.08 / 4.29 / 8.58 | 0, 0 | 4.18 / 4.61 / 5.97 | - |
| 3, none | 5.52 / 6.25 / 6.84 | - | 1.62 / 2.18 / 3.31 | 2.20 / 3.96 / 9.08 | 2.20 / 4.45 / 9.57 | 3.17 / 4.53 / 9.57 | 4.05 / 4.56 / 9.57 | 4.23 / 4.88 / 9.57 | 0, 0 | 4.32 / 5.05 / 6.99 | - |
| 4, none | 2.67 / 3.33 / 5.42 | - | 1.73 / 2.36 / 6.71 | 2.28 / 3.82 / 11.88 | 2.28 / 4.31 / 13.49 | 3.17 / 4.40 / 13.49 | 4.12 / 4.66 / 13.49 | 4.33 / 4.78 / 13.49 | 0, 0 | 4.47 / 4.92 / 8.66 | - |
| 5, stop | 3.09 / 3.55 / 4.02 | - | 2.01 / 2.42 / 3.01 | 3.75 / 4.01 / 20.58 | 3.75 / 4.06 / 21.39 | 4.38 / 5.70 / 21.39 | 17.14 / 17.30 / 21.39 | 17.37 / 17.54 / 21.39 | 0, 0 | 17.47 / 17.95 / 20.32 | 1.76 / 4.49 / 7.18 |
| 6, stop | 3.20 / 4.28 / 4.92 | - | 2.58 / 3.03 / 3.55 | 4.65 / 4.81 / 9.22 | 4.65 / 4.85 / 9.62 | 4.71 / 5.58 / 9.62 | 10.92 / 11.05 / 12.59 | 12.75 / 12.83 / 12.93 | 0, 0 | 12.83 / 13.05 / 13.94 | 2.04 / 4.28 / 11.58 |
| 7, stop | 6.97 / 8.82 / 12.01 | never / never / never | 6.11 / 6.51 / 22.90 | 23.53 / 24.70 / 157.98 | 23.53 / 24.70 / 157.98 | 24.18 / 25.82 / 157.98 | 24.80 / 26.15 / 157.98 | 25.25 / 26.88 / 157.98 | 2, 0 | 25.50 / 28.19 / 59.46 | 9.30 / 11.03 / 141.76 |
| 8, kill-all | 0.00 / 0.00 / 0.00 | never / never / never | 10.49 / 11.03 / 123.53 | 10.94 / 11.23 / 123.53 | 10.95 / 11.39 / 123.53 | 11.59 / 12.07 / 123.53 | 11.98 / 12.23 / 123.53 | 12.18 / 12.45 / 123.53 | 0, 0 | 12.27 / 12.54 / 25.28 | - |
| 9, kill-all | 24.71 / 26.43 / 28.77 | 10.65 / 12.66 / 14.57 | 21.04 / 21.30 / 25.69 | 22.13 / 22.28 / 28.31 | 22.13 / 22.28 / 31.14 | 22.75 / 23.02 / 31.14 | 23.13 / 23.42 / 31.14 | 23.32 / 23.74 / 31.14 | 0, 0 | 23.41 / 24.07 / 27.67 | - |
| 10, kill-all | 3.51 / 4.62 / 5.55 | 9.74 / 13.28 / 18.59 | 21.47 / 21.70 / 27.69 | 22.00 / 22.26 / 28.84 | 22.00 / 22.29 / 29.37 | 22.65 / 23.05 / 29.37 | 23.04 / 23.57 / 29.37 | 23.25 / 23.76 / 29.37 | 0, 0 | 23.36 / 23.88 / 27.18 | - |

## Use of a member's core

Percent of the mean member's time, until its key or the 90% time. Sending is in Kernel and Others, which also has the recorder and nodes that share the core. Samples are 0.25 s long, so a shorter phase has the shares of its neighbours.

| Epoch | Phase | Seconds | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Idle for |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | Dealing | 1.89 | 34 | 15 | 14 | 15 | 0 | 20 | dealings |
| 1, first | First agreement | 0.78 | 35 | 10 | 12 | 17 | 1 | 26 | a proposal and votes |
| 1, first | Verifying | 0.05 | 47 | 10 | 9 | 21 | 0 | 11 | agreed dealings that it lacks |
| 1, first | Reporting | 0.84 | 15 | 5 | 12 | 12 | 1 | 56 | a quorum's reports |
| 1, first | Second agreement | 0.66 | 16 | 4 | 12 | 10 | 1 | 57 | a proposal and votes |
| 1, first | Confirming (key) | 0.18 | 36 | 9 | 19 | 13 | 1 | 23 | a quorum's confirmations |
| 1, first | **All** | 4.41 | 28 | 10 | 13 | 14 | 1 | 33 |  |
| 2, none | Dealing | 1.67 | 38 | 12 | 17 | 13 | 1 | 20 | dealings |
| 2, none | First agreement | 0.76 | 39 | 9 | 15 | 12 | 1 | 23 | a proposal and votes |
| 2, none | Verifying | 0.06 | 57 | 10 | 13 | 9 | 0 | 11 | agreed dealings that it lacks |
| 2, none | Reporting | 0.84 | 17 | 5 | 14 | 10 | 1 | 54 | a quorum's reports |
| 2, none | Second agreement | 0.62 | 19 | 5 | 14 | 9 | 1 | 53 | a proposal and votes |
| 2, none | Confirming (key) | 0.16 | 37 | 8 | 19 | 11 | 1 | 23 | a quorum's confirmations |
| 2, none | **All** | 4.11 | 31 | 9 | 15 | 12 | 1 | 33 |  |
| 3, none | Dealing | 1.75 | 37 | 10 | 15 | 19 | 1 | 19 | dealings |
| 3, none | First agreement | 0.89 | 37 | 8 | 13 | 20 | 1 | 22 | a proposal and votes |
| 3, none | Verifying | 0.05 | 51 | 9 | 11 | 18 | 1 | 10 | agreed dealings that it lacks |
| 3, none | Reporting | 0.85 | 16 | 4 | 13 | 11 | 1 | 54 | a quorum's reports |
| 3, none | Second agreement | 0.62 | 19 | 5 | 13 | 9 | 1 | 54 | a proposal and votes |
| 3, none | Confirming (key) | 0.19 | 34 | 8 | 18 | 15 | 1 | 23 | a quorum's confirmations |
| 3, none | **All** | 4.35 | 30 | 7 | 14 | 16 | 1 | 31 |  |
| 4, none | Dealing | 1.88 | 37 | 9 | 15 | 20 | 1 | 18 | dealings |
| 4, none | First agreement | 0.76 | 37 | 8 | 14 | 17 | 1 | 24 | a proposal and votes |
| 4, none | Verifying | 0.06 | 53 | 9 | 14 | 14 | 1 | 9 | agreed dealings that it lacks |
| 4, none | Reporting | 0.84 | 16 | 4 | 13 | 16 | 1 | 50 | a quorum's reports |
| 4, none | Second agreement | 0.69 | 18 | 5 | 12 | 16 | 1 | 48 | a proposal and votes |
| 4, none | Confirming (key) | 0.19 | 35 | 8 | 18 | 18 | 1 | 21 | a quorum's confirmations |
| 4, none | **All** | 4.42 | 30 | 7 | 14 | 18 | 1 | 30 |  |
| 5, stop | Dealing | 2.03 | 35 | 8 | 12 | 17 | 1 | 27 | dealings |
| 5, stop | First agreement | 1.91 | 17 | 4 | 8 | 14 | 1 | 56 | a proposal and votes |
| 5, stop | Verifying | 0.03 | 42 | 7 | 2 | 39 | 1 | 9 | agreed dealings that it lacks |
| 5, stop | Reporting | 0.69 | 11 | 3 | 9 | 13 | 1 | 63 | a quorum's reports |
| 5, stop | Second agreement | 12.79 | 5 | 2 | 8 | 11 | 1 | 74 | a proposal and votes |
| 5, stop | Confirming (key) | 0.21 | 34 | 7 | 20 | 12 | 1 | 26 | a quorum's confirmations |
| 5, stop | **All** | 17.66 | 10 | 3 | 8 | 12 | 1 | 66 |  |
| 6, stop | Dealing | 2.61 | 31 | 9 | 10 | 21 | 1 | 28 | dealings |
| 6, stop | First agreement | 2.16 | 15 | 4 | 7 | 18 | 1 | 55 | a proposal and votes |
| 6, stop | Verifying | 0.02 | 39 | 10 | 2 | 41 | 1 | 8 | agreed dealings that it lacks |
| 6, stop | Reporting | 0.20 | 12 | 3 | 8 | 15 | 1 | 60 | a quorum's reports |
| 6, stop | Second agreement | 6.14 | 6 | 2 | 7 | 13 | 1 | 71 | a proposal and votes |
| 6, stop | Confirming (key) | 1.81 | 6 | 2 | 6 | 11 | 1 | 74 | a quorum's confirmations |
| 6, stop | **All** | 12.94 | 13 | 4 | 7 | 15 | 1 | 60 |  |
| 7, stop | Dealing | 6.38 | 17 | 5 | 9 | 14 | 1 | 55 | dealings |
| 7, stop | First agreement | 17.86 | 7 | 2 | 9 | 15 | 1 | 67 | a proposal and votes |
| 7, stop | Verifying | 0.00 | - | - | - | - | - | - | agreed dealings that it lacks |
| 7, stop | Reporting | 0.73 | 26 | 5 | 22 | 16 | 1 | 30 | a quorum's reports |
| 7, stop | Second agreement | 0.52 | 37 | 7 | 33 | 12 | 1 | 11 | a proposal and votes |
| 7, stop | Confirming (key) | 0.42 | 26 | 6 | 24 | 19 | 2 | 23 | a quorum's confirmations |
| 7, stop | **All** | 25.90 | 11 | 3 | 10 | 15 | 1 | 61 |  |
| 8, kill-all | Dealing | 10.56 | 22 | 5 | 18 | 13 | 1 | 42 | dealings |
| 8, kill-all | First agreement | 0.54 | 26 | 6 | 15 | 11 | 1 | 42 | a proposal and votes |
| 8, kill-all | Verifying | 0.04 | 52 | 10 | 12 | 18 | 0 | 6 | agreed dealings that it lacks |
| 8, kill-all | Reporting | 0.61 | 20 | 5 | 15 | 13 | 1 | 46 | a quorum's reports |
| 8, kill-all | Second agreement | 0.34 | 32 | 7 | 18 | 11 | 1 | 30 | a proposal and votes |
| 8, kill-all | Confirming (key) | 0.18 | 37 | 8 | 22 | 9 | 1 | 24 | a quorum's confirmations |
| 8, kill-all | **All** | 12.27 | 23 | 5 | 18 | 13 | 1 | 41 |  |
| 9, kill-all | Dealing | 17.79 | 16 | 4 | 13 | 17 | 1 | 49 | dealings |
| 9, kill-all | First agreement | 4.65 | 8 | 3 | 10 | 11 | 1 | 67 | a proposal and votes |
| 9, kill-all | Verifying | 0.00 | 40 | 9 | 6 | 42 | 0 | 3 | agreed dealings that it lacks |
| 9, kill-all | Reporting | 0.63 | 20 | 6 | 13 | 18 | 1 | 42 | a quorum's reports |
| 9, kill-all | Second agreement | 0.37 | 34 | 9 | 17 | 14 | 1 | 26 | a proposal and votes |
| 9, kill-all | Confirming (key) | 0.20 | 35 | 9 | 20 | 13 | 1 | 22 | a quorum's confirmations |
| 9, kill-all | **All** | 23.65 | 15 | 4 | 12 | 16 | 1 | 52 |  |
| 10, kill-all | Dealing | 20.63 | 14 | 3 | 12 | 18 | 1 | 51 | dealings |
| 10, kill-all | First agreement | 1.72 | 12 | 3 | 10 | 17 | 1 | 57 | a proposal and votes |
| 10, kill-all | Verifying | 0.01 | 42 | 7 | 7 | 35 | 1 | 7 | agreed dealings that it lacks |
| 10, kill-all | Reporting | 0.66 | 20 | 5 | 13 | 21 | 1 | 41 | a quorum's reports |
| 10, kill-all | Second agreement | 0.38 | 32 | 8 | 16 | 17 | 1 | 27 | a proposal and votes |
| 10, kill-all | Confirming (key) | 0.21 | 33 | 7 | 18 | 17 | 1 | 24 | a quorum's confirmations |
| 10, kill-all | **All** | 23.60 | 15 | 3 | 12 | 18 | 1 | 51 |  |

## Why the last were last

Mean seconds until a member's key, as the first half / the last tenth.

| Epoch | Cause | Computing | Kernel | Others on the core | Steal | Disk wait | Idle | Received, MiB | The last tenth |
|---|---|---|---|---|---|---|---|---|---|
| 1, first | a slower machine (steal time): 2.59 s more than the first half | 1.20 / 1.70 | 0.44 / 0.62 | 0.62 / 0.34 | 0.26 / 2.85 | 0.02 / 0.08 | 1.76 / 0.56 | 17.2 / 16.0 | Of 52, 0 restarted, 26 have a limited link, 8 run on host-35 |
| 2, none | a slower machine (steal time): 1.43 s more than the first half | 1.23 / 1.78 | 0.35 / 0.48 | 0.65 / 0.62 | 0.24 / 1.68 | 0.02 / 0.05 | 1.55 / 0.60 | 17.2 / 15.8 | Of 52, 0 restarted, 22 have a limited link, 8 run on host-14 |
| 3, none | a slower machine (steal time): 2.70 s more than the first half | 1.26 / 2.03 | 0.32 / 0.53 | 0.66 / 0.45 | 0.23 / 2.94 | 0.02 / 0.09 | 1.71 / 0.53 | 17.2 / 16.4 | Of 52, 0 restarted, 32 have a limited link, 8 run on host-14 |
| 4, none | a slower machine (steal time): 2.79 s more than the first half | 1.30 / 1.98 | 0.31 / 0.51 | 0.66 / 0.54 | 0.34 / 3.14 | 0.02 / 0.14 | 1.65 / 0.63 | 17.1 / 16.5 | Of 52, 0 restarted, 27 have a limited link, 8 run on host-31 |
| 5, stop | a slower machine (steal time): 5.90 s more than the first half | 1.71 / 2.38 | 0.44 / 0.67 | 1.50 / 1.09 | 1.16 / 7.07 | 0.09 / 0.28 | 12.68 / 6.92 | 18.2 / 18.1 | Of 35, 0 restarted, 8 have a limited link, 5 run on host-31 |
| 6, stop | a slower machine (steal time): 3.65 s more than the first half | 1.64 / 1.92 | 0.44 / 0.61 | 0.98 / 0.62 | 1.56 / 5.22 | 0.10 / 0.24 | 8.18 / 4.46 | 17.3 / 16.7 | Of 35, 0 restarted, 10 have a limited link, 5 run on host-16 |
| 7, stop | a slower machine (steal time): 14.37 s more than the first half | 2.49 / 4.51 | 0.64 / 1.26 | 2.64 / 1.93 | 1.39 / 15.77 | 0.11 / 0.49 | 18.20 / 8.50 | 20.0 / 19.4 | Of 35, 4 restarted, 5 have a limited link, 7 run on host-35 |
| 8, kill-all | a slower machine (steal time): 10.59 s more than the first half | 2.66 / 4.95 | 0.59 / 1.12 | 2.22 / 1.95 | 0.68 / 11.27 | 0.06 / 0.18 | 5.94 / 2.81 | 13.0 / 17.7 | Of 52, 52 restarted, 11 have a limited link, 8 run on host-0 |
| 9, kill-all | a slower machine (steal time): 9.21 s more than the first half | 3.31 / 5.09 | 0.77 / 1.33 | 3.02 / 2.04 | 1.78 / 10.99 | 0.12 / 0.40 | 14.47 / 5.18 | 14.0 / 20.4 | Of 52, 52 restarted, 7 have a limited link, 8 run on host-14 |
| 10, kill-all | a slower machine (steal time): 9.93 s more than the first half | 3.29 / 4.72 | 0.70 / 1.15 | 3.00 / 2.26 | 1.98 / 11.91 | 0.13 / 0.39 | 14.41 / 5.17 | 13.9 / 18.5 | Of 52, 52 restarted, 20 have a limited link, 8 run on host-14 |

## Cost per member

Median / maximum, from the announcement to the key. CPU time includes the burn. The other columns run a second longer, and count from a member's last restart.

| Epoch | CPU, s | Sent, MiB | Received, MiB | Commits | Peak RSS, MiB | Mesh dials | Connection timeouts | Waits for a budget |
|---|---|---|---|---|---|---|---|---|
| 1, first | 2.78 / 6.03 | 15.8 / 51.0 | 17.8 / 18.8 | 38 / 56 | 99 / 114 | 258 / 296 | 0 / 0 | 0 / 0 |
| 2, none | 2.59 / 6.57 | 16.2 / 57.1 | 17.8 / 18.6 | 78 / 106 | 106 / 124 | 94 / 299 | 0 / 0 | 0 / 0 |
| 3, none | 2.62 / 6.77 | 16.5 / 54.3 | 17.8 / 19.4 | 79 / 114 | 112 / 126 | 96 / 287 | 0 / 0 | 0 / 0 |
| 4, none | 2.63 / 5.75 | 15.2 / 50.5 | 17.8 / 19.3 | 81 / 124 | 113 / 137 | 96 / 295 | 0 / 0 | 0 / 0 |
| 5, stop | 3.20 / 7.24 | 18.3 / 57.4 | 18.4 / 21.3 | 136 / 153 | 113 / 131 | 178 / 289 | 0 / 0 | 0 / 0 |
| 6, stop | 3.08 / 6.33 | 16.4 / 55.8 | 17.8 / 19.0 | 120 / 152 | 115 / 132 | 106 / 305 | 0 / 0 | 0 / 0 |
| 7, stop | 4.42 / 16.52 | 20.0 / 66.7 | 20.2 / 22.6 | 176 / 192 | 114 / 129 | 109 / 290 | 0 / 0 | 0 / 0 |
| 8, kill-all | 4.78 / 20.30 | 11.8 / 50.0 | 13.8 / 21.7 | 62 / 87 | 119 / 150 | 368 / 631 | 0 / 0 | 0 / 0 |
| 9, kill-all | 5.45 / 11.74 | 13.3 / 52.0 | 16.4 / 51.9 | 109 / 197 | 141 / 166 | 352 / 554 | 0 / 0 | 0 / 0 |
| 10, kill-all | 5.28 / 11.80 | 12.5 / 57.9 | 16.2 / 21.9 | 112 / 140 | 109 / 134 | 350 / 598 | 0 / 0 | 0 / 0 |

| Epoch | Dealings that the mean restarted member lacked, MiB | Received since its restart, MiB | Received / lacked |
|---|---|---|---|
| 8, kill-all | 13.06 | 14.17 | 1.08 |
| 9, kill-all | 13.36 | 15.66 | 1.17 |
| 10, kill-all | 13.44 | 15.20 | 1.13 |

| Epoch | Kind, for the mean member | Frames, sent / received | KiB, sent / received | Budget charged, ms |
|---|---|---|---|---|
| 1, first | `ceremony_dealing` | 303 / 303 | 15575.2 / 15522.1 | 2.3 |
| 1, first | `ceremony_batch` | 2892 / 2859 | 449.2 / 444.5 | 0.0 |
| 1, first | `ceremony_dealing_status` | 2705 / 2697 | 211.8 / 210.9 | 0.0 |
| 1, first | `gossip` | 256 / 259 | 82.3 / 73.1 | 21.0 |
| 1, first | `ceremony_inventory` | 299 / 298 | 61.9 / 61.0 | 0.0 |
| 1, first | `ceremony_fetch_reply` | 58 / 58 | 44.7 / 44.7 | 0.0 |
| 1, first | `ceremony_inventory_request` | 300 / 299 | 12.5 / 12.4 | 0.0 |
| 1, first | `member` | 789 / 788 | 11.5 / 11.5 | 0.0 |
| 1, first | `ceremony_fetch_request` | 32 / 32 | 2.5 / 2.5 | 0.0 |
| 1, first | `ceremony_liveness_check` | 42 / 42 | 1.6 / 1.6 | 0.0 |
| 1, first | `ceremony_relay_request` | 13 / 13 | 0.8 / 0.8 | 0.0 |
| 1, first | `gossip_topic` | 36 / 36 | 0.7 / 0.7 | 1.5 |
| 1, first | `deferred` | 0 / 0 | 0.0 / 0.0 | 108.9 |
| 1, first | `link` | 0 / 0 | 0.0 / 0.0 | 3359.4 |
| 2, none | `ceremony_dealing` | 313 / 311 | 15515.6 / 15365.9 | 2.1 |
| 2, none | `ceremony_batch` | 2899 / 2871 | 451.8 / 447.7 | 0.0 |
| 2, none | `ceremony_dealing_status` | 2726 / 2716 | 213.9 / 212.8 | 0.0 |
| 2, none | `ceremony_inventory` | 341 / 339 | 106.3 / 103.9 | 0.0 |
| 2, none | `gossip` | 263 / 266 | 90.8 / 81.5 | 39.7 |
| 2, none | `beacon_partial_signature` | 340 / 322 | 67.1 / 63.5 | 0.0 |
| 2, none | `ceremony_fetch_reply` | 61 / 61 | 36.2 / 36.2 | 0.0 |
| 2, none | `member` | 813 / 813 | 29.9 / 29.8 | 0.0 |
| 2, none | `beacon_group_signature` | 176 / 190 | 17.8 / 19.3 | 32.3 |
| 2, none | `gossip_topic` | 190 / 209 | 16.5 / 18.5 | 29.8 |
| 2, none | `ceremony_inventory_request` | 341 / 342 | 14.2 / 14.2 | 0.0 |
| 2, none | `ceremony_fetch_request` | 30 / 30 | 2.3 / 2.3 | 0.0 |
| 2, none | `ceremony_liveness_check` | 33 / 33 | 1.3 / 1.3 | 0.0 |
| 2, none | `ceremony_relay_request` | 9 / 9 | 0.5 / 0.5 | 0.0 |
| 2, none | `beacon_highest_round` | 3 / 3 | 0.0 / 0.0 | 0.1 |
| 2, none | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 2, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 107.4 |
| 2, none | `link` | 0 / 0 | 0.0 / 0.0 | 2288.5 |
| 3, none | `ceremony_dealing` | 315 / 317 | 15354.7 / 15409.0 | 2.0 |
| 3, none | `ceremony_batch` | 2887 / 2828 | 449.0 / 440.5 | 0.0 |
| 3, none | `ceremony_dealing_status` | 2746 / 2737 | 216.1 / 215.0 | 0.0 |
| 3, none | `ceremony_inventory` | 324 / 354 | 86.2 / 116.2 | 0.0 |
| 3, none | `gossip` | 269 / 275 | 94.0 / 86.1 | 42.1 |
| 3, none | `beacon_partial_signature` | 325 / 312 | 64.2 / 61.6 | 0.0 |
| 3, none | `ceremony_fetch_reply` | 72 / 72 | 41.4 / 41.5 | 0.0 |
| 3, none | `member` | 785 / 784 | 29.1 / 29.0 | 0.0 |
| 3, none | `beacon_group_signature` | 212 / 217 | 21.6 / 22.1 | 37.3 |
| 3, none | `gossip_topic` | 198 / 216 | 17.0 / 19.1 | 30.9 |
| 3, none | `ceremony_inventory_request` | 356 / 325 | 14.8 / 13.5 | 0.0 |
| 3, none | `ceremony_fetch_request` | 33 / 33 | 2.6 / 2.6 | 0.0 |
| 3, none | `ceremony_liveness_check` | 59 / 59 | 2.3 / 2.3 | 0.0 |
| 3, none | `ceremony_relay_request` | 25 / 25 | 1.6 / 1.6 | 0.0 |
| 3, none | `beacon_highest_round` | 19 / 18 | 0.1 / 0.1 | 0.9 |
| 3, none | `beacon_request` | 3 / 2 | 0.0 / 0.0 | 0.1 |
| 3, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 110.2 |
| 3, none | `link` | 0 / 0 | 0.0 / 0.0 | 2303.3 |
| 4, none | `ceremony_dealing` | 307 / 309 | 15370.4 / 15504.2 | 2.4 |
| 4, none | `ceremony_batch` | 2881 / 2824 | 448.3 / 439.9 | 0.0 |
| 4, none | `ceremony_dealing_status` | 2718 / 2715 | 213.8 / 213.4 | 0.0 |
| 4, none | `ceremony_inventory` | 315 / 343 | 78.5 / 107.8 | 0.0 |
| 4, none | `gossip` | 264 / 270 | 96.0 / 87.6 | 50.2 |
| 4, none | `beacon_partial_signature` | 334 / 333 | 65.9 / 65.7 | 0.0 |
| 4, none | `ceremony_fetch_reply` | 61 / 63 | 48.8 / 54.7 | 0.0 |
| 4, none | `member` | 792 / 792 | 29.2 / 29.2 | 0.0 |
| 4, none | `beacon_group_signature` | 220 / 220 | 22.4 / 22.4 | 37.9 |
| 4, none | `gossip_topic` | 197 / 214 | 17.0 / 18.9 | 30.6 |
| 4, none | `ceremony_inventory_request` | 346 / 316 | 14.4 / 13.1 | 0.0 |
| 4, none | `ceremony_fetch_request` | 33 / 32 | 2.6 / 2.5 | 0.0 |
| 4, none | `ceremony_liveness_check` | 35 / 35 | 1.3 / 1.3 | 0.0 |
| 4, none | `ceremony_relay_request` | 11 / 11 | 0.6 / 0.6 | 0.0 |
| 4, none | `beacon_highest_round` | 17 / 17 | 0.1 / 0.1 | 0.8 |
| 4, none | `beacon_request` | 3 / 2 | 0.0 / 0.0 | 0.1 |
| 4, none | `deferred` | 0 / 0 | 0.0 / 0.0 | 111.9 |
| 4, none | `link` | 0 / 0 | 0.0 / 0.0 | 2296.2 |
| 5, stop | `ceremony_dealing` | 326 / 319 | 17747.7 / 16698.0 | 2.7 |
| 5, stop | `ceremony_batch` | 2979 / 2514 | 473.2 / 393.8 | 0.0 |
| 5, stop | `ceremony_dealing_status` | 3050 / 2773 | 249.9 / 220.5 | 0.0 |
| 5, stop | `ceremony_inventory` | 320 / 488 | 111.2 / 226.3 | 0.0 |
| 5, stop | `gossip` | 514 / 463 | 162.3 / 127.5 | 75.7 |
| 5, stop | `beacon_partial_signature` | 453 / 439 | 89.4 / 86.6 | 2.2 |
| 5, stop | `member` | 2241 / 2237 | 79.3 / 78.8 | 0.0 |
| 5, stop | `ceremony_fetch_reply` | 138 / 110 | 82.7 / 26.0 | 0.0 |
| 5, stop | `gossip_topic` | 388 / 470 | 32.2 / 41.3 | 66.2 |
| 5, stop | `beacon_group_signature` | 300 / 297 | 30.5 / 30.2 | 50.9 |
| 5, stop | `ceremony_inventory_request` | 494 / 320 | 20.6 / 13.3 | 0.0 |
| 5, stop | `ceremony_fetch_request` | 67 / 99 | 6.6 / 9.0 | 0.0 |
| 5, stop | `ceremony_liveness_check` | 67 / 67 | 2.6 / 2.6 | 0.0 |
| 5, stop | `ceremony_relay_request` | 13 / 13 | 0.7 / 0.7 | 0.0 |
| 5, stop | `beacon_highest_round` | 40 / 42 | 0.3 / 0.3 | 2.1 |
| 5, stop | `beacon_request` | 1 / 0 | 0.0 / 0.0 | 0.0 |
| 5, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 119.5 |
| 5, stop | `link` | 0 / 0 | 0.0 / 0.0 | 2816.4 |
| 6, stop | `ceremony_dealing` | 298 / 292 | 16409.0 / 16113.9 | 2.9 |
| 6, stop | `ceremony_batch` | 2692 / 1798 | 462.6 / 308.8 | 0.0 |
| 6, stop | `ceremony_dealing_status` | 2992 / 2688 | 243.8 / 210.8 | 0.0 |
| 6, stop | `ceremony_inventory` | 301 / 373 | 98.9 / 132.7 | 0.0 |
| 6, stop | `gossip` | 404 / 345 | 127.7 / 101.3 | 54.7 |
| 6, stop | `beacon_partial_signature` | 352 / 300 | 69.5 / 59.2 | 0.0 |
| 6, stop | `ceremony_fetch_reply` | 109 / 107 | 33.5 / 33.4 | 0.0 |
| 6, stop | `member` | 840 / 817 | 30.9 / 30.2 | 0.0 |
| 6, stop | `gossip_topic` | 296 / 357 | 26.5 / 33.5 | 52.8 |
| 6, stop | `beacon_group_signature` | 248 / 207 | 25.2 / 21.0 | 34.5 |
| 6, stop | `ceremony_inventory_request` | 442 / 301 | 18.5 / 12.5 | 0.0 |
| 6, stop | `ceremony_fetch_request` | 75 / 75 | 7.4 / 7.4 | 0.0 |
| 6, stop | `ceremony_liveness_check` | 54 / 48 | 2.0 / 1.8 | 0.0 |
| 6, stop | `ceremony_relay_request` | 17 / 17 | 0.9 / 0.9 | 0.0 |
| 6, stop | `beacon_highest_round` | 47 / 45 | 0.4 / 0.3 | 2.2 |
| 6, stop | `beacon_request` | 0 / 0 | 0.0 / 0.0 | 0.0 |
| 6, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 94.3 |
| 6, stop | `link` | 0 / 0 | 0.0 / 0.0 | 2593.5 |
| 7, stop | `ceremony_dealing` | 343 / 335 | 17798.7 / 16851.5 | 2.6 |
| 7, stop | `ceremony_batch` | 5163 / 4837 | 1316.4 / 1243.2 | 0.1 |
| 7, stop | `ceremony_dealing_status` | 4126 / 3722 | 335.0 / 294.3 | 0.0 |
| 7, stop | `ceremony_inventory` | 414 / 574 | 151.4 / 228.3 | 0.0 |
| 7, stop | `gossip` | 669 / 585 | 184.0 / 156.5 | 92.7 |
| 7, stop | `ceremony_held_prevotes` | 1043 / 1032 | 144.7 / 143.1 | 0.0 |
| 7, stop | `ceremony_fetch_reply` | 95 / 105 | 132.3 / 153.6 | 0.0 |
| 7, stop | `beacon_partial_signature` | 742 / 679 | 146.3 / 133.9 | 5.3 |
| 7, stop | `member` | 3207 / 3035 | 140.8 / 132.6 | 0.0 |
| 7, stop | `ceremony_liveness_check` | 1658 / 1606 | 63.1 / 61.1 | 0.0 |
| 7, stop | `gossip_topic` | 507 / 526 | 43.6 / 46.9 | 73.0 |
| 7, stop | `beacon_group_signature` | 459 / 394 | 46.6 / 40.0 | 65.9 |
| 7, stop | `ceremony_inventory_request` | 610 / 416 | 25.4 / 17.3 | 0.0 |
| 7, stop | `ceremony_fetch_request` | 64 / 60 | 6.3 / 6.2 | 0.0 |
| 7, stop | `ceremony_relay_request` | 29 / 27 | 2.1 / 2.0 | 0.0 |
| 7, stop | `beacon_highest_round` | 76 / 55 | 0.6 / 0.4 | 2.8 |
| 7, stop | `beacon_request` | 1 / 1 | 0.0 / 0.0 | 0.1 |
| 7, stop | `deferred` | 0 / 0 | 0.0 / 0.0 | 449.5 |
| 7, stop | `link` | 0 / 0 | 0.0 / 0.0 | 3287.0 |
| 8, kill-all | `ceremony_dealing` | 214 / 217 | 11876.7 / 12138.1 | 1.8 |
| 8, kill-all | `ceremony_batch` | 2899 / 2865 | 476.0 / 462.9 | 1.2 |
| 8, kill-all | `gossip` | 486 / 482 | 417.7 / 407.2 | 81.1 |
| 8, kill-all | `ceremony_dealing_status` | 2119 / 2098 | 232.4 / 230.0 | 0.1 |
| 8, kill-all | `ceremony_fetch_reply` | 55 / 54 | 196.0 / 197.7 | 0.0 |
| 8, kill-all | `ceremony_inventory` | 311 / 311 | 132.4 / 133.5 | 0.0 |
| 8, kill-all | `beacon_partial_signature` | 262 / 275 | 51.8 / 54.2 | 0.9 |
| 8, kill-all | `beacon_group_signature` | 249 / 256 | 25.3 / 26.0 | 44.2 |
| 8, kill-all | `member` | 669 / 664 | 25.7 / 25.5 | 0.1 |
| 8, kill-all | `gossip_topic` | 483 / 486 | 22.4 / 24.2 | 46.2 |
| 8, kill-all | `ceremony_inventory_request` | 313 / 311 | 13.0 / 12.9 | 0.0 |
| 8, kill-all | `ceremony_liveness_check` | 105 / 103 | 4.0 / 3.9 | 0.0 |
| 8, kill-all | `ceremony_relay_request` | 32 / 32 | 2.8 / 2.8 | 0.0 |
| 8, kill-all | `ceremony_fetch_request` | 35 / 35 | 2.7 / 2.7 | 0.0 |
| 8, kill-all | `beacon_request` | 146 / 135 | 1.5 / 1.4 | 7.0 |
| 8, kill-all | `beacon_highest_round` | 177 / 184 | 1.4 / 1.4 | 9.4 |
| 8, kill-all | `beacon_relayed_partial` | 2 / 3 | 0.5 / 0.6 | 0.0 |
| 8, kill-all | `deferred` | 0 / 0 | 0.0 / 0.0 | 106.1 |
| 8, kill-all | `link` | 0 / 0 | 0.0 / 0.0 | 4103.8 |
| 9, kill-all | `ceremony_dealing` | 239 / 243 | 13420.3 / 13575.9 | 2.0 |
| 9, kill-all | `ceremony_batch` | 3061 / 3014 | 498.8 / 492.1 | 0.1 |
| 9, kill-all | `ceremony_dealing_status` | 2840 / 2820 | 311.7 / 309.5 | 0.0 |
| 9, kill-all | `gossip` | 585 / 583 | 303.0 / 294.6 | 110.1 |
| 9, kill-all | `ceremony_inventory` | 418 / 414 | 180.4 / 176.2 | 0.0 |
| 9, kill-all | `ceremony_fetch_reply` | 59 / 61 | 118.4 / 121.6 | 0.0 |
| 9, kill-all | `beacon_partial_signature` | 495 / 521 | 97.6 / 102.8 | 0.8 |
| 9, kill-all | `beacon_group_signature` | 405 / 364 | 41.1 / 36.9 | 56.3 |
| 9, kill-all | `gossip_topic` | 639 / 651 | 34.7 / 37.2 | 66.1 |
| 9, kill-all | `member` | 708 / 701 | 26.7 / 26.3 | 0.2 |
| 9, kill-all | `ceremony_inventory_request` | 416 / 418 | 17.3 / 17.4 | 0.0 |
| 9, kill-all | `ceremony_liveness_check` | 137 / 136 | 5.2 / 5.2 | 0.0 |
| 9, kill-all | `ceremony_relay_request` | 53 / 53 | 4.3 / 4.3 | 0.0 |
| 9, kill-all | `ceremony_fetch_request` | 36 / 34 | 2.9 / 2.8 | 0.0 |
| 9, kill-all | `beacon_highest_round` | 228 / 254 | 1.8 / 2.0 | 12.8 |
| 9, kill-all | `beacon_request` | 137 / 165 | 1.4 / 1.7 | 8.4 |
| 9, kill-all | `beacon_relayed_partial` | 2 / 2 | 0.4 / 0.4 | 0.0 |
| 9, kill-all | `deferred` | 0 / 0 | 0.0 / 0.0 | 118.6 |
| 9, kill-all | `link` | 0 / 0 | 0.0 / 0.0 | 4297.6 |
| 10, kill-all | `ceremony_dealing` | 226 / 228 | 13018.9 / 13190.8 | 2.1 |
| 10, kill-all | `ceremony_batch` | 3018 / 2963 | 469.4 / 461.4 | 0.0 |
| 10, kill-all | `ceremony_dealing_status` | 2739 / 2731 | 300.1 / 299.1 | 0.0 |
| 10, kill-all | `gossip` | 528 / 529 | 278.0 / 268.7 | 106.4 |
| 10, kill-all | `ceremony_inventory` | 407 / 407 | 169.5 / 169.2 | 0.0 |
| 10, kill-all | `ceremony_fetch_reply` | 46 / 47 | 115.8 / 120.5 | 0.0 |
| 10, kill-all | `beacon_partial_signature` | 530 / 546 | 104.6 / 107.7 | 1.1 |
| 10, kill-all | `beacon_group_signature` | 346 / 352 | 35.1 / 35.7 | 58.2 |
| 10, kill-all | `gossip_topic` | 619 / 635 | 32.3 / 35.4 | 64.5 |
| 10, kill-all | `member` | 716 / 703 | 27.0 / 26.6 | 0.1 |
| 10, kill-all | `ceremony_inventory_request` | 408 / 407 | 17.0 / 16.9 | 0.0 |
| 10, kill-all | `ceremony_liveness_check` | 101 / 100 | 3.8 / 3.8 | 0.0 |
| 10, kill-all | `ceremony_relay_request` | 47 / 47 | 3.7 / 3.7 | 0.0 |
| 10, kill-all | `ceremony_fetch_request` | 31 / 30 | 2.5 / 2.4 | 0.0 |
| 10, kill-all | `beacon_highest_round` | 258 / 283 | 2.0 / 2.2 | 14.2 |
| 10, kill-all | `beacon_request` | 121 / 108 | 1.3 / 1.1 | 5.6 |
| 10, kill-all | `beacon_relayed_partial` | 4 / 5 | 0.8 / 1.1 | 0.0 |
| 10, kill-all | `deferred` | 0 / 0 | 0.0 / 0.0 | 112.2 |
| 10, kill-all | `link` | 0 / 0 | 0.0 / 0.0 | 4261.1 |

## Rounds

Milliseconds from a release to a node's event, as p50 / p99, without nodes that were down. Members are those that sign.

| Epoch | Window | Rounds | Members | Non-members | All |
|---|---|---|---|---|---|
| 1, first | After the adoption | 10 | 70 / 136 | 72 / 138 | 71 / 137 |
| 1, first | Idle | 10 | 68 / 136 | 71 / 143 | 69 / 138 |
| 2, none | Lead time | 25 | 74 / 308 | 77 / 459 | 75 / 345 |
| 2, none | Ceremony | 22 | 96 / 322 | 100 / 379 | 97 / 342 |
| 2, none | After the adoption | 10 | 77 / 302 | 80 / 267 | 78 / 298 |
| 2, none | Idle | 10 | 74 / 181 | 77 / 193 | 75 / 188 |
| 3, none | Lead time | 25 | 79 / 911 | 82 / 1259 | 80 / 990 |
| 3, none | Ceremony | 24 | 94 / 546 | 98 / 537 | 95 / 544 |
| 3, none | After the adoption | 10 | 68 / 204 | 71 / 242 | 69 / 212 |
| 3, none | Idle | 10 | 68 / 147 | 70 / 158 | 69 / 150 |
| 4, none | Lead time | 25 | 75 / 423 | 78 / 519 | 76 / 442 |
| 4, none | Ceremony | 34 | 91 / 589 | 95 / 797 | 92 / 638 |
| 4, none | After the adoption | 10 | 74 / 249 | 78 / 289 | 75 / 265 |
| 4, none | Idle | 10 | 71 / 158 | 75 / 195 | 72 / 166 |
| 5, stop | Lead time | 25 | 80 / 375 | 85 / 456 | 81 / 398 |
| 5, stop | Ceremony | 40 | 97 / 305 | 102 / 324 | 98 / 313 |
| 5, stop | The 15 s after the stop | 37 | 93 / 244 | 98 / 267 | 95 / 253 |
| 5, stop | After the adoption | 10 | 134 / 2970 | 155 / 3993 | 138 / 3331 |
| 5, stop | Idle | 10 | 75 / 199 | 78 / 209 | 76 / 206 |
| 6, stop | Lead time | 25 | 88 / 509 | 93 / 577 | 89 / 524 |
| 6, stop | Ceremony | 33 | 108 / 356 | 112 / 367 | 109 / 362 |
| 6, stop | The 15 s after the stop | 37 | 101 / 305 | 106 / 337 | 102 / 315 |
| 6, stop | After the adoption | 10 | 102 / 3619 | 107 / 1991 | 103 / 2833 |
| 6, stop | Idle | 10 | 74 / 966 | 78 / 577 | 75 / 837 |
| 7, stop | Lead time | 25 | 79 / 952 | 84 / 1542 | 80 / 1124 |
| 7, stop | Ceremony | 40 | 101 / 337 | 106 / 480 | 103 / 389 |
| 7, stop | The 15 s after the stop | 37 | 97 / 274 | 102 / 397 | 99 / 307 |
| 7, stop | After the adoption | 10 | 7933 / 49776 | 8244 / 45304 | 8063 / 49031 |
| 7, stop | Idle | 10 | 4131 / 71852 | 4295 / 68162 | 4188 / 71852 |
| 8, kill-all | Lead time | 25 | 93 / 65905 | 97 / 62685 | 94 / 65233 |
| 8, kill-all | Ceremony | 63 | 87 / 8976 | 90 / 8372 | 88 / 8877 |
| 8, kill-all | After the adoption | 10 | 76 / 1468 | 80 / 1088 | 77 / 1280 |
| 8, kill-all | Idle | 10 | 77 / 2273 | 81 / 1976 | 78 / 2184 |
| 9, kill-all | Lead time | 25 | 92 / 6541 | 97 / 7012 | 93 / 6576 |
| 9, kill-all | Ceremony | 63 | 92 / 1992 | 96 / 1939 | 93 / 1973 |
| 9, kill-all | After the adoption | 10 | 71 / 1206 | 74 / 956 | 72 / 1163 |
| 9, kill-all | Idle | 10 | 69 / 463 | 72 / 472 | 70 / 472 |
| 10, kill-all | Lead time | 25 | 80 / 709 | 83 / 760 | 81 / 732 |
| 10, kill-all | Ceremony | 63 | 94 / 2612 | 98 / 2558 | 95 / 2604 |
| 10, kill-all | After the adoption | 10 | 77 / 792 | 81 / 972 | 78 / 817 |
| 10, kill-all | Idle | 10 | 72 / 145 | 75 / 159 | 72 / 148 |
