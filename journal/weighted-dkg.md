# The mathematics of protocol version 3

**Problem.** A whole member may use 0.5, 1.8 and 4 CPU-seconds at 150, 512 and 1,000 members, so its mathematics should take about 0.17, 0.6 and 1.3.
The release's single operations add up to 0.25 s at 150 and 3.5 s at 1,000 on the same core. At 512, a link of 25 Mbit/s needs 5.4 s for the dealings.

All times are from one core of a shared Xeon with ADX and AVX-512 IFMA, on which a field multiplication takes 42 ns, and one in eight lanes 9.3 ns each.
"ADX" is the same core with `GODEBUG=cpu.avx512f=off`. `go -C bench run ./dkg/weighted` measures a member, and checks every verdict and the final shares.

## Result

Dealing, hashing the parts, verifying and the public polynomial, in ms: the range of three runs. Batches have 128 dealings unless the row says otherwise.

| | 150 | 512 | 1,000 | 2,000 with 668 dealers |
|---|---|---|---|---|
| Aim | 170 | 600 | 1,300 | 2,000 |
| Each dealing by itself; [new secret arithmetic](secret-arithmetic.md), ADX | 158 to 161 | 906 to 985 | 2,798 to 3,287 | 3,532 to 3,574 |
| Random combination, ADX | 134 to 148 | **633 to 639** | **1,750 to 1,825** | **2,309 to 2,341** |
| The same in one batch | 130 to 144 | 588 to 592 | 1,527 to 1,567 | 2,130 to 2,339 |
| Random combination, IFMA | 121 to 123 | 461 to 466 | 1,079 to 1,100 | 1,382 to 1,409 |
| The same in one batch | 120 to 122 | 448 to 455 | 1,002 to 1,084 | 1,296 to 1,506 |
| One cheater, IFMA | 130 to 134 | 498 to 516 | 1,125 to 1,155 | 1,463 to 1,490 |
| A third cheats, IFMA | 191 to 204 | 1,041 to 1,053 | 3,128 to 3,259 | 3,901 to 3,965 |
| A third cheats, ADX | 197 to 208 | 1,212 to 1,282 | 3,825 to 3,915 | 4,874 to 4,937 |
| Roofline: ADX; IFMA | 82; 67 | 440; 260 | 1,270; 610 | |

The bold figures miss the aim. Dealing is 35, 120, 245 and 520 ms of each. A member of weight 25 among 200 members with 512 shares needs 226 to 229 ms,
or 1,147 to 1,159 without batches. With `purego`, one run at 512 took 818 ms.

**The roofline** counts multiplications only. A peer costs about 9,900: its key's square root and subgroup check, two Diffie-Hellman values, the ephemeral key's check and two proofs.
A commitment costs 61: 5 to decode, 45 in the combination, and 11 to decode and add it again for the result. Field multiplication is 69% of the ADX profile of verification and result, so
only fewer multiplications would help there.

## Checking shares

`BenchmarkChecks` in `internal/curve`, in ns per commitment at `t` = 334, with the decoding:

| | ADX | IFMA |
|---|---|---|
| Horner's rule for each dealing | 5,390 to 5,510 | 5,270 to 5,580 |
| Private random combination of 128 | 2,510 to 2,590 | 820 to 880 |
| Plain sum | 600 to 630 | 220 to 240 |

The **sum check** needs only the sum that the result needs anyway. By subtraction it would bring a member at 1,000 to about 0.95 s with ADX and 0.8 s with IFMA.
But a report would then vouch only for one set of dealers. That needs two more rules in the protocol: a second kind of report after any disqualification, and recovery of a sum over a
growing set of cheaters. One cheater would force the separate checks anyway. I chose the **combination**, which changes no rule, and serves versions 1 and 2. The price is
0.3 to 0.85 s at 1,000.

A combination is Pippenger's method across dealings, with affine additions that share an inversion: 6 multiplications instead of 11. The curve has six automorphisms that cost at most one
multiplication, so one bucket serves six digits instead of two. By counting, that needs 6.9 additions per commitment at 128 dealings instead of 8.6.

**Vector arithmetic** covers only the decoding and adding of commitments. It has no exceptional cases: the identity, an invalid point or two equal `x` send the
operation to the portable form. A dealer can cause that, and gains only the portable speed. Horner's rule and the per-peer work are not vectorized; the latter is now 0.65 of the 1.09 s.

