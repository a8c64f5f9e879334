# What a restart costs, and each remedy

Three rows miss their targets, and still do: a power loss of 1,000 members, the bytes of a restarted member, and closed ports. One change was kept.
The others are patches in `bench/restartdesigns`, or variants in `bench/handshake`.

## A power loss of 1,000 members

The last key came [25.5 s after the restart](time-with-slow-machines.md), and the target is 15.

### What stands in the way

From that run's records: seconds on one core, from the restart until the machine's last key.

| Machines | Time | The member | Nodes that leave the committee | Tunnels and the recorder | Steal | Idle or disk |
|---|---|---|---|---|---|---|
| The median, by column | 12.8 | 6.1 | 0.8 | 2.6 | 0.9 | 2.0 |
| The slowest five | 25.2 to 29.2 | 9.7 to 14.2 | 1.5 to 2.7 | 0.8 to 6.2 | 1.1 to 12.5 | 1.8 to 5.8 |

The median node's CPU-seconds, beside those of a handover without a fault in the same run:

| Node | Mesh peers | No fault: lead time + ceremony | After the restart | More |
|---|---|---|---|---|
| Joins the committee | 999 | 2.0 + 2.5 | 5.2 | 0.7 |
| Stays | 1,332 | 1.8 + 2.7 | 6.4 | 1.9 |
| Leaves | 999 | 0.5 + 0.3 | 2.4 | 1.6 |

**A restart mostly repeats a lead time's work, now on the clock.** The members had lost nearly all dealings, so they repeat the whole ceremony too. Only a quarter of a member's work
exceeds that of a healthy handover. The target needs 41% less on the slowest machines, which take 8 to 12 s for the ceremony alone. In proportion, they would need 19 s without any excess.
So no remedy for the restart can meet the row on such machines; only a cheaper ceremony can.

**The limit** is 1.0 s: the ceremony's 0.86 s of cryptography, and 999 handshakes with two X25519 operations, a signature and its check, 0.14 ms together.
`bench/member -members 1000 -restart dealing` needs 2.5 to 2.75 CPU-seconds on an idle core. Its profile is flat, in milliseconds of 2,640:

| Dealings' checks | Ceremony's frames, with signatures and hashes | Handshakes (X25519; Ed25519) | Receiving; sending | Collector | Own dealing | Key tables | Commits | Loading |
|---|---|---|---|---|---|---|---|---|
| 470 | 510 | 300 (106; 84) | 290; 160 | 250 | 140 | 60 | 70 | 50 |

### A handshake

`taskset -c 0 go -C bench test ./handshake -bench . -benchtime 3000x`: both ends, until one byte has passed each way. The median and the worst of five runs:

| Variant | CPU, µs | Segments | Bytes | Gain for a member with 1,332 peers |
|---|---|---|---|---|
| **X25519, as shipped** | 490, 508 | 11 | 1,520 | |
| The post-quantum hybrid, which was already off | 710, 740 | 11 | 3,792 | |
| P-256 | 459, 474 | 11 | 1,586 | 20 ms |
| Resumption, with a new key exchange | 331, 391 | 11 | 1,481 | 105 ms |
| Both | 300, 345 | 11 | 1,547 | 125 ms |
| TLS's flights carry each other's acknowledgements | 486, 544 | 9 | 1,520 | 2,700 segments |
| TCP's last one waits too | 486, 567 | 8 | 1,520 | 4,000 segments |

A process creates its certificate once, and nobody verifies that certificate's signature. Even free handshakes would save only a ninth of the benchmark's CPU time.

### Remedies

