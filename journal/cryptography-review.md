# Review of the new cryptography

This review is model-made: by a model that wrote none of the code, and no audit. It covers what `dkg`, `beacon`, `internal/curve` and `internal/dkg`
gained between commits 32be1b4 and b0a0f25, built with Go 1.27.3.

**Result.** I found no wrong result, no forgery and no leak of a secret. The findings are two gaps in the tests, one unstated precondition, and three
properties that a caller must know. No product code changed.

## Findings

| | Finding | Action |
|---|---|---|
| 1 | CI never compiled the portable files, which every Arm node runs, and nothing checked a new compiler's output for secret-dependent jumps | `.ci/steps/56-portable-arithmetic` and `test/constanttime` |
| 2 | No test of `dkg` had dealers that choose related polynomials. Three seeded bugs passed all its tests: no case for opposite points, lanes that ignore a zero denominator, and packing that checks only the error of its round trip | `TestChosenPolynomialsGetExactVerdictsAndSums` fails for each |
| 3 | A complaint depends only on the header. If a caller verifies a part whose ciphertexts a relay has altered, its complaint opens its real shares of an honest dealing, and `t` such shares give that dealer's secret. `ParsePart` stated the need for a signature; `ParseDealing` and `VerifyParts` did not | Stated there and in the manual. The package holds no signing keys, so it cannot enforce it |
| 4 | Bisection is slower than separate checks if a tenth or more of the members send invalid values (table below). It is bounded, and each call names those members | Not changed. The comments now say to omit them from all later calls |
| 5 | For a partial signature outside G2, `Aggregate` returns other bytes than the release: in 716 of 724 such cases. Either result verifies only if it is the one right signature, but an input can pass in one release and fail in the other | None. `verifier` checks the subgroup first, and the beacon falls back to separate checks |
| 6 | `PublicShares` accepts the identity as the signature of a share of 0, whose public key `Verify` refuses. A last dealer can make its own share 0, and the aggregate stays right | Stated in the comment |

One call at 1,000 members of weight 1 with `t` = 334, in ms, from one run on a shared machine:

| Invalid among 334 | 0 | 1 | 5 | 33 | 111 | 333 | Separate checks |
|---|---|---|---|---|---|---|---|
| `RecoverShares` | 10 | 100 | 344 | 970 | 1,860 | 2,377 | 585 to 625 |
| `FindInvalid` | 34 | 133 | 437 | 1,259 | 2,349 | 3,148 | 1,001 to 1,153 |

The worst ratio was 4.7, for `RecoverShares` with 50 invalid among 51.

## What I checked

**Arithmetic.** I read every formula and both assembly files for bounds, carries, aliasing and exceptional points. The subgroup check is exact, because
the endomorphism `x^2 + phi^2` has degree `r`. The lanes use only AVX-512 F and IFMA, and `x/sys/cpu` includes the operating system's support.

| Check | Result |
|---|---|
| The packages' tests: by default, with `purego`, with ADX and AVX-512 off, and on arm64 under QEMU | Pass |
| Property tests with 10,000 cases for the fields and secret scalars, and 1,500 for `curve` and `merkle`; 3.1 million inputs to four fuzz targets | Pass |
| gnark-crypto's vector multiplication and sum, which `Evaluator` newly uses, against its scalar code: 485 million products, half from carry-heavy words | Equal |
| Its multi-multiplication against Horner's rule: 506 polynomials of up to 4,096 equal, opposite, identity or torsion points | Equal up to torsion |
| One identity commitment in a combination of 128 dealings | 108 to 114 ms instead of 31 to 33; the portable form needs 103 to 106 |

**Secrets.** `test/constanttime` marks a scalar as uninitialized for Valgrind's Memcheck, which then reports every jump and address that depends on it. It reports none,
with the portable and the ADX multiplication, also for `GOAMD64=v3`. It caught four seeded leaks: a direct table lookup, a skipped zero digit, gnark-crypto's addition, and a branch
in the subtraction. It passed 40 of 40 runs with ten at a time on one core. The runtime's own build tag `valgrind` gave false reports when stacks moved; growing the stack first does not.

Once, with published values unmarked through an overlay, I followed a marked seed through key derivation, dealing, tickets, a batch with a complaint, sums, interpolation and signing. The only report was the
test whether a plaintext is below `r`, whose result the verdict publishes. For arm64 I listed the source lines of conditional jumps: all have public conditions.

**Versions 1 and 2.** A throwaway module linked the release's source beside this one, and compared them for six minutes on random committees of up to 20. Keys were also invalid or copied.
Dealings had flipped bits, flags, unreduced coordinates, torsion, identities, equal and opposite commitments, and wrong lengths. Bytes and verdicts were equal, except for finding 5:

| Compared | Count |
|---|---|
| Keys and proofs of possession; dealings | 8,040; 1,531 |
| Verdicts with their share or complaint; verdicts of `VerifyParts` against the release's single ones | 32,160; 21,756 |
| Judged complaints; checked reveals | 128,640; 32,160 |
| Public polynomials, tickets and recoveries, each | 3,148 |
| Signatures, also under scalars near 0, `r` and powers of `x`; verifications; aggregations | 19,558; 58,674; 19,558 |

**Version 3.** I derived the [eight arguments](weighted-dkg.md#security-arguments) again from the code. All hold, with these remarks.

1. A digit is `(m, 0)`, `(0, m)` or `(-m, -m)` up to sign, so two digits differ by less than the radix. The set of errors that the search misses depends only on its shuffle and on the
   weights of the member's shares, so the second test is independent too. The bound is for one batch: a ceremony has members times batches of them.
2. The weights are drawn when the call's inputs are fixed, provided that nobody modifies a part's retained bytes.
3. It needs finding 3's precondition. Member and judge use the same decoder, range check and equation, so they disagree only within the bounds.
4. `h` annihilates all torsion, and only residuals with a cleared cofactor are multiplied by a weight with the endomorphism.
5. The holder of a copied or related key cannot prove a complaint, so it cannot open the owner's shares.
6. Only the proof of possession is valid in all versions, by design. Separation between ceremonies rests on the ID alone: one ID with two sets of weights would deal the same polynomial to other holders.
7. Unpacking is injective, and the digest covers the unpacked header. An opening has one length and one encoding, so no node can pass as a leaf.
8. It assumes, as version 2 does, that keys are registered before the ceremony ID can be predicted.

The beacon's combinations check each point's subgroup, and the cofactor clearing that `VerifyRounds` postpones is linear. Every function that takes a peer's bytes checks their length first.
`ExtractPart`, `OpeningSize` and `ShareRange` panic on a position out of range, as documented, so the protocol must validate a position that a peer names.

## What stays unverified

- No ceremony uses version 3 yet. Its safety needs the caller to put the weights into the ceremony ID, and to verify the signature on every digest.
- A dealer can sign a root for which it never sends one member's leaf. That member can then neither complain nor ask for reveals. The protocol has to solve this.
- The bounds 2^-40 and 2^-64 are derived, not measured. There is no formal proof of the assembly, or of secrecy against adaptive corruption.
- Memcheck does not see instructions whose time depends on their operands, or speculation. Arm ran only under emulation, and nothing ran on macOS.
- The code relies on gnark-crypto's representation of field elements and on its `ClearCofactor`. An importer can select a newer version, and only v0.21.0 was run.
