# Less mathematics per member

## Problem

Members on separate machines lack AVX-512, and at 1,000 they were CPU-bound while dealing. `bench/member` in version 3 with `GODEBUG=cpu.avx512f=off` showed 4.2 CPU-seconds at 0d262b3,
half of them in `dkg`:

| Work at 1,000 members | Before, s | After, s |
|---|---|---|
| Commitments: decoding and the share equation | 0.90 | 0.58 |
| Proofs, ephemeral keys and decryption | 0.43 | 0.38 |
| The sum of the commitments, after the second decision | 0.22 | 0.04 |
| Digests | 0.18 | 0.09 to 0.14 |
| The own dealing, already in the lead time | 0.28 | 0.26 |

Each column is one profile. All figures on this page are from a shared Xeon, on which whole members varied by 15% between runs. So the changes' own gains come from narrower benchmarks.

## Changes

`go -C bench run ./dkg/weighted -members 1000` gives the totals in ms: three alternating runs, with batches of 128.

| Change | Without AVX-512 | With IFMA | Its own gain |
|---|---|---|---|
| None | 1,746 to 1,803 | 1,069 to 1,129 | |
| The sum as a by-product; a larger table of the generator | 1,584 to 1,629 | 1,005 to 1,053 | The result takes 40 to 42 ms instead of 219 to 221, and the check a few more. The table gains about 30. |
| Lanes with AVX2 | 1,330 to 1,382 | The same | 250; 2,610 to 1,820 ns per commitment |
| One batch of 1,000 instead of 128; the product's limit rose to 512 | 1,200 to 1,227 | 933 to 957 | 130 to 160 |

| Change in the ceremony | Its own gain at 1,000 |
|---|---|
| A job no longer repeats admission's Merkle tree | 0.08 s, and 16 MB of garbage |
| A burn below 1 ms waits for a batch | Separate checks took 0.56 and 0.60 s in two profiles, and none afterwards. Those dealings now cost half of that. |
| The key's polynomial is not decoded again for the share | 0.02 s, by counting |
| Buckets are reused | Not measured; they were 20 MB of garbage per epoch |

**The sum.** The combination's first window uses no automorphism, so its running sum is the plain sum. That costs 2.6 bits of entropy, which 0.3 more additions per commitment replace, instead of a second
decoding and an addition. A batch can hold dealings that do not qualify, so `AggregateParts` subtracts those, and no subtotal can change its result.

**Waiting for a batch** was a surprise. I expected a busy member to build a queue by itself. But its worker and its readers share the core, so the worker kept the queue short by starving the readers.
Only short burns wait: with a real one, an idle worker costs far more than a separate check.

**AVX2** has no wide multiplication. By counting instructions, three ways to get one:

| Limbs | Vector operations per product of two elements | |
|---|---|---|
| 13 of 30 bits, with `VPMULUDQ` | About 790 | Zen 2 has only one such multiplier |
| IFMA's 8 of 52 bits, as doubles | About 750 | It needs rounding towards zero, and so a change of MXCSR in Go code |
| 8 of 48 bits, as doubles | About 650 | **Built.** 24 ns per element, against 42 with ADX and 9.7 with IFMA |

I had no AMD processor to measure it on.

## Version 3 against version 2

A tree over 1,000 ciphertexts takes 59 µs, and a plain hash 22. Leaves of 16 take 45, and leaves of 32 take 32, but they add 2% and 6% to each [part](parts.md) at 512 members.
That is 0.04 to 0.11 s for the slowest members, against 0.01 s of everyone's CPU time, so leaves still have 8.

A whole member of version 3 costs a third less than one of version 2, which has no batches. `bench/member` at 7d13e2e5 without AVX-512, in a handover; the versions alternated:

| Members | CPU-seconds | Target | Peak RSS, MiB | Target |
|---|---|---|---|---|
| 150 | 0.49, 0.49, 0.48 | 0.5 | 43 to 44 | 50 |
| 512 | 1.55, 1.42, 1.68 | 1.8 | 101 to 107 | 90 |
| 1,000 | 3.30, 3.50, 3.27 | 4 | 173 to 183 | 150 |
| 1,000 in version 2 | 5.22, 4.84, 5.11 | | 168 to 172 | |
| 2,000 with threshold dealers, at 510651ff beside the CI | **6.60, 7.37**, 5.35 | 6 | 242 to 260 | 250 |

These include the changes to the store, the signatures and the transport. A first epoch, which also has all handshakes, took up to 0.67, 2.17, 3.53 and 7.30 s.
At 1,000, the dealings themselves are 61 MiB of the memory.

## Not built

| Option | At most, at 1,000 | Why not |
|---|---|---|
| The sum check with its two rules | 0.4 s: a commitment would cost 430 ns instead of 1,820 at 128, and less than that in larger batches | A second kind of report, and recovery over a growing set of cheaters. One cheater would take the gain away. |
| `t-1` shares from their pads | 17% of the bytes; about 0.1 s, by the profile's share of bytes | A part gains nothing, and those decide the slowest member's time. A dealer could cheat the first `t-1` members only through its commitments, so every test that corrupts a ciphertext would cover less. |
| Proofs as `(R, z)`, checked in a batch | 0.1 s, by counting | 160 more bytes per header, and a second proof format for ever |
| One constant-time inversion for all Diffie-Hellman values | 0.05 s | 2% of a member |
| Subgroup checks in lanes | 0.1 s, by counting | Every check of a header would become a batch. |
| Commitments without the curve check | 0.04 s | The argument about torsion needs points on the curve. |
