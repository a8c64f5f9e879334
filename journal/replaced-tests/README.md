# Review of the replaced tests

This review is model-made, by a reviewer that wrote none of the changes. It compares the lists in this directory with the changes since 32be1b4.

## Findings

| Finding | Result |
|---|---|
| `TestProxyQueryFloodDoesNotStopRestartedMember` had no successor, although only its flood belonged to the replaced rule. Its scenario now fails: `f` silent peers keep a restarted member with one honest link from voting. | Restored as the expected failure [catch-up-1](../bugs/catch-up-1-silent-peers-block-catch-up.md). **Open.** |
| No test opened a database of 7b5b1aa. | Captured. `TestDatabaseOfThirdReleaseOpensWhole` passes. |
| `test/promises` now confirms the takeover of every old disk that also moves. So it no longer runs an old disk on a new address without an operator; `gossipsim` does. | Listed. **Open.** |
| The rendezvous stayed, but lost its seeded bug. | `standby/no_rendezvous` |
| The lists lacked the upgrade and transport tests, two deleted models, six seeded bugs, and half of the change to `isPastDeadline`. | Added; see also [upgrade.md](upgrade.md). |

## Checked

- All 217 names of removed `Test` and `Fuzz` functions are listed, and each successor that a list names exists. I read the change of every test function that no list names.
- All 71 seeded bugs that I ran were detected: the new and changed ones, and a few others.
- `deadcode -test -tags e2e` finds no dead function in the root module. It names only `sim.SelectDefaultTests`, which builds without that tag use.

These changes followed a failure. I judged them by reading.

| Change | Judgement |
|---|---|
| `mayWaitForClocks` omits members in standby | Right: they have no mesh, so they are no connected clocks. It omits them from both counts, which can also make the check stricter. |
| A directory is excluded only once it has stored its replacement | Right: before that sync it equals a machine that was off. The test's condition is wider, because it skips a process with any pending write. |
| `lostDiskDuring` attributes an abort to a spare only in its own transcript | Right: both machines have one ID. It is narrower, because a transcript of the spare is only certain to be read once, before the heal. |
| `expectNoRound` accepts 404 | Right: it then requires the successor's success certificate on that node. |
| The replay test pauses the other members | It still tests the rule, because it counts the burns 3 s after they resume. |
| Two failover tests allow one exit from standby | Right: the new directory's own takeover uses it up. |

The changed checkers of `ceremonysim`, `beaconsim`, `gossipsim` and `history` mostly state promises. Three parts repeat a mechanism: `checkCatchUp` has the rule's counts and its 20 s,
`hasMajorityToAbort` trusts the member's stored `may_abort`, and `gossipsim`'s "durable tenure" reads the disk with the product's `LoadHistory`. A wrong rule would pass these.
A truncated history now passes with a warning, so a caller that needs a whole one must read `TruncatedFiles`.

## Not checked

- No network of processes ran: not `test/promises`, `test/process`, `test/discovery`, the rolling upgrade or the devnet scenarios.
- I did not compare most removed tests of `gossipsim`, `beaconsim`, `epochs` and the reference chain with their successors assertion by assertion, or read every changed test helper.
- Of `spec/`, I read only the list of mutations. I did not replay the seeds that had failed, or search the other modules for dead code.

## Changed after this review

- `test/page`: "shows a failed epoch" starts a majority instead of `f+1` members, and also waits for the state `failed`.
- `TestFailedEpochNeedsAttentionButLeavesTheNodeReady`, `TestReturningMemberNamesTheMissingMembersOfAFailure` and `TestListEpochsFollowsALateCertificate` failed under the race detector. They
  began the ceremony before a new directory had looked up its record, and such a directory never aborts. They now wait for that lookup. Their assertions and limits are unchanged.
- Three tests of a full disk run in their own process, because the limit on file sizes also failed the log of `go test`.
- `test/promises` failed with seed 3572761637 through two mistakes of its own. The seed node was the one that the scenario cuts off, so it could not show the spare's record; it is now
  another seed. And `lostDiskDuring` compared the spare's index with that of an unused key, so it blamed the spare for the original machine's abort; it now finds the spare by its ID.

## Second review

Also model-made, by a reviewer that wrote none of these changes. It read them at 2d4d3f4 and 807d25c.

