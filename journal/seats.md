# Seats from stake

## The draw

| Option | Verdict |
|---|---|
| One seat per validator | 20% of a Solana-like stake, split, exceeds `f` of 150 seats in 1.5% of the epochs. It stays as `DrawMembers` until nodes accept weights. |
| Draw every seat independently | Fair under any split, but the large validators' weights vary for no benefit. |
| Largest remainders, or remainders without replacement | A coalition gains by choosing its remainders. |
| **Whole seats outright, and the rest independently from the remainders** | Chosen. |

The whole seats of the honest validators narrow the coalition's distribution. The chance that a split coalition exceeds `f` of 512 seats, from `tuvara seats`:

| Stakes | Members | Heaviest members that reach `t` | 20% | 25% | 30% |
|---|---|---|---|---|---|
| Every seat drawn | | | 8.5e-13 | 1.3e-05 | 0.053 |
| Solana, epoch 780; 1,283 validators | 225.6 | 20.1 | 2.8e-17 | 2.8e-07 | 0.026 |
| Cosmos Hub; 180 validators | 119.6 | 7.0 | 9.1e-30 | 1.6e-10 | 0.0096 |

Against 20,000 real draws, with 30% of the stake split into 1,000 validators, the coalition exceeded `f` 483 times beside Solana's stakes (predicted: 515), and 210 times beside the Hub's (191).
Both are within 1.4 standard deviations.

The example took a 256-bit hash modulo the total, which is biased once stakes are near that size: the lowest third of `3 * 2^254` gets half of the samples. Rejection takes at most two attempts on average.
Go's `crypto/rand.Int` and `math/rand` do not promise their bytes, so the stream is specified.

## Stake files

The first reader skipped any line without a digit before the first stake, as a header. Files saved in other ways showed that it then dropped a first stake of `NaN` or `n/a` silently, and took a
spreadsheet's `#DIV/0!` for a comment. A header now needs a known word. `1.234` is a fraction in one locale and a thousand in another, so it is refused unless another line decides.
