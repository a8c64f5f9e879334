# Ed25519 with a table per member

## Problem

A member of 1,000 checks about 6,700 signatures before its key, which took 0.48 of 3.9 CPU-seconds. Five of seven lie in the serial steps after the dealings. A verdict must be that of
`crypto/ed25519`, because a chain checks the same signatures with it.

## Options

| Option | Gain | Verdict |
|---|---|---|
| **Split both scalars into eight limbs, with their base points in a table** | A check takes 29 µs instead of 50, and the table 37 µs and 2.5 kB, during the lead time | Chosen. It computes the same integer multiples, so torsion changes nothing. The points' arithmetic is `filippo.io/edwards25519`, the standard library's source. |
| The same with own mixed-addition formulas | About 22 µs, by counting multiplications | Own formulas in a consensus rule, for 0.04 s |
| Batches | None beyond the table, by counting: each needs a square root for R | They also need the cofactored rule. |
| No check of a vote after a quorum or a decision | A third of four signatures: 0.04 s with the tables, by counting | Those votes are the evidence of double signing. |
| No check of a vote that its author's connection delivers | Nearly all | The member could count a quorum that it cannot show to others. |
| Checks outside the serial core | None on one core, which is the measured case | It would check duplicates, which admission refuses first. |

[The earlier attempt](member-cost.md) refused a second library for 2 to 3%. The rest has shrunk since, and this one adds no formula.

## Result

In the profile at 1,000, checks fell from 0.48 to 0.28 s, plus 0.04 s for the tables. Whole runs gave 3.44, 3.45, 3.00 before 3e9e4c3 and 3.54, 3.19, 2.99 with it, so the gain is
within their noise. I had counted 49% of the time, and got 57%.

The tests compare both implementations on every flipped bit, on all 14 encodings of the points of small order, and on keys and commitments with each torsion component.
