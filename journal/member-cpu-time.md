# Where a real member's CPU time goes

## Problem

With a third stopped the quorum needs the slowest machine, so one CPU-second of a member is up to three seconds of the time to key. Real members used 2.6 CPU-seconds at 512 and 6 at 1,000,
far more than `bench/member` showed.

Part of that gap is the measured interval: the reports count from the announcement, with the handshakes, the own dealing and 10 s of rounds and gossip. These are the milliseconds in 10 s around the ceremony,
from four members of 512 at b4ad0b1b and six of 1,000 at 3553d582. The limit uses the unit costs of the report's fastest host.

| Part | 512 | 1,000 | Limit at 512 |
|---|---|---|---|
| Commitments | 145 | 500 | 77: one addition each |
| Proofs and subgroup checks | 205 | 380 | 0 |
| Decryption | 120 | 170 | 53 |
| Signatures | 250 | 240; these profiles ended early | 170, with `crypto/ed25519` |
| Garbage collector | 145 | 520 | 0 |
| Sending and receiving | 240 | 570 | |
| Store | 150 | 250 | |
| Packing and unpacking parts; encoding dealings | 115 | 210 | 0 |
| Digests, admission, decoding, the ceremony's steps | 290 | 550 | 4: hashing |
| Scheduler, queues and routing | 225 | 290 | |
| Beacon, gossip, the recorder's requests | 230 | 250 | |
| **All** | 2,120 | 3,900 | 300 |

No part has more than a seventh, so there was no single fix.

## Changes

The machine was a shared Xeon with IFMA, on which equal runs of a whole member differ by up to 40%. So each change's own gain comes from a narrow benchmark.

