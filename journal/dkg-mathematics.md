# DKG mathematics: what each shortcut gains

**Problem.** A member verifies 150 dealings of 52 to 101 commitments. The target is a quarter of drand/kyber's CPU time,
about 0.3 s at t = 52. gnark-crypto's own benchmarks gave 0.11 ms per scalar multiplication and 0.04 ms per cofactor
clearing, and a subgroup check is two clearings. 7,800 subgroup checks alone exceed the target.

**Method.** The dealing's bytes had to be frozen early, so the first version already had every optimization, chosen by
counting doublings. Each gain was measured afterwards by undoing one change in a copy. All variants ran alternately on
one core of a shared AMD EPYC, 25 times each, at n = 150, t = 52 and share index 149. Differences under about 5 ms are noise.

| Variant | Min | Median | Max (ms) | Own gain of the change |
|---|---|---|---|---|
| Product | 143 | 148 | 188 | |
| Subgroup check on each commitment | 508 | 544 | 657 | 396 |
| The same, and compressed commitments | 613 | 654 | 823 | 110 more |
| Horner's rule with the library's multiplication (one inversion per step) | 179 | 191 | 263 | 43 |
| No 96 KiB table of generator multiples | 165 | 176 | 267 | 28 |
| Full-width challenges | 152 | 158 | 246 | 10 |
| Plain 128-bit challenges instead of `a + b*lambda` | 146 | 154 | 208 | 6 of those 10 |
| Compressed ephemeral key | 141 | 152 | 194 | noise |
| Binary instead of signed digits of the index | 141 | 151 | 235 | none at 149; 22 at index 127 (161 against 139) |
| Full-width blinding factor | 147 | 159 | 188 | 11 |
| No blinding | 130 | 140 | 169 | blinding costs 8 |

The decoding variants add the omitted operation to the product's code and keep its bytes. The price of uncompressed
commitments is 2.5 KB more per dealing.

**Wrong guesses and pitfalls.**
- I expected decompression to cost about half as much as the subgroup check. A square root is 14 µs against 51 µs, so
  sending the ephemeral key uncompressed gains nothing measurable. It stays because the dealing then has one point decoder.
- A plain 128-bit challenge does not halve the multiplication. GLV already splits a scalar into two 128-bit halves, so it
  saves only additions. `a + b*lambda` splits into two 64-bit halves and does save the doublings.
- AVX-512 looked like a risk for the ratio. gnark-crypto's six-word field has no vector code. ADX is what matters:
  with all optional instructions off the ratio goes from 0.13 to 0.19.

**Roofline.** At index 1 Horner's rule needs no doubling, and the ceremony takes 114 ms, so the index costs only 34 ms.
Per dealing the rest is two Diffie-Hellman multiplications (deal and decrypt), two subgroup checks, two clearings and two
half-length multiplications: about 770 doublings that the protocol requires. Going lower needs faster field arithmetic.
The total is 0.04% of the burn, so I stopped.

**Rejected without building.**
- Checking only the sum of all shares: two dealers can cancel each other's errors, and a member would then lack a valid
  share to reveal for recovery.
- A random linear combination across dealings: its 128-bit weights cost more per commitment than an 8-bit index, and it
  delays complaints until the batch is full.
- One combined proof for both secrets: it saves about 64 doublings of 1,200 and needs its own argument.

**Can the tests fail?** Thirteen bugs were seeded one at a time, and each was caught:

| Seeded bug | Caught by, among others |
|---|---|
| No on-curve check; no ephemeral-key proof; no constant-term proof | `TestMalformedDealingIsProvenWithoutDecryption` |
| (0, 0) accepted as the identity | `FuzzDecodeCurvePoint` |
| Share equation not cleared; constant term not cleared | `TestAnyThresholdSharesRecoverAnyShare` |
| Aggregate not projected | `TestTorsionChangesNeitherSharesNorGroupKey` |
| Ephemeral key not checked | `TestEphemeralKeyWithValidProofMustBeNonIdentitySubgroupPoint` |
| Diffie-Hellman value not checked (13 of 30 forgeries then pass) | `TestForgedComplaintWithTorsionIsRejected` |
| Identity accepted as an encryption key | `TestMemberWithInvalidKeyGetsNoShareAndBlocksNobody` |
| Complaint proof not checked | `TestFalseComplaintsAreRejected` |
| Pad without the recipient's index | `TestCopiedKeyGetsIndependentPad` |
| Nonce without the statement | `TestProofAndNonceBindTheWholeStatement` |

The two subgroup bugs were caught only by tests that forge a matching proof. Moving a point out of the subgroup in a
finished message also breaks its proof, so such a test passes with the subgroup check removed.

## Review at c913189

A model that wrote none of the code [read it briefly](agreement.md#review-at-c913189). The test failed before its fix.

| Defect | Fix | Test |
|---|---|---|
| Nodes accept signatures under small-order keys, and the JavaScript verifier rejected them. One member could make served certificates fail there. | ZIP-215; the rule is documented, and `TestSignaturesUnderSmallOrderKeysVerify` pins Go's behaviour | `certificate.test.js` |

Found sound by reading, with excerpts of gnark-crypto 0.22.0, and the source:

- **DKG.** Proofs bind the ceremony, the prover and the whole statement. A complaint reveals a Diffie-Hellman value only
  for an ephemeral key whose dealer proved knowledge of it. Shares are revealed only for a qualified dealing that is
  proven faulty. A copied encryption key gives neither a share nor a valid complaint. The five cofactor conditions hold.
- **gnark-crypto.** `ClearCofactor` is an addition chain without GLV. Decoding rejects invalid flags, non-canonical
  coordinates and non-residues, also with `NoSubgroupChecks`.
- Joint-Feldman: only the abstract and opening of Gennaro, Jarecki, Krawczyk and Rabin (1999). The comparison with that
  protocol is from memory. ePrint 2021/005 was not opened.

## Spread of the figures

At ef870b9 the ratio to kyber at t = 52 was 0.22 (0.256 against 1.15 s), 0.23 on a second machine, and 0.18 to 0.26 in four series of five runs. At 224173e on a
saturated machine it was 0.24, with both libraries 40 to 50% slower. The timing test's control with a fixed random scalar gave -75 at the first commit, where the
three constant-time operations stayed within 1.0, and only -3.3 at the second.

On three idle machines 9310985 gave 0.21 to 0.24, with times close to those of the saturated one. Its single operations differed from 1fc052b's by up to 60%,
without a consistent sign. `BenchmarkMember` at 150 took 0.46, 0.35 and 0.46 s against 0.42, 0.33 and 0.36 s, and at 1,000 3.1, 2.8 and 3.5 s against 3.3, 3.2 and 3.1 s.
