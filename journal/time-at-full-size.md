# Where the time goes at full size: commit 32be1b4

This is the first table, at 150, 1,000 and 512 members. A throwaway driver made it; [measured runs](measured-runs.md) replaced that.
Its limit at 1,000 comes from a profile of the release. The report's limit counts only unavoidable operations, and is lower.

## Questions, written before the runs

1. **Today's target.** 2,000 validators, committee 150 with one core each, three regions, a running chain-paced beacon, address churn, a
   third replaced, the full 2.5 s burn, 49 members failing. Where does the time go, what is a round's latency, and which round rate is sustained?
   One 32-core machine cannot answer it: the burn alone needs 150 cores for 375 s. Smallest cluster: 200 member cores, 144 for 1,800 others, 4 for the chain.
2. **The limit.** Committee 1,000, one core each, burn 0, as a handover with a running beacon: without faults, with 333 stopped, with a power loss,
   and with capped links. What breaks, or is far from its limit? One machine cannot: a ceremony takes about 9,000 CPU-seconds and 160 GiB.
   Smallest cluster: 1,000 cores (each leaving member shares a core with a joining one) and 4 for the chain.

## Findings

1. **A power loss of all 1,000 members during the dealing collapses the ceremony** (2 of 2 runs). See [The collapse](#the-collapse).
2. Committee 150 with the full burn takes 435 s against a limit of 375 s. Neither the burn nor 49 stopped members disturb the beacon much.
3. Committee 1,000 without faults has a certificate after 11 to 19 s, and the last key after 24 to 42 s. The cryptography needs 4.6 s.
4. The first round of the first agreement failed in 2 of 5 runs of 1,000 without a fault, and in the runs with 333 stopped and with a region down.
   Without a fault that cost about 6 s. With 333 stopped, the agreement ended 8.5 s after the slowest member had all dealings. The cause is not traced.
5. During a ceremony of 1,000 the beacon's p99 rises from 0.3 s to 3.3 to 4.5 s. The first holder has a round after 0.16 to 0.18 s (median), so the
   delay is in delivery and storage on busy nodes. A member is inside a commit for 78 to 85% of the dealing phase, with 1.5% disk wait: the commit waits for the CPU.
6. A handover of 1,000 peaks at 277 to 292 MiB (median member), against 186 to 193 MiB in a first epoch and a target of 200 MiB.

## Method

| | Committee 150 | Committee 1,000 |
|---|---|---|
| Validators | 2,000 | 1,334 |
| Machines, AMD EPYC with 8 cores | 25 with one pinned member per core; 18 with 100 non-members each | 125 with one pinned member per core; a leaving member shares its core with a joining one |
| Links | Round trips of 90, 160 and 240 ms, 1% loss, MTU 1,500 | The same round trips, no loss, MTU 60,000 |
| Cost | 118 core-hours | 449 core-hours |

- Protocol version 2, one chain-paced round per second, 10 address changes per second, a lead time of 10 s, and a third of the committee replaced. Burn 0 unless stated.
- On each machine one process stands in for the chain nodes. It announces, releases, follows the events, reads `/proc` twice a second and `/metrics` once.
  The chain adopts an epoch 2 to 3 s after one non-member, on its own machine, has stored the certificate.
- Stopped members get SIGSTOP, and all belong to both committees: 180 s after the start at 150, and 2 s after it at 1,000.
- **Capped:** 800 Mbit/s per machine (100 per member, shared), 1% loss of what each sends, and 2,400 IOPS per machine in one region.
- **Power loss:** 5 to 6 s after the start, with a restart 3 to 5 s later. The region has 328 members, which is below `f`.
- **The machines are noisy.** Traffic passes through tunnels on the members' cores. Steal time was 5 to 8% on the median machine at 1,000, and 35 to 55% on the worst.
  Clocks differed by up to 56 ms. Phases under 2 s are shorter than four samples, so their shares are rough.

## Time against the limit

Seconds from `ceremony_start`; add 10 s for the time from the announcement.

| Run | Runs | Last key | Limit | How the limit is counted |
|---|---|---|---|---|
| 150, burn 0 | 3 | 2.4 to 2.6 | 0.5 | The published CPU bound; seven message delays need about the same |
| 150, full burn, 49 stopped | 1 | 435 | 375 | 150 burns of 2.5 s on one core |
| 1,000, no fault | 3 | 23.8, 41.5, 25.0 | 4.6 | Profile of 14 members after the start: BLS 3.8 s, Ed25519 0.8 s |
| 1,000, 333 stopped | 1 | 40.9 | 4.6 | The same |
| 1,000, capped | 1 | 34.8 | 5.2 | 62 MiB at 100 Mbit/s |
| 1,000, a region loses power | 1 | over 69 (989 had it) | 14 | The restart, plus 4.6 s |
| 1,000, all lose power | 2 | No certificate after 343 s, and after 120 s | 15 | The same |
| The same, patched | 1 | over 65 (983 had it) | 15 | The same |

## Phases

When half, 90% and the last of the running members had finished, in seconds. The mesh counts from the announcement, the first round from its release, and the rest from
`ceremony_start`. The last two rows omit the 11 and 17 members that had no share when the record ended.

| Run | Mesh | Dealing | First agreement | Verifying | Reporting | Second agreement | Confirming (key) | First round |
|---|---|---|---|---|---|---|---|---|
| 150 first epoch | 1.5 / 1.7 / 1.9 | 1.1 / 1.4 / 1.6 | 1.4 / 1.5 / 1.6 | 1.4 / 1.5 / 1.6 | 2.0 / 2.2 / 2.4 | 2.3 / 2.4 / 2.5 | 2.4 / 2.5 / 2.5 | 0.09 / 0.10 / 0.14 |
| 150 no fault, 1 | 1.4 / 1.7 / 1.8 | 1.2 / 1.5 / 1.7 | 1.5 / 1.6 / 1.7 | 1.5 / 1.6 / 1.7 | 2.0 / 2.3 / 2.4 | 2.3 / 2.4 / 2.5 | 2.4 / 2.5 / 2.5 | 0.07 / 0.12 / 0.24 |
| 150 no fault, 2 | 1.3 / 1.7 / 1.8 | 1.0 / 1.2 / 1.6 | 1.3 / 1.3 / 1.6 | 1.3 / 1.3 / 1.6 | 1.8 / 2.2 / 2.3 | 2.2 / 2.3 / 2.3 | 2.3 / 2.4 / 2.4 | 0.10 / 0.12 / 0.17 |
| 150 no fault, 3 | 1.3 / 1.6 / 1.7 | 1.0 / 1.2 / 1.5 | 1.2 / 1.3 / 1.6 | 1.2 / 1.3 / 1.6 | 1.7 / 2.1 / 2.3 | 2.1 / 2.2 / 2.4 | 2.3 / 2.3 / 2.4 | 0.06 / 0.11 / 0.32 |
| 150 full burn, 49 stopped | 1.3 / 1.6 / 1.9 | 1.1 / 1.3 / 1.7 | 1.3 / 1.4 / 1.7 | 386.3 / 394.7 / 432.3 | 432.3 / 432.4 / 432.7 | 434.4 / 434.4 / 434.5 | 434.7 / 434.9 / 435.2 | 0.10 / 0.15 / 0.20 |
| 1,000 first epoch, 1 | 4.5 / 5.7 / 8.9 | 8.8 / 12.6 / 27.4 | 14.5 / 15.8 / 27.8 | 14.5 / 16.2 / 36.2 | 16.2 / 18.6 / 36.2 | 17.7 / 19.5 / 36.2 | 18.1 / 19.6 / 36.2 | 0.14 / 0.20 / 7.49 |
| 1,000 first epoch, 2 | 4.3 / 5.6 / 8.5 | 7.1 / 9.9 / 22.1 | 9.1 / 10.0 / 22.1 | 9.1 / 12.2 / 27.6 | 10.0 / 12.2 / 27.6 | 11.3 / 12.7 / 27.6 | 11.6 / 12.8 / 27.6 | 0.13 / 0.21 / 8.90 |
| 1,000 no fault, 1 | 3.7 / 5.4 / 6.6 | 8.0 / 11.4 / 20.7 | 9.4 / 11.6 / 20.7 | 9.4 / 14.1 / 23.8 | 10.5 / 14.1 / 23.8 | 11.8 / 14.2 / 23.8 | 12.2 / 14.2 / 23.8 | 0.17 / 0.25 / 6.90 |
| 1,000 no fault, 2 | 3.3 / 4.7 / 6.7 | 8.3 / 12.4 / 33.7 | 14.6 / 16.0 / 34.2 | 14.6 / 16.9 / 41.5 | 16.6 / 20.2 / 41.5 | 18.5 / 20.6 / 41.5 | 18.9 / 20.6 / 41.5 | 0.21 / 0.36 / 14.27 |
| 1,000 no fault, 3 | 3.6 / 5.5 / 8.0 | 6.9 / 10.0 / 19.6 | 8.2 / 10.2 / 19.6 | 8.3 / 13.5 / 25.0 | 9.7 / 13.6 / 25.0 | 11.0 / 13.6 / 25.0 | 11.3 / 13.6 / 25.0 | 0.14 / 0.20 / 7.66 |
| 1,000, 333 stopped | 4.1 / 6.4 / 8.3 | 7.6 / 10.7 / 20.4 | 28.9 / 29.1 / 30.6 | 28.9 / 29.1 / 32.1 | 32.3 / 32.5 / 32.9 | 35.9 / 36.2 / 39.5 | 39.6 / 39.8 / 40.9 | 0.18 / 0.28 / 0.73 |
| 1,000 capped | 4.9 / 6.0 / 9.2 | 8.2 / 13.4 / 27.9 | 9.4 / 14.1 / 27.9 | 9.4 / 17.6 / 34.8 | 10.8 / 17.6 / 34.8 | 13.1 / 17.6 / 34.8 | 13.8 / 17.6 / 34.8 | 0.23 / 0.74 / 13.02 |
| 1,000, a region loses power | 4.0 / 6.2 / 7.4 | 9.4 / 27.8 / 63.5 | 22.6 / 34.3 / 63.5 | 22.6 / 37.8 / 68.8 | 24.9 / 37.8 / 68.8 | 26.9 / 37.8 / 68.8 | 27.6 / 37.8 / 68.8 | 0.20 / 0.60 / 12.73 |
| 1,000, all lose power, patched | 8.1 / 9.4 / 51.2 | 26.6 / 35.9 / 61.5 | 29.2 / 35.9 / 61.5 | 29.2 / 38.9 / 65.2 | 30.4 / 38.9 / 65.2 | 31.8 / 38.9 / 65.2 | 32.3 / 38.9 / 65.2 | 0.20 / 0.44 / 17.23 |

After the region's power loss its members had a full mesh at 29 / 57 / 67 s. The 333 stopped members, once resumed, had their shares after 8.5 / 12.3 / 25.9 s; one had none after 30 s.

## Use of a member's core

Percent, from `ceremony_start` to the member's key or the 90% time. Sending is in "Kernel" and "Tunnel and others", which also holds the recorder (0.4%) and a leaving member on the same core.
"Inside a commit" is the node's own metric, and overlaps the other columns.

| Run | Computing | Kernel | Tunnel and others | Steal | Disk wait | Idle | Inside a commit | Failed first round of agreement |
|---|---|---|---|---|---|---|---|---|
| 150 first epoch | 19 | 4 | 7 | 8 | 1.3 | 61 | 7 | no |
| 150 no fault, 1 | 20 | 5 | 7 | 8 | 1.5 | 60 | 10 | no |
| 150 no fault, 2 | 20 | 3 | 7 | 7 | 1.6 | 62 | 8 | no |
| 150 no fault, 3 | 21 | 3 | 7 | 5 | 1.5 | 63 | 6 | no |
| 150 full burn, 49 stopped | 88 | 0 | 1 | 1 | 0.1 | 10 | 1 | no |
| 1,000 first epoch, 1 | 40 | 9 | 15 | 14 | 1.5 | 20 | 45 | yes |
| 1,000 first epoch, 2 | 52 | 5 | 15 | 10 | 1.4 | 17 | 49 | no |
| 1,000 no fault, 1 | 52 | 9 | 16 | 10 | 1.5 | 12 | 62 | no |
| 1,000 no fault, 2 | 42 | 6 | 17 | 14 | 1.5 | 19 | 44 | yes |
| 1,000 no fault, 3 | 55 | 6 | 16 | 10 | 1.5 | 12 | 53 | no |
| 1,000, 333 stopped | 22 | 3 | 9 | 12 | 1.1 | 54 | 19 | yes |
| 1,000 capped | 49 | 6 | 17 | 13 | 1.6 | 14 | 38 | no |
| 1,000, a region loses power | 41 | 7 | 20 | 13 | 1.4 | 19 | 35 | yes |
| 1,000, all lose power, patched | 40 | 6 | 22 | 10 | 2.0 | 20 | 32 | no |

- **150, burn 0:** idle time is message delays and retransmissions, in every phase.
- **150, full burn:** idle time is the 44 s that the mean member waited for the last report. The second agreement then took 2.1 s instead of 0.3 to 0.5 s; that is not traced.
- **1,000:** the dealing phase is CPU-bound, with 4 to 8% idle. Members then wait for the quorum's votes and reports. With 333 stopped every quorum needs the slowest member, and each of the last three steps takes about 3.5 s.
- **CPU-seconds after the start at 1,000** (14 profiles, one run, 8.6 in all): BLS 3.8, transport 0.9, garbage collection 0.9, store 0.8, Ed25519 0.8, decoding 0.4, API and monitoring 0.1, other 0.9.

## Why the last were last

| Run | Cause |
|---|---|
| 150, burn 0 | The far region, and machines with steal time. They are only 0.1 to 0.2 s behind the median. |
| 150, full burn | A slower machine. The four last members to verify shared one, with 23 to 29 s of steal time each. The last also has 17 s in which its core did not run it, which is not traced. With 49 stopped, all others waited for it. |
| 1,000, no fault or capped | Slower machines. The last 10% were idle for under 4% of the time, had 3 to 8 s of steal time against 0.7 to 1.5 s in the first half, and used 1.3 to 1.5 times the CPU time. |
| 1,000, 333 stopped | Waiting for the slowest running members, on machines with 40 to 55% steal time. All finish within 1.3 s of the median. |
| 1,000, a region loses power | The fault, and more work. 87 of the last 99 had restarted. They received 330 MiB on average, where 68 MiB suffice. 8 of the 11 without a share were on one saturated machine. |
| 1,000, all lose power, patched | 16 of the 17 without a share were on two machines with heavy steal time, and had synced with no member. That is not traced. |

## Cost per member

Median / maximum, from the announcement to 1 s after the member's key, without the burn. A commit is three `fdatasync` calls, and two commits per second are the beacon's and the addresses'.
A handover of 1,000 wrote about 80 MiB per member to the device.

| Run | CPU, s | Sent, MiB | Received, MiB | Commits | Mesh dials | Peak RSS, MiB |
|---|---|---|---|---|---|---|
| 150 first epoch | 1.0 / 1.5 | 2.0 / 2.4 | 1.8 / 2.2 | 27 / 29 | 56 / 84 | 44 / 49 |
| 150 no fault, 1 | 1.1 / 1.5 | 1.9 / 2.4 | 1.8 / 2.2 | 40 / 42 | 22 / 74 | 52 / 59 |
| 150 no fault, 2 | 1.1 / 1.4 | 1.9 / 2.4 | 1.8 / 2.2 | 39 / 41 | 21 / 71 | 53 / 61 |
| 150 no fault, 3 | 1.1 / 1.4 | 1.9 / 2.3 | 1.8 / 2.1 | 39 / 41 | 22 / 74 | 54 / 61 |
| 150 full burn, 49 stopped | 7.0 / 8.7 | 2.7 / 3.2 | 3.2 / 3.6 | 746 / 768 | 117 / 171 | 56 / 61 |
| 1,000 first epoch, 1 | 11.7 / 19.0 | 73 / 156 | 78 / 145 | 88 / 106 | 502 / 628 | 193 / 285 |
| 1,000 first epoch, 2 | 9.3 / 16.3 | 69 / 103 | 72 / 81 | 72 / 93 | 558 / 634 | 186 / 201 |
| 1,000 no fault, 1 | 10.1 / 16.8 | 67 / 102 | 68 / 72 | 82 / 98 | 231 / 631 | 284 / 350 |
| 1,000 no fault, 2 | 11.7 / 20.5 | 71 / 202 | 76 / 112 | 111 / 136 | 248 / 647 | 292 / 390 |
| 1,000 no fault, 3 | 9.6 / 16.7 | 67 / 100 | 68 / 87 | 85 / 109 | 268 / 596 | 277 / 322 |
| 1,000, 333 stopped | 12.3 / 20.1 | 69 / 147 | 71 / 118 | 181 / 216 | 293 / 500 | 283 / 374 |
| 1,000 capped | 10.4 / 19.8 | 80 / 115 | 79 / 111 | 102 / 126 | 270 / 705 | 285 / 347 |
| 1,000, a region loses power | 15.8 / 47.9 | 136 / 656 | 95 / 817 | 139 / 206 | 773 / 1304 | 291 / 487 |
| 1,000, all lose power, patched | 18.1 / 35.8 | 204 / 441 | 206 / 388 | 125 / 172 | 995 / 1326 | 309 / 458 |

## Beacon

Milliseconds from a round's release to the node's event, p50 / p99 over all nodes and rounds. The computed limit for the farthest region is about 90 ms at 150 and 130 ms at 1,000:
the delay from the nearest `t` signers, plus one aggregation.

| Committee | State | Rounds | Members | Non-members with a core | Packed non-members |
|---|---|---|---|---|---|
| 150 | Idle | 30 | 85 / 219 | 119 / 333 | 147 / 364 |
| | During the burn | 179 | 79 / 215 | 130 / 327 | 138 / 358 |
| | The 15 s after 49 stop | 15 | 120 / 374 | 176 / 426 | 191 / 485 |
| | Afterwards | 243 | 108 / 257 | 154 / 362 | 169 / 387 |
| | 2 per second | 30 | 76 / 186 | 114 / 316 | 141 / 358 |
| | 5 | 75 | 74 / 172 | 113 / 335 | 143 / 1,022 |
| | 10 | 150 | 72 / 210 | 128 / 430 | 181 / 3,445 |
| | 20 | 400 | 81 / 225 | 514 / 2,173 | 2,611 / 11,645, growing |
| 150, without the packed nodes | 20 | 200 | 86 / 210 | 128 / 370 | |
| | 50 | 500 | 92 / 340 | 139 / 452 | |
| | 100 | 1,000 | 160 / 3,085; 1.3% missing | 208 / 928 | |
| | 200 | 2,000 | 3,226 / 15,933; 29% missing | | |
| 1,000 | Idle | 12 | 151 / 300 | 166 / 362 | |
| | Ceremony, three runs | 50 | 377-437 / 3,349-4,455 | 569-754 / 3,430-4,943 | |
| | Ceremony, 333 stopped | 42 | 211 / 2,711 | 251 / 3,362 | |
| | Ceremony, capped | 16 | 461 / 3,253 | 606 / 3,693 | |
| | Ceremony, a region loses power | 30 | 405 / 4,547 | 536 / 6,232 | |
| | Collapse, two runs | 226 | 3,537-5,595 / 12,999-13,720 | 4,676-7,394 / 17,795-19,345 | |
| | 2 per second | 16 | 132 / 300 | 159 / 370 | |
| | 5 | 40 | 142 / 283 | 170 / 362 | |
| | 10 | 100 | 139 / 286 | 166 / 355 | |
| | 20 | 200 | 148 / 317 | 176 / 372 | |

Each rate ran once, for 8 to 20 s. At 20 per second the packed machines were 92% busy, so that row shows the limit of the packing. At 1,000 no higher rate was tried.

## The collapse

| Binary after the power loss | Result | Frames that waited for a budget, median member | Connection timeouts, median member |
|---|---|---|---|
| 32be1b4, run 1 | No certificate after 343 s. The first agreement was in rounds 3 to 6, and 202 members were still `catching_up`. | 71,289 in 177 s | 226 |
| 32be1b4, run 2 | No certificate after 120 s. 906 members were still `catching_up`. | 43,028 in 111 s | 85 |
| Patched, without clock queries | Certificate after 32.5 s | 0 | 0 |

The patch makes `needsWitnesses` false. It is a diagnosis, not a fix: it removes the catch-up of members with few links.

From the code (`internal/protocol/ceremony/clock_relay.go` at 32be1b4, since commit cd10bcc): a member that is catching up and lacks any link sends a clock query to 8, 16 and eventually all peers.
Each peer charges it `n * 100 µs`, which at 1,000 is the whole allowance of 100 ms, and forwards the query to every member that it names. Each of those signs a reading. The allowance refills at
3 ms per second, and the query repeats within 16 s. So the charge alone exceeds the refill from about 360 to 480 members; that size is computed, not measured.

Measured: peers stop reading from each other, and syncs wait behind the queries. A member sent 1.25 million frames and read 0.39 million. One machine had 713 MiB unread in its sockets. The mesh
reached 1,323 of 1,332 links and then decayed to about 1,200, with 30 timeouts per member in 10 s. In the first 177 s only 101 members were seen with all links.
In four profiles `budget.Table.advanceTime`, which is linear in the throttled accounts, took 15% of the CPU time, and `clockRelay.handleQuery` 11%.

- The kernel's TCP memory is not the cause. No machine reached its pressure limit in run 1, and raising it for 39 s changed nothing. In run 2, 35 machines reached it.
- In run 1, `beacon_stalled` was raised on 1,176 of 1,334 nodes, and `address_unreachable` on 120. Nodes logged "the disk does not respond" at 0.6% disk wait.
  The chain was halted for about a minute between two records, without a recovery.
- Cancelling the epoch restored the beacon at once: 165 / 322 ms.
- Even patched, a member moves 206 MiB instead of 68.

## Checks

- Every machine verified each certificate, each node's group key, a signature under each member's share, and every round that it saw. No key differed, and no share or round was invalid.
  No dealer was left out or disqualified in a finished ceremony. Members without a share at the final read were not checked: 1, 3, 1, 11 and 20 in five runs of 1,000.
- The product's checker found no violation in the reads of 101 members of two epochs at 150, of 30 members of two epochs at 1,000, and in 14,426 address changes at 1,000.
  Those histories hold only final reads, so they do not cover G3, G5, G8 or G9, or the epochs with a power loss.

## Not done

- The collapse was not followed to the deadline of 30 minutes, and a power loss was not tried at 150 or at any size between.
- The full burn and each fault ran once, except the power loss of all. Bandwidth was capped per machine, not per member. 1,000 members were not tried with an MTU of 1,500.
- The address changes at 150 were not checked: two signals ended the recorder, and truncated its history.
- A first attempt at 150 was discarded, because the recorder started late and the machines announced different epochs.

## What the release's tools lacked

The first three are from their documentation and code; the others were met in these runs.

1. `bench/timetokey` runs only a first epoch, without rotation or a beacon, and prints no 90% time. `bench/beacon` is a separate run. Nothing joins them to CPU, disk and network use.
2. `testnet observe` releases from one machine, which adds a wide-area delay to each round, and reports no round latency.
3. `testnet start` cannot pin nodes, stop one, or give its process ID. `--dedicated-members` needs a machine per member.
4. There is no profiling endpoint. `perf` works, but loses the callers of the assembly field multiplication, 21% of the samples.
5. No metric counts frames or budget charges by kind. Finding the collapse took a profile, the code and a patched build.
6. `tuvara_store_commit_seconds_total` includes the wait for the CPU. `disk_stalled` was raised on 25 members after a pause.
7. The timeline is lost in a restart. Neither it nor the events showed `catching_up` in a running ceremony: the events said `dealing` for 906 members that the API showed as catching up.
8. `/metrics` takes 1 to 2 s at the start of a ceremony of 1,000, and up to 20 s after a restart.
9. `testnet check` refuses a truncated history entirely.

## The new target: 512 members with thin uplinks

**Question, written before the run.** How far is the release from the new target, and does the collapse
after a mass restart reach down to 512 members? One machine cannot answer it: a ceremony takes about 2,300 CPU-seconds, and it has no link delay.
Smallest cluster: 64 machines with one member per core, and one for the chain.

**Method.** As at 1,000, with 683 validators and a round every 400 ms. A quarter of the machines were capped at 200 Mbit/s in each direction, so 25 per member;
a cap on uploads alone was not tried. It cost 82 core-hours. The limit is 5.4 s: 17 MB on such a link. In the last row all nodes got SIGKILL 3 s
after the start, and started again 3 s later.

| Run | Mesh | Dealing | First agreement | Reporting | Second agreement | Key | Deciding round |
|---|---|---|---|---|---|---|---|
| No fault, 1 | 1.9 / 2.4 / 8.3 | 4.8 / 7.2 / 8.7 | 7.9 / 10.3 / 22.5 | 8.6 / 14.2 / 22.6 | 9.3 / 14.4 / 22.6 | 9.5 / 14.4 / 22.6 | 1 |
| No fault, 2 | 2.3 / 2.6 / 2.9 | 4.5 / 7.0 / 9.2 | 7.7 / 11.6 / 22.0 | 8.4 / 15.5 / 22.0 | 9.1 / 15.8 / 22.0 | 9.3 / 15.8 / 22.0 | 1 |
| No fault, 3 | 2.4 / 2.8 / 3.8 | 4.6 / 7.0 / 8.0 | 7.9 / 10.0 / 25.3 | 8.6 / 13.7 / 25.3 | 9.3 / 14.2 / 25.3 | 9.5 / 14.2 / 25.3 | 1 |
| 170 stopped, 1 | 2.4 / 2.7 / 3.6 | 5.0 / 6.8 / 10.2 | 15.6 / 15.6 / 16.4 | 16.6 / 16.9 / 17.2 | 18.7 / 18.8 / 19.2 | 19.3 / 19.4 / 19.6 | 2 |
| 170 stopped, 2 | 2.4 / 2.6 / 3.0 | 5.0 / 6.7 / 9.6 | 14.8 / 14.9 / 15.1 | 15.3 / 15.7 / 16.0 | 17.5 / 17.6 / 17.9 | 17.9 / 18.0 / 18.0 | 2 |
| All killed | 2.2 / 2.4 / 2.6 | 14.3 / 17.4 / 39.9 | 16.5 / 18.5 / 39.9 | 17.6 / 20.4 / 45.4 | 18.7 / 22.4 / 45.4 | 19.1 / 22.5 / 45.4 | 0 |

| Percent of a member's core, up to the 90% time | Computing | Kernel | Tunnel and others | Steal | Disk wait | Idle |
|---|---|---|---|---|---|---|
| No fault | 31 | 5 to 7 | 16 to 17 | 4 to 5 | 1.8 | 38 to 42 |
| 170 stopped | 18 to 20 | 3 | 10 to 11 | 3 | 1.3 | 64 to 66 |
| All killed | 32 | 5 | 25 | 4 | 1.7 | 32 |

- **The last were last because of repair.** Without a fault, all of the last 10% had thin links. They received 48 to 52 MiB where 17 suffice, and the first half 22.
- **Members mostly waited for the first agreement.** Its round 0 failed in every run without a restart. With 170 stopped, round 1 failed too, and that phase took 10 s, 73% of it idle.
- There was no collapse after the restart. The last member needed 39 s after it, on a thin machine whose tunnel took most of its core.
- Rounds during a ceremony took 154 to 196 ms at p50 on members, and 736 to 880 ms at p99; on non-members 184 to 249 and 848 to 1,224. Idle: 90 / 185 and 120 / 275.
- Every machine verified all certificates, shares and the rounds that it saw. All 512 members dealt in each run, and had their shares at the end.
- The recorders on thin machines learned of some adoptions late, and then released other rounds than the rest. So the first round's time is omitted, as are the
  rounds of run 1, which all show 4 s. One round in each of runs 2 and 3 and the last run is missing on many nodes, probably for that reason. The address changes were not checked.
