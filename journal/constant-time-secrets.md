# Constant-time secret scalars

This replaces the decision in [scalar-blinding.md](scalar-blinding.md). [secret-arithmetic.md](secret-arithmetic.md) replaced circl in turn.

**Problem.** Blinding covered the long-term secrets only. The share check indexed a 96 KiB table by the digits of secret
shares, whose sum is the member's share of the key, and dealing ran GLV on one unblinded scalar 150 times. The cause was that
secret and public scalars had one type, so each call site chose its own protection. No test measured time.

**Decision.** `secret.Scalar` wraps circl's scalar and has no variable-time operation. The golden vectors passed unchanged on
the first run.

Pitfalls found by reading circl's source:

- `Scalar.SetBytes` uses `math/big`, and `UnmarshalBinary` compares with the order in a loop that exits early. Decoding
  therefore folds 64-bit words with `Mul` and `Add`, and tests canonicity by encoding again.
- `G1.SetBytes` always checks the subgroup, at about half the cost of a multiplication, and there is no other way to import a point.
- circl v1.7.0 marks the package as deprecated because pairings are not post-quantum. Its multiplication is unchanged from v1.6.3.

**Cost.** Minimum of 12 alternating runs on a loaded machine, at n = 150 and t = 52. Runs of one binary varied by a factor
of 2 and there were no hardware counters, so differences under about 10% are uncertain.

| Variant | Deal | Verify one dealing | Verdict |
|---|---|---|---|
| Blinding and table (one run) | 24 ms | 0.68 ms | Leaks |
| circl, and both libraries check each key's subgroup (commit f23b613) | 77 ms | 1.17 ms | |
| Only circl checks it | 62 ms | 0.95 ms | **Chosen.** Counting operations predicts only 7 ms and 0.05 ms of this gain |
| The same, with the old table for the two public proof responses | 58 ms | 0.92 ms | At most 8% by counting; not worth a table that a later change could hand a secret |

A profile of one verification: circl 44%, Horner's rule 23%, the two proofs 22%. A ceremony needs about 500 constant-time
multiplications of 0.19 ms and 300 imports, so about 0.13 s is the floor with this library.

Not built: casting coordinates into circl's private point type with `unsafe` would save the imports, about 30 ms, but a
chain's own `go.mod` selects the circl version. A constant-time comb for the generator needs a conditional move that circl
does not export, and would be hand-written secret arithmetic again. Both were [built later, and removed again](member-cost.md#second-attempt-the-fixed-cost-per-peer).

**Wrong guess.** I expected the ratio to drand/kyber to be independent of load. circl's portable Go slows down more than
kyber's assembly on a busy machine, so the ratio at t = 52 moved between 0.18 and 0.26 from run to run.

**Evidence.** `bench/timingleak` finds gnark-crypto's leak with |t| of 75 to 800, and none in the new code (|t| at most 1.7).
It measures whole operations from the same process, so it says nothing about cache traces; those rest on circl's source.

## Review at c913189

A model that wrote none of the code [read it briefly](agreement.md#review-at-c913189). Open at that commit, before this decision:

- Scalar multiplication is blinded, not constant-time, and the dealer's scalars are not blinded. Leakage was not measured.
