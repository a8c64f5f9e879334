# Signatures of weighted members, and batches

**Problem.** With one operation per share, a member of weight 25 needs 31 ms to sign a round, and 57 ms to be checked at `t` = 172. Backfill needs 1.4 ms per round.

Times are in ms, the range of three alternating runs of `go test -bench . ./beacon` on one core of a shared Xeon.

| `t` | 52 | 172 | 334 | 1,366 |
|---|---|---|---|---|
| Lagrange coefficients: before | 0.11 | 1.1 to 1.5 | 4.3 to 5.2 | 73 to 76 |
| With products in machine words | 0.03 to 0.04 | 0.21 to 0.33 | 0.66 to 0.68 | 11 to 13 |
| `Aggregate`: before | 7.2 to 7.4 | 20 to 21 | 38 to 63 | 192 to 215 |
| With those, and own multi-scalar multiplication | 4.9 to 5.5 | 17 to 22 | 29 to 34 | 113 to 115 |
| `AggregateMembers`, without the square roots | 2.5 to 2.6 | 8.7 to 8.8 | 14 to 15 | 50 to 53 |
| Verify a member of weight 25 | 5.1 to 5.3 | 7.9 to 9.0 | 11 | 28 to 30 |
| Find one invalid among `t` members of weight 1 | 28 to 30 | 76 to 93 | 132 to 153 | 553 to 591 |
| The same by checking each, computed from single operations | 85 | 400 | 1,100 | 13,000 |

**Aggregation.** The own multiplication splits each coefficient into four 64-bit digits with G2's endomorphism, and adds affine points in batches. By subtraction it gains 2 ms at 52, but only 2 at 172, where the worst
run was no faster. Half of what remains is square roots, which a receiver can take on arrival, or avoid with uncompressed points. The rest is about 40 additions per share. Eight lanes for G2 were not built.

**Signing.** One share takes 0.63 ms, and 25 take 5.3 to 5.6: they share the hash and a table of 8 blocks, which leaves 7 doublings per share instead of 63. Below six shares that table costs more than it saves.
So weight adds about 0.2 ms per share, and only signing ahead brings a weight of 25 within 2 ms of its release.

**Verification** combines signatures with 64-bit weights, and the commitments with the matching sums of powers. No share's public key is computed: all 4,096 would take about 30 s. Skipping the check of
a second half whose first half passed brought the search at 172 from 95 ms, in one run, to the figure above.

**Rounds.** A batch needs one pairing check and one cofactor clearing: 0.38 to 0.40 ms per round at 256, and 0.47 to 0.51 at 16. What remains is each round's two maps to the curve, square root and subgroup check. That check
cannot be batched with the same weights, because the cofactor has the factor 13.

**Cost.** A single `Verify` takes 1.41 to 1.45 ms instead of 1.37 to 1.40, for [the final exponentiation](module-requirements.md#a-fix-that-needs-a-newer-language-version).