| Remedy | Own gain | Kept |
|---|---|---|
| **A non-member repeats its requests for rounds on a few new connections, not on all** | Beacon frames in 12 s: 1,471, 1,472, 1,455 instead of 3,149, 3,111, 3,098 on a joining member, and 4,692, 4,817, 4,673 instead of 5,249, 5,324, 5,213 on a signing one. The rounds are complete after 1.6 s either way. | Yes |
| Only a round's first 12 members repeat theirs | A further 0.7% of a signing member's frames; one run | No |
| Resumption | 2% of a member's CPU time, and no segment | No. Tickets and their key would have to survive a power loss, which takes commits and new stored secrets. A resumed session also shows the old certificate, whose nonce is how a peer recognizes a restart. |
| `p256` | None that shows: 2.51 to 2.77 CPU-seconds and once 3.71, against 2.49 to 2.75; six runs each | No |
| `delayed-acks` | 133,000 to 138,000 segments in the benchmark's two epochs, against 137,000 to 140,000; 2.36 to 2.63 CPU-seconds | No. A saturated machine answers after the kernel's 40 ms anyway, and the round trips that select regional collectors would include the peer's computation. |
| `later-fallback`, against crossed dials | Simulated, one seed: 1.000 handshakes per pair instead of 1.030 in a cold start. After a restart 1.016 instead of 1.014, and the mesh takes **7.7 s instead of 3.7.** | No. The real run's 17 to 25% further dials are therefore probably refused ones, which cost no cryptography. |
| `next-committee-only`: no mesh for the current committee until the key | None that shows at 150, below. At 1,000 at most 1.2 s of a staying member and 0.8 s of its core, by the tables above | No. Rounds would stop whenever fewer than `t` members stay, and they go first. |
| `fewer-summaries` in the catch-up | In the syncer's test fixture 502 requests instead of 669, in the same four round trips; with a silent third seven instead of six. That is 2% of a member's frames. | No. With a limit of 400 instead of 500, a silent third took **107** round trips. |
| `connection-as-liveness`: no check of a member that has just connected | Unknown. The real run had 680 such frames per member, but the simulator has 11 at 384 members, and one machine at most 26. | No |
| No second verification of what the disk holds | Nothing to gain: neither stored messages nor address records are verified again | |
| No gossip sync at first | At most 0.1 s and 460 frames, by the real run's charges | Not built. The mesh needs the addresses, and gossip's last commit can be 10 s old. |

I found the first one in the real run's counters by role: a joining member had received 1,619 copies of about 30 rounds. `BenchmarkRestartAmidHandover` in `test/sim/beaconsim` reproduces that with
`-beaconsim.committee 1000`. The change removes about 3% of a member's frames; its gain in time is not measured.

The patches also ran on 200 real processes with 150 members on 16 cores, all killed 1 s into the dealing, under rounds. The moment of the kill decides more than any of them:

| | Before | The kept change | Plus `p256` | `delayed-acks` | `connection-as-liveness` | `next-committee-only` |
|---|---|---|---|---|---|---|
| Last key after the restart, s | 5.8, 3.6, 5.5 | 5.7, 6.8, 7.0 | 5.7, 6.6, 5.2 | 5.2, 7.8, 5.3 | 6.0, 4.6, 5.9 | 7.8, 7.5, 5.7 |
| The median member's CPU-seconds | 1.19, 1.33, 1.13 | 1.20, 1.08, 1.15 | 1.11, 1.12, 0.91 | 1.14, 1.16, 0.87 | 1.15, 1.25, 0.82 | 1.24, 1.30, 0.94 |

The kept change has little to act on at that size: a member received 49 to 88 requests with or without it, against 795 in the real run.

**Wrong guesses.** I expected the handshakes to dominate, and then the download window: one slow member's stayed at 128 kB for 12 s, because its wait for the CPU looks like a queue on its link.
But its cores were idle for only a tenth of that time. They were completing the mesh, which took the two slowest machines 15 to 19 s.

## A restarted member's bytes

```sh
tuvara devnet --validators 150 --committee 150 --burn 0s --churn 0 --handovers kill-all:14s --lead-time 3s --adoption-delay 7s --block-interval 4s --idle-time 4s --report DIRECTORY
```

On 16 cores at 3535a50b, the mean member receives **1.67, 1.66 and 1.65 times** the dealings that it lacks; the target is 1.3. A measured run has no fault in its first epoch, so this is a handover with few rounds.

| KiB, in the median run | Lacked | Dealings | Votes, also relayed | Fetched messages | Summaries | Statuses | Gossip and others | Handshakes and framing | All |
|---|---|---|---|---|---|---|---|---|---|
| After the restart | 1,198 | 1,342 | 195 | 108 | 66 | 44 | 24 | 197 | 1,976 |
| A first epoch without a fault | 1,513 | 1,513 | 122 | | | | | | About 1,900 |

