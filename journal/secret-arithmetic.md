# Secret arithmetic without circl

This replaces the library of [constant-time-secrets.md](constant-time-secrets.md), and reverses its refusal of own code.

**Problem.** circl v1.7.0 deprecates `bls12381` and its field package. It was also slow: two key imports, two Diffie-Hellman values and a generator
multiplication took 1.0 ms per peer, which is the whole budget for the mathematics at 150 members.

| Option | Verdict |
|---|---|
| Stay on circl | An importer's `go.mod` selects the version, so a removal there would break its build |
| gnark-crypto's field under own point formulas | Its README disclaims constant time, and `bench/timingleak` confirms that: a chain of its multiplications and additions gives t = -124 |
| blst | Needs a C compiler |
| Field code from the fiat-crypto generator | Verified, but it adds a generator outside Go's tools and has no Go assembly; circl's output of it is the deprecated package. Not tried |
| Encrypt to the Ed25519 identity key, with filippo.io/edwards25519 | Would save an estimated 0.25 ms per peer over the chosen option, in version 3 only. It needs a second group with its own proofs and complaints, and an argument for one key in TLS, signatures and decryption. Shares and commitments would still need secret BLS12-381 arithmetic. Not built |
| One Montgomery multiplication for both fields, and one comb for both groups | **Chosen.** Versions 1 and 2 gain too |

The field is 190 lines of Go and 75 of assembly. The scalar field uses the same six words, which wastes two and saves a second implementation.

**Method.** A scalar has four 64-bit digits in the radix `x`, the curve's parameter. In G2, `x*P` is an endomorphism. In G1 only `x^2*P` is, but the subgroup check
that every key needs computes `x*P` on its way. So a multiplication is 64 doublings and 64 additions from a table of 16 points, instead of 255 and 64. The table is public,
so variable-time affine code builds it. Only the division into digits, the lookup, the complete formulas and the last inversion see the secret.

| µs, three alternating runs | circl | Now |
|---|---|---|
| Check a key | 116 to 123 | 50 to 55 |
| Diffie-Hellman value | 254 to 267 | 107 to 108 |
| Multiple of the generator (16 tables, 3 doublings) | 257 to 260 | 70 to 73 |
| Partial signature, with its hash | 1,220 to 1,260 | 630 to 820 |
| Field multiplication: assembly; portable; gnark-crypto (one run) | | 43; 69; 42 ns |

A Diffie-Hellman value is about 1,900 multiplications, so 80 µs is its roofline. A quarter of them is the inversion. Sharing it between peers would save 3% of a member's
mathematics, and was not built.

**Evidence.**
- The frozen vectors passed unchanged. Property tests compare both multiplications with `math/big` on words that propagate carries, and the points with gnark-crypto's.
- `bench/timingleak` found |t| of at most 2.8 in seven operations, with assembly and with `purego`. Its controls gave 42 to 3,443, this time also for a fixed random scalar.
- I listed the source lines of all conditional jumps that Go 1.27.5 emits for both packages on amd64 and arm64. They are function entries, loops with public bounds,
  and tests of public values. The [review](cryptography-review.md) added a CI step for amd64. No measurement covers cache traces or Arm.

**Wrong guess.** I planned with 30 ns per field multiplication, and so expected 65 µs for a Diffie-Hellman value. This machine needs 42 ns, in gnark-crypto's assembly too.