| Change | Its own gain |
|---|---|
| **Proofs and subgroup checks in lockstep;** one inversion for all Diffie-Hellman values | `bench/dkg/weighted` at 512, batches of 128: the checks take 172 ms instead of 318 to 369, and the own dealing 75 instead of 124 to 176 |
| Signatures with mixed additions and a wider window | 21.5, 21.5, 23.1 µs instead of 41.9, 28.0, 28.0. A key's table takes 46 µs instead of 35, in the lead time, and 3.8 kB instead of 2.5. |
| The tables outlast the success certificate | A slow member adopts that first, and checked the rest at 50 µs each. In real profiles of 1,000, late messages alone took 52 ms. |
| Unpacking in lanes | 84 µs per header of 1,000 instead of 175 to 240, at the sender and at the receiver |
| Direct I/O for transcripts | 64 MB in eight commits take 20 to 23 ms of CPU time instead of 43 to 49. Writes of 1 MB through the page cache took 34 to 40. |
| Dealings leave as segments, without a copy | 63 of 290 MB of garbage per epoch at 1,000, and 23 to 38 ms |
| Batches of 256 instead of 128 | 6.6 additions per commitment instead of 7.7, by counting |
| A set of members instead of a scan per frame | 20 ms, by the real profiles |
| [The heap's target](dealings-in-memory.md#garbage-in-the-memory-of-missing-dealings) | Memory, not time |

**Lockstep needed no new formula and no new byte.** [The earlier attempt](member-mathematics.md#not-built) had weighed proofs as `(R, z)` and a batched subgroup check. But a polynomial is a vector of points, and `Adder` already
adds two of them in lanes, with one inversion and an exact fallback. So the ephemeral keys of 128 dealings become the coefficients of one polynomial, and the ordinary double-and-add runs on that. The verdicts are exact. A dealer
that sends the identity or a point of small order moves its chunk to scalar arithmetic.

The review found a fault in the first unpacking in lanes: a denominator of 0 spoiled one lane with vector instructions, but all triples without them. It is now an error in both forms.

## Result

`bench/member` in a handover, without cgo; the executables alternated. The later ones include other work of that day. Bold figures miss their targets of 0.5, 1.8, 4 and 6 s, and 50, 90, 150 and 250 MiB.
On an AMD EPYC without IFMA, with Go 1.27.3 and five benchmarks side by side:

| Members | CPU time at b7c8c32d, s | At 885f49b7, s | Peak RSS at b7c8c32d, MiB | At 885f49b7, MiB |
|---|---|---|---|---|
| 150 | 0.57, 0.57, 0.61 | 0.39, 0.50, **0.57** | 42 to 43 | 46 to 47 |
| 512 | 1.76, 1.77, 2.22 | 1.36, **1.81, 1.88** | 99 to 105 | 89 |
| 1,000 | 4.30, 4.51, 4.07, 4.32, 3.68, 4.14 | **4.26,** 3.76, 3.68, 3.27, 3.79, 3.65 | 172 to 182 | **160 to 165** |
| 2,000, `-dealers threshold` | 5.72, 8.74, 8.66 | 5.77, 4.68, **6.38** | 247 to 264 | 227 to 229 |

On the shared Xeon with IFMA, with Go 1.26.8:

| Members | CPU time at b7c8c32d, s | At a4bb9852, s | Version 2 at a4bb9852, s | Version 3, alternating with it, s |
|---|---|---|---|---|
| 150 | 0.49, 0.61, 0.55 | 0.38, 0.41, 0.41 | 0.61, 0.48, 0.63 | 0.47, 0.37, **0.54** |
| 512 | 1.74, 1.83, 1.75 | 1.64, 1.48, 1.46 | 2.18, 2.14, 2.41 | 1.51, 1.20, 1.53 |
| 1,000 | 3.58, 3.07, 3.76 | 3.10, 2.84, 3.01 | | |
| 2,000, threshold dealers | 4.35, 3.68 | 3.95, 3.84 | | |

So version 3 takes less CPU time than version 2 with equal weights. Its batches cost memory: 89 to 92 MiB instead of 84 at 512, and 46 to 49 instead of 44 to 46 at 150. The growth at 150 since b7c8c32d is not traced.

Members on separate machines used 2.06 CPU-seconds at 512 (13ff4592) and 3.86 at 1,000 (93137d04), instead of 2.6 and 6.1. They were other machines, with less steal time.

## Not built

| Option | At most, at 1,000 | Why not |
|---|---|---|
| Diffie-Hellman values in lanes | 50 ms, and as much in the lead time | Valgrind cannot run AVX-512, and the AVX2 lanes use floating point, so CI could not show constant time. |
| A static Diffie-Hellman key for the dealer | 150 ms | One complaint would open a pair's shares of all epochs. |
| One signature's eight limbs in eight lanes | 25 ms: 17 µs instead of 21.5, by counting | A second field in assembly, in a consensus rule |
| No check of votes beyond a quorum | 50 ms, and none with a third stopped | They are the evidence of double signing. |
| Fewer processors | 60 to 110 ms of the scheduler's 225, in one run each with two and one | [Rounds need them](rounds-first.md). |
| Horner's rule in lockstep | 1.3 s with 333 cheaters, by counting; none without | The attacks' target has room. |

What remains is flat: commitments, sending, receiving, signatures, the scheduler and the collector have 7 to 10% each.

## 150 members on one core

The target is 1.25 times the healthy CPU time. The machine has no hardware counters, so the ruler is work of a fixed size in `perf` profiles of all members. I expected cold caches, as [before](overload-runs.md), and was wrong.

| Per member, before the fix below | Five cores | One core |
|---|---|---|
| CPU time from the announcement to the key, s | 0.44 | 0.78 |
| Fixed work: the own dealing, the checks of dealings and the key tables, ms | 80 | 84 |
| Sending, µs per frame | 19 | 16 |
| Frames | 2,200 | 5,700 |
| Of those: liveness checks; health reports; inventories and their requests; held prevotes | 134; 245; 324; 1 | 1,650; 824; 699; 206 |
| Signature checks, ms | 40 | 73 |
| Dials | 74 | 103 |

So the excess is added work, at unchanged unit costs. Every member awaited every other one, and checked each once a second. Before the quorum of dealings no answer can end that wait, so the interval is now half of the time
spent waiting. After the quorum it is unchanged.

| One core | CPU time, s | Last key, s | Liveness frames |
|---|---|---|---|
| Before | 0.78, 0.77 | 125, 119 | 1,650, 1,666 |
| **With the backoff** | 0.65, 0.63; 0.83 beside the CI, at a load of 200 | 99, 97; 135 | 558, 571; 500 |
| No such check and no health request at all | 0.64 | 99 | |

**The target is missed,** at 1.4 to 1.5 times the healthy 0.42 to 0.46 s. The rest follows from timeouts in real time, at a 150th of a core: members leave round 0, which adds a round of votes; passes repeat; dials time out; and timers and polls run for 100 s instead of 8.

**90 members on one core** had become a third costlier in the redesign. That was 700 more frames per member: dealing statuses, liveness checks and health reports. Three runs side by side gave 0.32, 0.31 and 0.34 s at 0d262b3,
0.42, 0.40 and 0.40 at b7c8c32d, and 0.31, 0.31 and 0.32 with the changes above, before the backoff. Those include other work of that day, which removed a fifth of the frames.

## Wrong turns

- My first executables used cgo, with which the timer slack is not set. Go's monitor thread then took 10%. Releases have no cgo.
- Beside the CI, one run of `bench/member` at 1,000 had no key by its deadline, and one of the earlier executable took 24 s. The scripted peers were silent, presumably for lack of CPU time.
- With the recorder on the members' one core, it announced the epoch to some nodes three minutes late, and the others dialed those all the time. `--cores 1` needs a second core for the recorder.