**The ratio counts only dealings as lacking, but the member lacks the connections and the votes too.** Without any fault these and the rest take about 390 KiB, which alone gives 1.3 here.
They grow with the committee's size and the dealings with its square, so the row is met at 512 and 1,000. With a kill after 1 s instead of 0.25 s, the member lacks only 0.07 to 0.30 MiB, and receives 2.0 to 6.3 times that.

| Remedy | Result |
|---|---|
| `small-pass-window`: fewer summaries | 1.69, 1.60, 1.61, side by side; 143 summaries instead of 146. The passes that the catch-up omits presumably follow in the background, one for each new connection. |
| Resumption | 20 of a handshake's 760 bytes: the ticket replaces the certificates |
| Less gossip | It has 13 KiB |

## Closed ports

With 135 of 150 members closed, the 15 others must send each of them 149 dealings of 10.1 kB and 122 KiB of votes. **The bound is 14.7 MB** for a perfectly even load, and the target of 20 is 1.36 times that.
Parts would halve it only until the key, because every member then fetches the remainders.

| Cores, at b9fef44f | Last key, s | The busiest member sends, MB |
|---|---|---|
| 32 | 2.2, 2.2, 2.0 | **23.2, 27.9, 24.2** |
| 12 | 5.7, 5.6, 5.2 | **30.9, 29.9, 25.9** |

By the means of each kind, a reachable member sends about 17 MB. The dealings take no more bytes than with open ports; the further 2 MB are votes from several relays. So only the spread misses the target, and it shrinks with more cores:
a member asks the sources that answer first, and those are the ones that the scheduler ran. An even load would make it wait for the slower ones.
The [three remedies that I know](slow-member.md#missed) have failed, and I tried no fourth.

## Can a rule replace two timers?

**Up to 5 s before a starting node connects: no.** The wait itself is a rule: connect once the stored ceremonies run. The later limit on concurrent handshakes might have made it needless, so I measured without it,
with `bench/member -members 1000 -restart dealing` and three quarters of the core taken:

| | The ceremony starts, s | The first copy of its dealing is delivered, s |
|---|---|---|
| With the wait | 1.2, 1.3, 1.3 | 2.3, 2.9, 2.1 |
| Only the limit | 3.3, 3.5, 3.0 | 4.2, 4.3, 4.2 |

The 5 s only end that wait on a stalled disk, with which a node must still sign. No event tells a stalled disk from a slow one, and the disk's own meter is a longer timer.

**10 s for the old mesh: no.** That too is the bound of a rule: hold until nothing of the epoch is unsigned. Without it, a committee that has lost its threshold would stay connected and redial until its epoch is pruned.
I considered ending the hold at the fifth attempt to sign, which the existing backoff reaches after 7.5 s. But attempts do not advance while the node has yet to sign or its rate is used up, so the hold would lose its bound,
and the count would be the same timer under another name.

## Repeated figures of the mesh and gossip

Two figures of [the network's page](../docs/performance/network.md) are much worse than the earlier ones.

The mesh after a restart of 150 processes takes 5.6 to 11.5 s on four cores, where the page had 1.6 s on three to eight cores of another machine. Alternating, 32be1b4 took 4.2, 5.2, 4.0, 3.9 and 5.3 s, and this code **6.5, 9.0, 11.5, 6.4 and 6.2 s.**
The last pair was profiled: the cores were saturated at first, and a node used 0.22 and 0.23 CPU-seconds. That explains the level, but not the whole difference, which I did not trace. Without the wait at the start one run took 5.6 s.
On 32 cores `bench/mesh`, which has no ceremony, gives 0.6 s instead of the earlier 0.8 to 1.8.

Gossip's first idle minute has 175 bytes per second instead of 121 to 146. With 400 nodes, side by side, this code has 185 and 195
and 32be1b4 has 172 and 173. So the release is about as high at that size, and I did not trace the difference of a tenth. The simulator's steady state is still 91.