**Finding cheaters.** Bisection, by counting, costs as much as checking every dealing, because small combinations are inefficient. Plain sums of random groups cost a fifth of a combination.
They are unsound, so they only suggest. One cheater then adds 2 to 10%. With a third cheating no search can help, and the cost is that of separate checks, the failed combination and the complaints.

**Not built.**
- The result's sum as a by-product of a window: about 150 ms at 1,000 with ADX. The caller would have to track batches and subtract unqualified dealers.
- Checking the ephemeral key's proof only before a complaint: about 80 µs per peer. Honest members would then disagree on whether a dealing is malformed.
- The constant term as the ephemeral key: one proof less, but the group key's secret parts would also be decryption keys, and I have no argument for that.

## Bytes

What a member receives per dealing at 512 members, the time for all at 25 Mbit/s, and the CPU time that the form adds:

| Form | Bytes | Seconds | CPU, ms | |
|---|---|---|---|---|
| Whole dealing | 33,088 | 5.4 | | |
| Whole, with `t-1` shares taken from their pads | 27,616 | 4.5 | Not measured | No: a part gains nothing, and the polynomial would depend on others' keys |
| Part: header and opening | 17,152 | 2.8 | 0 | **Built** |
| Part with a packed header | 11,680 | 1.9 | 46 to 52 | **Built** |
| Part with compressed points | 8,896 | 1.5 | 1,770 to 1,890, at 20 to 21 µs each | No: more than the member's whole budget |

Packing sends three `x` and the sum of three `y`, and the receiver solves for them with one shared inversion. I remember the idea from Khabbazian, Gulliver and Bhargava's double point compression, which I did not
open. It lies outside the signed bytes, so each link can choose, and a later form needs no new protocol version. Leaves of eight ciphertexts need 7 compression-function calls where single ones need 24.

## Security arguments

These are my own. They have had one [model-made review](cryptography-review.md).

1. **A batch.** Let `e_d` be the left side of dealing `d`'s share equation, a point of the prime-order group. If some `e_d` is not `O`, then for fixed other weights at most one value of its weight makes the sum `O`.
   A weight is uniform over more than 2^41.1 values: its digits are `a + b*lambda` with coordinates below half the radix, and the whole has coordinates below 2^64, which `lambda` keeps distinct.
   The sum is tested twice: whole, and without the errors that the search found. The search's randomness is independent of the weights. With 2^-64 for each dealing's own shares, that is below 2^-40.
2. **Leaked weights.** Multiplying by them takes variable time. They are drawn inside the call, whose inputs are fixed, and are not used again. An attacker gets one attempt per batch, and a failed one draws a valid complaint.
3. **Verdicts.** Valid shares satisfy every combination, so no honest dealer is ever accused. A judge of a complaint draws its own weights, so nobody can grind them, and it rejects a true complaint with probability 2^-64.
4. **Torsion.** Additions, the automorphisms and the cofactor clearing are endomorphisms of the whole curve that commute with the projection. Reducing a scalar modulo `r` changes only the torsion component.
5. **One Diffie-Hellman value for `w` shares.** Each pad hashes its share index, so the pads are independent for a random oracle. A complaint opens `w` shares of a dealer that is proven faulty, and knew them.
   The value is `e*X`, which that dealer could compute, because it proved knowledge of `e` for this ceremony, position and version.
6. **One key in all versions.** It is used for the same three purposes as before. Every hash that involves it has a tag with the version, or hashes a statement that has one. So no pad, nonce or ticket base repeats, even for one ceremony ID.
7. **Parts.** The tree's shape follows from the announcement, and leaves and nodes have different prefixes. Two parts with one digest are therefore from one dealing, or give a SHA-256 collision.
   A dealer can sign a root whose other leaves it never sends. The protocol must treat that as a withheld dealing for those members.
8. **Ranks.** A member's `w` ranks are hashes of one unique VRF output, so it can choose none of them.

## Can the tests fail?

I seeded 14 bugs, one at a time. Twelve were caught at once: equal weights for a member's shares, and for dealings; a search that trusts its sums; a pad without the share index; a digest without the dealer;
version 1's tags; a complaint judged by its first share; lanes without the curve, range or equal-`x` check; no subgroup check of keys; packing without its round trip.

The two that survived removed the subgroup checks from batches of signatures. A random torsion point fails the pairing anyway. One of order 13 passes once in 13 times, and
`TestComponentOfSmallOrderNeverPassesACombination` now catches both.
