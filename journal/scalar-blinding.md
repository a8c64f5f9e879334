# Timing leaks on long-term secrets

**Problem.** gnark-crypto's `mulGLV` splits the scalar with `math/big` and branches on every signed digit. A member
multiplies its long-term encryption secret by 150 points per epoch, some chosen by malicious dealers, and its share by a
known point every round, at a moment that peers know. Complaint nonces matter too: a few known bits of many nonces give
the secret.

| Option | Cost per ceremony | Verdict |
|---|---|---|
| No protection | 0 | The same scalar can be timed without limit |
| Add a random multiple of `r` | not measured | Useless here: the GLV split reduces modulo the lattice, which removes the multiple |
| Additive split, `b*P + (x-b)*P` | not built; two full multiplications | Both run on the attacker's point |
| `(x/b) * (b*P)` with a full-width `b` | 19 ms | Randomizes the scalar and the point |
| The same with a 128-bit `b` of the form `a + c*lambda` | 8 ms | **Chosen** for G1 |
| A constant-time library (circl) for these operations | not built | A second curve implementation in the product; kyber on it is 2.4 to 3.6 times slower than on kilic |

Signing on G2 happens once per round, so it uses the simpler full-width factor.

The dealer's coefficients and ephemeral secret are not blinded. A remote observer gets one timing of the whole dealing
per process start, and blinding 150 more multiplications would cost about as much again.

I did not measure leakage, with or without blinding: the argument is that no scalar repeats. It does not cover an attacker
who reads both factors from one cache trace. `docs/design/cryptography.md` states that limit.
