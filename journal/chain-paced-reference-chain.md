# The reference chain on chain-paced epochs

**Problem.** The [first design](reference-chain.md) gave block `H` the first clock round after the time of block `H+2`, and claimed
that proposers could only delay a value. Tests on a copy of 1fc052b refuted that, and showed that the code was unfit to copy:

| Test | 1fc052b | Now |
|---|---|---|
| Include or omit the certificate after a halt | One of two rounds, both public | `TestCertificateAfterHaltSelectsNoValue` |
| Select the precommits that set block time | One of two rounds, one public 1.9 s before the proposal times out | `TestBlockTimeSelectsNoValue` |
| 2 of 7 validators backdate precommits | A round that was public 9m57s before its block was final | `TestBackdatedLaterBlocksSelectNoValue` |
| Encode, decode and encode the state | 5,504 bytes became 5,574 | `TestStateSyncAcceptsOnlyTheVerifiedState`; every block of the random proposers |
| First epoch at height 5,200,791 | 2,067 MiB allocated | `TestLargeInitialHeightAllocatesNoMore` |
| Propose while the sidecar does not answer | 500 ms | `TestProposerNeverWaitsForRound` |

## Which block a new key starts with

| Option | Result |
|---|---|
| The certificate's own block | Not built. One block faster, and as safe by argument, since both rounds are secret. But a transaction would then change its own block's round. |
| The next block | **Chosen.** Round 1 was released 2 blocks after the key in 43 of 47 handovers, and 3 in the others. |

The blocks before the first key each get their own round of it. One shared round would have made one transaction produce any
number of values, and the backlog after an outage needs the catch-up anyway.

## Ways to discard a committee

Fixing the value was the easy part. A proposer also knows a selected committee before it is announced, and could have it replaced.

| Timeout rule | Result |
|---|---|
| Cancel at a block time | The first proposer after a halt omits the certificate. |
| Sum the power of `proposer_address` since the deadline | My first plan. CometBFT v0.38.27's `validateBlock` checks only that the address is some validator's, so a proposer can name the largest ones. It also counts proposers whose sidecar is down. |
| Reject a cancelling proposal while holding the certificate | Not built: `ProcessProposal` would depend on local state, which risks a halt. |
| Signed votes through the mempool | Not built: one proposer could collect its accomplices' votes and that of one sidecar that has just restarted. |
| A signed vote by the proposer, one per block | **Chosen.** It took 2 to 3 s among 10 validators. With 2,000 equal ones it takes 667 blocks, but only if no failure certificate forms. |

The second way needs no omission. The first block after a halt has the old time, so its proposer can include the selecting round
and announce a deadline that has passed. The members abort, and the chain draws again. Two attempts for every committee would add
30 minutes to each real failure. Instead, a committee gets another attempt only if block time jumped while it was undecided, and
no cancellation is accepted before block time has reached the deadline, so the jump cannot be hidden until afterwards.

## Proving a share

The sidecar needed nothing new: `sign` hashes into another domain than rounds. One challenge per epoch would have credited
absent members, because `t` partial signatures on one message determine all others. The challenge has the share index.

## Measurements

Three networks at once on three cores, on a machine with a load average of 70 to 110, had 97.0 to 97.7% of the values in the next
block, at `timeout_commit` 700 ms and 1.15 s per block; at 900 ms, 99.3 to 100%. Nearly all misses at 700 ms were during a ceremony,
and one handover took 5 blocks to the inclusion of round 1. I take that for CPU contention among 60 processes: one network at a
time missed none. [The current figures](../docs/integrate/reference-chain.md#measurements) are from those runs.

## Failures and wrong guesses

- I started the sidecar's reconciler at the end of block sync, so that a replay would not make it burn for ended epochs. The
  process test still burnt for 6 of 13. CometBFT ignores peers that lack the next block, such as a state-synced one, and then counts as
  caught up. The node now waits until it has reached one peer's consensus height. Without any such wait, a fast replay of 8 epochs
  burnt 1.0 s in all, where one share costs 1.4 s: the sidecar stops when it learns that an epoch has ended.
- I expected a failure certificate from 3 or 4 running members of 7. None came in two minutes: a member dials for 20 s before it
  aborts, and timeout votes had cancelled each 8 s ceremony by then. The test now halts the chain to get one.
- Of 14 bugs seeded into the application, one survived: the outgoing epoch's release kept growing after the handover. It now has a test.

## Review

A model that wrote none of this code read the application and ran directed tests. With at most `f` malicious members it found no way
to choose or foresee a value, to make app hashes differ, or to get unearned credit. It fixed these:

| Finding | Fix | Test |
|---|---|---|
| One block interval above the halt threshold repeated a failed committee. By CometBFT's default timeouts, three consecutive silent proposers take 15 s, the default threshold, in every rotation. A committee without a quorum was then never replaced. | Sum the excess over the threshold, and retry only above half of the ceremony timeout. A limit on the attempts would have let repeated halts discard a committee. | `TestSlowBlocksDoNotKeepFailedCommittee` |
| After a halt that began after the deadline, the first proposer chose between the known committee and a new selection. | Such a halt does not count. | `TestHaltAfterDeadlineGivesNoChoiceBetweenRetryAndSelection` |
| Selection ignored voting power: 14 accounts with 2% of it could sign alone in 913 of 1,000 committees of 4. | Draw each seat by voting power. | `TestManySmallAccountsRarelyHoldThresholdOfSeats` |
| Generated networks had voting power 1, at which `f` validators backdate blocks and so can hide a halt. | Voting power 10. | `TestFaultyValidatorsCannotBackdateBlock` |
| A leave could have any body, so one account could fill the blocks of honest proposers. | It has none. | `TestLeaveHasNoBody` |
| The genesis file allowed 20,000 validators, but CometBFT refuses vote bitmaps above 10,000 (read, not run). | That is the limit. | `TestInvalidGenesisIsRefused` |

The tests of the first design had two checks that their replacements lacked, and that are back: a success certificate does not reverse
a failure certificate, and every sidecar serves the blocks' values. An announcement whose deadline has already passed is tested only
in the application, because separate processes cannot be halted at a given block.

Left alone:

- Just under a third of the voting power gets `t` seats in 39% of the committees of 150. No rule of the chain changes that; the guide has the figures.
- The committees before the first key are public, so `f+1` members of one know which one follows if they fail it.
- `CheckTx` verifies a share proof under the lock that consensus uses, and anybody can send an invalid one. An account can also sign
  one leave in any number of ways, and fill the mempool until one is included. Both need the fees and sentry nodes of a real chain.
- A peer that claims a low height starts the sidecar during a replay. That costs burns, and releases nothing early.
