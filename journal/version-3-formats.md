# The formats of protocol version 3

Version 3 needs weights, the time of the announcement and threshold dealers in the announcement, and signers that count by weight in the
certificate. Versions 1 and 2 are frozen, and must share the code. These are design choices, not measurements; only the sizes are counted.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do weights live in Go? | `Announcement.Weights`, beside `Members`, and `members[].weight` in JSON | A field of `Validator`: registries compare and hash that type, and a weight belongs to one epoch. |
| How are versions separated? | The ceremony ID has the version, and every signature covers the ID. The tags stay `/v1`. | New tags: a second mechanism for the same property, and a branch in every implementation. |
| How does a certificate name a member? | By its first share. The binary form and the result digest are version 2's. | By position: the API would have two meanings of `share_index`. Any share of the member: it could then count once per share. |
| Does a member sign once per share? | Once. The verifier adds its weight. | Once per share: up to 270 kB of signatures, and a check for each. |
| What does a dealer sign? | Its digest as `subject`, with the hash of an empty body | The digest in place of the body's hash: a message's hash would then need the session and a hash tree. Guessing the version from a non-zero `subject`: evidence of version 1 with such a dealing is valid today. |
| How do ties in the dealers' rank rotate? | Within each weight, by the ID modulo the tie's size | One rotation over all positions: of two adjacent members with one weight, the second would lead in one epoch of `n`. |
| What if `weight: 1` or `dealers: "all"` is stated in version 2? | An error | Accepting a default: older nodes refuse the field, so a mixed network would disagree on whether the epoch exists. |

**The body is unsigned.** Anyone can attach another body to a dealer's signature. A verifier that skipped the digest would convict an honest dealer with an
invalid body, or an honest complainer with a valid one. Both are test vectors. Evidence still carries the whole dealing, because dealings travel whole.

**The rank does not matter to a certificate.** "Below `t` without the lowest-ranked dealer" needs only that dealer's weight, and that is the lightest one's. So other
implementations need the rotation only for `absent`. A certificate cannot show that no higher-ranked dealing was ignored; the voters enforce that.

## Sizes at 2,000 members and 4,096 shares

| Item | Default `t` | `t = q` | Limit |
|---|---|---|---|
| Binary certificate | 201,649 B | 267,169 B | A gossip frame had 262,144 B, so the second needed a change. |
| Dealing | 262,400 B | 393,440 B | Evidence with two has at most 1 MiB. |

The indented JSON of the largest announcement and certificate fits the 1 MiB of a request, which a test checks.

## The chain's switch

`protocol_version` is a parameter, and freezes with the stakes. Otherwise a change after the seed is public would choose between two known committees.
A missing value selects 3; the example's migration writes 2, because a running chain must not change its announcements with an upgrade.
The first version refused a weight above `f` only after the draw. A new chain with one dominant stake then froze stakes that no seed could use, and kept them
whatever the validators did later. The freeze now refuses a stake that expects more than `f` seats; all other stakes have valid draws.
Five seats among seven equal stakes give `f = 1`, so only 15% of the draws would be valid. The example's default is therefore two and a half seats per validator.

## Test networks

The stake of rank `r` is proportional to `1/(r+4)`: of 1,000 validators the largest has 4%, and the first 20 have a third. With `1/(r+1)` the largest of 10 would hold
more than a third, and no draw would be valid. A fault takes members in order while they fit into `f`, so it can stay a little below `f`; the run prints its weight.
A measured run draws once, and a joining member inherits a weight, so that all handovers of a run have one limit.

One run each, as a check and not as a benchmark: 512 seats (`f` = 170) among 32 validators, a burn of 10 ms, and three cores of a busy machine. All members got
their shares, and the history checker found no violation.

| Dealers | Killed before the ceremony | Agreed dealers | The same in the next epoch, without a fault |
|---|---|---|---|
| All | The heaviest: 4 of weight 167 | 28 | 32 |
| All | The lightest: 18 of weight 158 | 14 | 32 |
| Threshold | The heaviest | 9 | 5 |
| Threshold | The lightest | 5 | 5 |

```sh
tuvara devnet --validators 32 --total-weight 512 --dealers threshold --faults kill-heaviest --burn 10ms --churn 2 \
  --dealing-window 3s --complaint-window 2s --beacon-period chain
```
