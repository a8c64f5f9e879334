# W2: the simulator's delivery check was loosened

**Found by** a model that read the history of the tests.

Any blocked link disabled the timed check of clock-paced rounds, and a mesh that closed during a wait for clocks removed the limit. The check covers
the largest connected set of signers, and the second case has a limit of 60 s.

**Not changed: the wait of 20 s after a start.** It applies when at most `f` peers, or no majority, confirm a member's time. That member sees the same
as one whose clock is ahead and whose first connections are malicious. If it signed, `f` liars would hold `f+1` partial signatures of future rounds,
which is the threshold of a committee of `3f+1`. So the limit of 30 s stays for exactly those cases, and
`TestFirstPeersCannotConfirmClockThatIsAhead` requires the wait.

**Loosened again by 2778e91 and cd214a5.** Members whose chain nodes are behind stop at the end that `f+1` others state, and the check excuses such rounds. It counted
stopped members without a time limit, and every member whose end had been removed after the round's due time, even if the round was before that end. It now
compares with the removed end, allows 10 s from the removal, and counts a stopped or separated member only for the 24 s in which its statement holds.
Random scenarios also allowed a short-lived connection 30 s to close; they now allow the documented 8 s.

**Seeds 151 to 750.** Two chain-paced ones failed before the fix of [rounds-1](rounds-1-relays-stop-after-restart.md). That gave them other
schedules, which pass; neither cause was changed.

| Seed | Violation |
|---|---|
| 217 | G9: a round was verified after 8.5 s, when a cancellation had resumed its epoch, and then waited for commits of up to 7 s. |
| 430 | G8: most members' clocks had been two hours ahead, so a retired epoch had a future round. They kept dialing each other, by reading for the rounds below it. |

**Chain-paced seeds 240 and 1656 at cfd8d9e: the check was wrong.** No other seed from 151 to 2,000 failed in either test. In both, a chain-paced successor became active
around a clock-paced round's time, and was cancelled under 2 s before that round's limit. No member may sign the round in between, and the cancellation can come
arbitrarily late, so no system meets that limit. In seed 240 node 0 verified the round 0.75 s after it stored the cancellation; the slow commits were incidental.

The simulator noticed a resumption only after a clock-paced successor, and then dropped the round from the timed check. It now notices both kinds, and requires the round
within the same limits from the resumption. Both seeds pass that check on the unchanged code of cfd8d9e.
`TestRoundFollowsTheCancellationOfAChainPacedSuccessorWithSlowCommits` is the directed case, with commits of up to 9.5 s. The old check fails it before any node has the round.

**Seed 283 at 389a8e5: the check was wrong.** One of the `f+1` members that had stated an end lost its disk, and the check then required a round after that end. It now
counts a statement that an earlier process has sent, for the 24 s in which it holds.

**Chain-paced seed 1169 at dda35ed: the check was wrong.** Four members held a chain-paced successor that never started, and lacked the later one that did. They rightly stopped
at the end that the six others stated, and the check required the next round. Such a successor no longer counts as current knowledge. No other seed from 151 to 2,000 failed at that commit.

**Review at 5e92148.** The exemption for an earlier process's statement lasted 34 s; it now lasts 24 s. No test failed without the two majorities of
`updateNonMemberEnd`; `TestFalseEndWithoutBothMajoritiesStopsNoMember` fails without either. A model that read the checks found five that were still looser:

| Check | It now requires |
|---|---|
| The exemption for an earlier process's statement | The sender's records imply the end, and it was sent to that member. A retraction ends the exemption after 10 s. |
| `mayHaveHeardNonMembers` | Both majorities. A dialed malicious non-member counts as dissent. |
| The timed check after a resumption | Every resumption restarts it, for every watched round. |
| `checkLinkRelay` | An unreleased round is the relay's lowest missing one, or among its lowest 16 after a relay has succeeded. |
| `TestStatementsOfAnEndHoldAfterACancellationAndExpire` | The last round on node 0, and no later one on any node. |

The first, second and fourth stay looser than at 7b5b1aa. That check required rounds after a stated end, which is retention-1, and forbade every relay on a link, which is K19.

**A stalled disk at a chain-paced handover: the check was wrong.** It read only stored starts, so it required clock-paced rounds from members that had verified the successor's round.
Those are rounds of an ended epoch, which is ends-7. Such a member no longer counts as a signer above its highest round, and its signature there is now a violation.
It must still receive every round that `t` others sign, and the check of the successor's released rounds is unchanged. Chain-paced seeds 20287, 20289, 20452, 20472,
20566, 20863, 20952, 20955 and 21098 failed at 8bba874, and pass now.

**Clock-paced seed 21211 at 8bba874: the check was wrong.** A member left standby while half of its peers' clocks were behind, so it had to wait 20 s. The check read
those clocks only at the limit of 10 s, which was 0.25 s after their correction. It now counts a clock for 10 s after its correction; the limit of 30 s then applies.
