# Replacing a lost committee

## Problem

With 3 of 4 member sidecars gone and 5 other validators healthy, the reference chain reached block 268 with values stuck at 13. The next draw needed a value from the lost committee.

## Who declares the loss

A timeout alone lets proposers omit a public value until it is replaced, which is a choice of the value. So it takes the same votes as a cancellation: over a third of the stake, one
voter per block, each with a 503 for the round. A 404 or a dead sidecar is no vote. A node answers 503 only after 10 s, so the driver's usual timeout of 5 s would never have seen one.

A timeout since the last value would let a committee stay for ever with one round per timeout. So it runs until the whole backlog of its start is settled. It also
restarts when another epoch owes the oldest value, so that votes against one committee do not condemn its successor.

## The seed

| Option | What an attacker chooses |
|---|---|
| Current stakes, and the last value or a block hash | The members, by small delegations: the seed is known first. |
| The last selection's stakes, and the last value | One of many seeds, by the moment at which it stops the committee. |
| The last selection's stakes without the validators that have since gone | One of `2^k` committees, by leaving. |
| **The last selection's stakes and seed, and a counter** | Only whether to fail a replacement in which it has `f+1` seats. |

The last one is chosen. It has two costs. The replacements are known an epoch ahead, so they can be attacked; a pending selection stays, so a replacement soon hands over. And if most of the frozen
stake has gone for good, no replacement succeeds. An automatic new freeze would restore the first option, so that is `ResetSelection`, for governance.

## The waiting blocks

| Option | Verdict |
|---|---|
| Leave them without a value | Applications that wait for one would never finish. |
| Give all waiting blocks to a new epoch | If a healthy successor is already adopted, its public values would change. |
| **Give only the lost epoch's blocks the next unreleased rounds of the newest key** | Chosen. It needs a list of spans in place of one first height per epoch. The first key is the same case, with a lost epoch 0. |

The blocks move only when that key exists, so an outage that ends sooner changes no value. What remains is inherent: whoever can stop a committee and still computes its values chooses once between those and unknown ones.

## Checks

`TestAttackerChoosesNoMemberAndNoKnownValue` tries every sequence of eight kinds of step on the real code, from four stages of a handover. Its checker keeps its own record of stakes, rounds and releases.
All 56,753 branches up to depth 5 pass, with 5,485 replacements; CI runs depth 4. `TestAttackerChoosesNoSeatAndNoKnownValue` repeats it with
the 13 weighted seats of version 3: all 8,010 branches up to depth 4 pass, with 794 replacements.

Seven seeded bugs each fail it at depth 3: a replacement from current stakes; stakes read after the seed; a seed that depends on the height; votes of a quarter; reuse of released rounds; no
retry after a halt; a leave that is complete at once. The random simulation finds all but the votes of a quarter.

On real processes (nine validators, committee of 4, a value timeout of 3 s, blocks of 0.2 s), values resumed 27.3, 26.7, 27.4 and 47.0 s after the loss in four runs. The declaration took 16 s of that, which include the 10 s before a 503. Two in five replacements lack a quorum there, and each costs a ceremony timeout and its votes.