| Change | As strict as before? |
|---|---|
| The page's failed epoch | Yes, and it adds the state. But no browser test shows `timed_out`. |
| The three tests that wait for the lookup | Yes. They need 3 of 5 or 7 of 11 members to abort, which is no quorum, so a directory that became active after `ceremony_start` does not vote. G4 promises no certificate then. |
| The three tests of a full disk | Yes. The parent requires the child's `PASS` line, so a skip or an unmatched name fails. |
| `TestIsVotingOnlyWhileCeremonyRuns` expects true in standby | Right for the new rule, but weaker: nothing then required false of a spare in standby. With that bug planted, the tests of tenure and standby in `ceremony` and `ceremonyrunner` passed. `TestStandbyIsVotingOnlyWithTenure` now fails on it. |
| `beaconsim`'s checker after seed 148 | The same with equal weights. With uneven ones it excuses more than a plain sum would. If at most `f` of the clocks are behind, it excuses a round only if the other signers weigh less than `t` and those clocks are half of what the heaviest signer sees. G9 states that limit, which versions 1 and 2 lack. |
| ends-16 | The test is unchanged, but proves less than its name. It passes because equal weights kept their random numbers, not because of a fix. Before the weights, I too found the failure with seeds 9 and 32 of 40. The bug is open, in the README, and has an expected failure. |
| The checkers of `ceremonysim` and `history` by weight | The same with every weight 1, and they now check each share. With threshold dealers, the claim to inclusion is narrower, as in G6. |
| [format.md](format.md) | Yes for the changed expectations. The devnet scenarios now run version 3, so few faults reach version 2 on real processes outside `test/promises`. |
| `TestSeedReplaysExactly` | The same seeds cover three versions, so versions 1 and 2 each get a third of them instead of half. |
| `test/promises`: another seed node | Yes. It changes only runs in which the first seed is the node that fails over, and keeps every goal and timeout. |
| `test/promises`: `lostDiskDuring` finds the spare by ID | Right, and narrower in effect: the exemption that the first review accepted had never applied. A spare's abort counts in its own transcript, which is read once before the heal. Afterwards that transcript can hold the original's abort, so a false report remains possible. No corrupted record tests this assertion. |
| `TestNewDirectoryLearnsOfEarlierRecordAfterEmptyLookup` delivers an inventory itself | Weaker alone, because it no longer shows that the record arrives. With `TestEmptyDirectoriesLearnOfEarlierRecordsInSync` it covers the rule: that test failed when I removed the attachment. |
| `spec/failover.pml` | `oneDirectoryVotes` is stricter. `voterKeepsVote` is weaker only for the later directory, once it has seen an earlier record; that is the new rule. |

I did not read the changed attack strategies of `ceremonysim`, or the fixtures of `chainstate` and the reference chain.

## Third review

Also model-made. The reviewer wrote none of these changes, except the last row's. It read every changed or removed line of the tests and CI steps from 0d262b3 to e5f67672, and ran no old test.
The lists are [agree](agree.md), [cost](cost.md), [operators](operators.md), [repair](repair.md), [rounds](rounds.md), [slices](slices.md), [spread](spread.md) and [transport](transport.md).
The earlier list of the name `rounds.md` is now [round-files.md](round-files.md).

Two names of `Test` functions are gone, and both are listed with a successor. No seeded bug or mutation of a model is gone. The listed changes are as strict as before, or follow a replaced rule, with these remarks.

| Listed change | Judgement |
|---|---|
| `measurement.windowWait` | Weaker with threshold dealers: the delay that is compared with G12 no longer includes idle time within `dealing_window`. G12 allows that window. |
| The inclusion check counts only whole dealings | Weaker for members with parts, as G6 now is. |
| `TestNextProposerLearnsLockWithoutSync` and `withheld_fetch_replies` | Both changed after a failure, because their situation no longer arose. They add a fault and keep their assertions. |
| The expected failures K16 and ends-16 | Stricter: a fix must now pass 16 and 100 seeds. |
| `TestFramesAreClassifiedByTheirPayload` | It lost the case of a pushed dealing. |

These changes were in no list.

| Change | Judgement |
|---|---|
| `meshsim` allows two more dials for each peer beyond 1,000 | It follows the new rule of the dial budget, and is the same up to 1,000 peers. |
| A stalled stream in `ceremonysim` closes after `ReceiveTimeout` instead of `AcknowledgementTimeout` | It follows the transport's new rule, so the tests under load see fewer closed connections. |
| `TestUnansweredValueIsFetchedFromMoreThanFaultLimitVoters` only moved | Its rule, `f+1` voters within one hop, holds only for small lists now: `TestLargeValueIsFetchedInGrowingWaves` needs four hops for 75 of 134 voters at 400 members. The manual still promised one hop, and is corrected. No test checks G12 with silent voters at that size. |
| `ceremonysim` has further strategies in all versions | Each seed of versions 1 and 2 has another scenario too. |
| `TestMemberGetsBothKeysAmongScriptedPeers` runs version 3 | The benchmark's version 2 has no test. |
| `.ci/steps/55-vulnerabilities` accepts GO-2026-5932 | Only in the new module `cosmos`, and only if it is the one finding. |
| `TestOwnReportSufficesOnlyIfQuorumNeedsEveryRunningMember` shares its setup with a new test | The assertions are the same. |

A second model read the later change of `TestHonestProcessesAgreeOnKey` (2b11f3fd, f35a0586). That test failed because two strategies never reached a lottery. Its setup and timing changed, and it still
requires one key on all honest nodes, and that each strategy has acted.

The lists after b7c8c32d are checked in the [third review of the cryptography](../cryptography-review.md#changed-tests).
