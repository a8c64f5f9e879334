# Handovers and messages

## Problem

Nothing linked an epoch's key to the previous one, and nothing collected the partial signatures of `POST /sign`. Both need what a round
needs: partial signatures, collectors, a push and repair. Neither may slow the rounds, least of all at an epoch's start.

## Decisions

Only the chosen design was built. The other options were rejected on the arguments below, without a measurement.

| Question | Options | Choice and reason |
|---|---|---|
| One machine with the rounds? | Each attestation as an epoch of one round in `beacon.Machine`; a machine of its own | Its own. The rounds' machine is built on a mark that covers all lower numbers, and visits every epoch on each timer. Messages have content and sparse indexes. The two share `threshold`: keys, aggregation, the search for invalid signers and the order of collectors. |
| How does a replaced committee talk? Its mesh closes at the very moment at which the handover becomes due. | Flood partial signatures over gossip; dial the collectors; hold the mesh | Hold it until the handover is there, 10 s at most, and dial later. A flood costs every validator `t` verifications, 0.4 s at 1,000 members. Dialing gives each collector 1,000 handshakes during the first rounds. |
| How do two services agree on the hold? | A synchronous call before the mesh changes; hold the active committee always | Always. The hold then exists before the plan ends the mesh, in any order of notifications. |
| What proves a handover to a node that was away? | Both certificates; the chain of handovers from one certificate | The chain. A chain node repeats only recent announcements, so such a node may never get the ones between. Its own announcements and certificates overrule a handover. |
| Repair | Marks as for rounds; digests; lists of keys | Lists, as differences: 2 bytes per key for dense numbers. A digest that differs would need a further round trip, and differs all the time while messages flow. |
| Priority | The pacer's background class; a share of one core | A quarter of a core. The background class guarantees 1% during a burn, which is 3 messages per second for minutes. The share also bounds the frames, so no honest peer exhausts its budget and no refund is needed. |
| Is a release durable? | In memory, like a round's; on disk before the signature | On disk. A round has one value, but an index could get two messages across a restart. It costs one commit: 11 to 15 ms for a message against 9 to 12 ms for a round. |
| Mesh payload | A field of `MeshFrame`; of `BeaconFrame` | The latter. The fourth release charges 1 ms for the first and 0.2 ms for the second. A member gets about six frames per message, so its budgets last for about 70 messages per second instead of 17. |
| The share's lifetime | | Unchanged: shares were already kept for ever. |

## What the model and the simulator changed

- "The last eligible epoch signs" breaks the succession twice: behind a chain-paced epoch that has a key but never started, and behind a
  clock-paced one that was active but never adopted. `STOP_AT_ANY_KEY` and `STOP_AT_ACTIVE_EPOCH` in `spec/attestation.pml` are those two rules.
- The first draft took a verified handover as proof that its epoch has started, also for the decision to sign. A leaked old key could then make the
  active committee sign for an epoch that the chain later cancels. It now counts only in the search for the predecessor.
- A node with a gap in its announcements kept a handover across that gap due for ever, and dialed the old committee. The handovers that fill the gap now end it.
- The first version leased its collectors also while the mesh was held: 2,997 needless leases at 1,000 members.
- A clock-paced epoch that a chain-paced one had already superseded changes no plan at its start. Only a node that was asked noticed, and
  answered 503 until the next change. The light clients' test found it. The machine now has its own timer for starts.
- A review found that any leaked past key could store handovers to future epochs on every validator, and so occupy the keys of the true ones. A node now ignores
  one that passes over an adopted epoch that has started there. Without "adopted", one seed in 100 lost a true handover. Refusing all epochs without an own key would have stopped the catch-up of a node whose chain node is behind.
  The review also found that the start and the period were not compared with the own announcement.
- 14 failing seeds of the first 8,000 were wrong assumptions of the simulator. In 13, members that never got the successor's announcement left less than
  `t`. In one, a node's only honest neighbour lacked the epoch. Both are assumptions of G13 now, and 8,000 seeds pass.

## Timers

A later review, by reading, asked of each timer and count whether a rule could replace it. None was replaced. Apart from an epoch's own start, they decide when a node sends or waits, never what it signs.

| Timer | The rule that already covers the usual case | Why the timer stays |
|---|---|---|
| Retries, 0.5 s to 2 min | A collector that connects gets the partial signature at once. | A connected collector that stays silent causes no event. |
| `shareRequestAttempt` | | Obtaining a deferred share at the first attempt would cost the burns even when the others suffice. |
| `maxMeshHold`, 10 s | The handover ends the hold. | Without `t` signers it never comes. Holding until the next epoch's end would keep two meshes for a whole epoch. |
| `nextStartAt` | | It is an epoch's start on the wall clock, not an estimate. |
| Comparisons, 8 s | A new link gets one at once. | A dropped push causes no event, and message indexes are sparse, so no gap shows it. |
| Sweeps, pages and their timeout, which share one deadline | A new key or a first link begins a sweep, and a productive page continues it. | A link may lie or not answer. Sweeps cannot replace the comparisons: they list all keys, so they back off to 10 min. |
| The two rate limiters | | They bound resources, and wait for nobody. |
| `waitTimeout`, 5 s | The signature ends the wait. | A client's request must end. |

## Measurements

`BenchmarkAttestations`, all processes and the driver on 3 cores and one disk, with half as many non-members as members. Each time runs from the first
release to the event on the last validator. The cells give the medians of three runs, and in brackets the slowest sample, in ms.

| Members | Round 1 | Handover | Round | Message | Messages per second | Round during that burst |
|---|---|---|---|---|---|---|
| 4 | 17, 18, 20 (28) | 30, 26, 27 (35) | 11, 9, 12 (14) | 15, 11, 15 (23) | 84, 111, 75 | 20, 17, 21 (44) |
| 16 | 94, 69, 70 (110) | 117, 82, 83 (132) | 26, 24, 26 (41) | 31, 30, 33 (52) | 34, 34, 32 | 77, 74, 75 (148) |
| 16, handovers compiled out, alternating | 55, 57, 58 (101) | | | | | |
| 64 | 334, 386, 408 (453) | 465, 442, 420 (471) | 109, 100, 113 (130) | 141, 134, 140 (168) | 6.9, 6.8, 6.8 | 333, 403, 363 (607) |

From 16 members on, the three cores are the limit: 24 quarters of a core are six cores. That also explains most of the later round 1, by arithmetic: a node
signs the handover only after its own round 1, but here its 2.4 ms compete with the other processes' round, and 24 times that on 3 cores is 19 ms. With the data on tmpfs, the round during the burst at 4
members took 16 and 17 ms instead of 20 and 23. No run had a core for each node.

`attestationsim` has a core for each node, three regions, and BLS's CPU times, but no cost per frame.

| Case | Time |
|---|---|
| 1,000 members of 1,100 validators: handover; with `f` silent; with `f` invalid | 0.23 s; 0.23 s; 1.0 s |
| One message in the same three cases | 0.25 s; 1.7 s; 2.5 s. Silent nodes cut the push tree, so non-members ask after 0.5 s and again after 1.5 s. |
| 1,124 messages at once, weights up to 6: 4 members; 50 | 77 per second; 93 per second |
| 1,000 stalled messages | At most 260 frames per second and node; 9 s to recover |
| A handover and 20 messages while `f` of 150 flood forged handovers | 0.64 s |
| A node that missed 300 handovers and 3,000 messages, with two lying neighbours | 17 s |

The limit for messages is the quarter core: a signature and a verification take 2.4 ms, which allows 104 per second. Verifying in batches would give about 160.
