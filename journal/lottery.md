# An agreement whose delay does not grow with f

## Problem

One proposer picked each value, and timers replaced it. At 150 members, crashed proposers cost up to 22 s and malicious ones 46 to
104 s. Three faults came from the same rules. With 2% of the links missing, a member needed a malicious reply for its quorum, so the
malicious members set its timeouts and stopped the key. Members prevoted before they were ready, so a quick proposer omitted healthy
dealers. And any `q` reports were a valid value, so a cheating proposer stayed qualified.

## Roofline

A step is one commit and one message delay: 10 + 125 ms in the three simulated regions.

| From the `q`-th last burn to the key | Delays | Sequential commits | Time |
|---|---|---|---|
| With a proposer: report, proposal, prevote, precommit, confirmation, then the certificate's commit | 5 | 6 | 0.69 s |
| Without one | 4 | 5 | 0.55 s |
| With members that stop during the burn: one hop of waiting for their reports | 4 | 5 | 0.9 s |
| Each round that malicious members fail | a timeout and 1 | 2 or 3 | 0.9 to 1.6 s |

A whole ceremony needs 8 sequential commits without proposers, and 10 with them. Any deterministic agreement can be forced to `f+1`
rounds, so no choice of timers brings the worst attack near 10 s. That takes randomness.

## Candidates

The delay beyond the floor and the windows' waits, in seconds: 49 members, the workers of 16 at 150, commit d80d0ce,
`bench/agreementdesigns/run 49`. Each alternative is a patch there. The faulty members are the first proposers. The last three columns
lack two links per member, and the last has three seeds of `TestFirstLotteryWithHonestWinnerDecides`.

| Design | Paused | Withheld votes | Silent proposers too | Split rounds |
|---|---|---|---|---|
| 1. Scheduled rounds, bounded; what version 1 uses | 2.3 | 0.65 | 18.2 | 23.1 to 23.4 |
| 2. A leaderless round 0, then scheduled rounds | 0.5 | 0.5 | 0.5 | 21.6 to 22.9 |
| 3. A leaderless round 0, then lotteries (chosen) | 0.5 | 0.5 | 0.5 | 4.8, 6.0, 10.0 |
| 3 without relays | 0.5 | 6.4 | 4.6 | 11.2, 15.4, 20.4 |
| 3 without fetches from a value's voters | 0.5 | 0.5 | 0.5 | 4.8, 10.0, 11.8 |

The cost of 1 and 2 is per malicious proposer, so it would triple at 150. At that size (commit be08005, with withheld reports too),
paused proposers cost design 1 2.5 s and design 3 0.5 s. Split rounds cost design 3 5.2 to 6.9 s; 7.4 to 9.7 s without the fetches, and 52 to
99 s without relays.

With 100 seeds of split rounds at commit bf112b3, the first lottery with an honest winner always decided:

| Members, workers | Median | 99th seed | Worst |
|---|---|---|---|
| 150, 16 | 6.3 s | 9.8 s | 16.2 s |
| 31, 1 | 2.2 s | 4.5 s | 7.3 s |

The first row includes 2.5 s for the burn of a dealing that arrives at the end of the window. Its 99th seed is lucky: five lost lotteries
in the two stages have a probability of 1.7%, and would cost 11 s. If all `f` dealings arrive that late, their burns alone take 7.7 s.

With 400 ms per commit and a 1 s beacon, seven processes needed 9.3 commit times in the median of six ceremonies, and at most 10.2.

## Rejected on paper

- **Ranks from a public hash.** The malicious members would know which rounds they win, and a chain proposer could search for a good
  ceremony ID. Every member already has an encryption key, and a complaint's proof makes that a verifiable random function.
- **Every member proposes.** At 1,000 members that is 32 MB and 1,000 proofs per member and round.
- **Only lotteries.** The bound would hold only with high probability, and version 1 needs the scheduled rounds anyway.
- **The report as the first prevote.** It saves a step, but a complaint against the last dealer would come too late or split round 0.
- **The best acceptable proposal instead of the best.** It defeats invalid proposals, but the winner can as well send a valid one to half.
- **Proposals sent with the round change, or precommits for the round just left.** Malicious members can then complete a quorum at one
  member after each proposal, and its lock fails every round.
- **Relays chosen by the sender.** Each malicious message could reach every member `n` times.

## Wrong guesses

- Only the second agreement was to be leaderless. The first needs it too: what a member requires is fixed by its first prevote, and
  without an early one, a new dealing before each round makes it object to every honest proposer. Version 1 keeps that cost.
- Each member's own commit time in its hop. With `f` members at 200 ms and withheld votes, all lotteries failed (31 members: rounds 11 to 13).
  Doubling kept the ratio between the hops. With the `(f+1)`-th highest reported latency and a doubling in round 5, seven of nine seeds
  decided by round 2 and two in round 8. The two changes were not measured apart.
- Using the reported latencies only once `q` members had reported. A slow member with a missing link then needed a malicious reply, and without it
  kept its own long hop, so every lottery failed. The search found that after 400 trials, when 7,000 earlier ones had not: 15 to 23 s at 19 members,
  and 98 to 101 s at 49. With `f+1` reports the same plan takes 5.8 to 8.4 s and 4.9 to 8.5 s. The next search found
  another plan that needs slow commits, with 86 s; see [the next section](#times-that-peers-cannot-influence).
- Joining `f+1` round changes at once. In a scheduled round, one member without a link to the proposer and `f` malicious requests then
  skipped it. At 19 members the worst of six seeds fell from 19 to 1.6 s when the others kept two thirds of the timeout.
- A whole commit in each hop of version 1. With 3 s per commit and 49 silent proposers in each stage, 150 members missed the deadline.
  Two commits per timeout took that case at 13 members from 189 to 149 s, the time of the second release. At 150 it now takes 1,391 s, and 1,432 s
  with proposers that equivocate late.
- The first comparison showed no gain from the lottery. Its attackers withheld their reports, so they were skipped as proposers.
- A complaint of version 1 cannot be forced into the decision without its report, because the value lists reports.
- `spec/values.pml` was written after the first code, and found nothing. The [review](agreement.md#review-of-version-2s-agreement) found five delays that no model covers.

## Times that peers cannot influence

The plan with 86 s was no fault. It had `leading/1=f`, with which the simulator reads all tickets and makes the winners malicious, so it won eleven
lotteries in a row: one agreement in 200,000. The slow disks only made round 0 split. With random positions the same plan took at most 10 s. The search
had no reason to look further, because luck and the burns of late dealings were the cheapest ways to a long delay.

So it got an objective that neither affects: lotteries that fail although an honest member wins. Reading the code with that question found a real
attack. The hop used the `(f+1)`-th highest reported latency. With one honest disk at 200 ms, `f` false reports select the long hop for all members but one.
That member prevotes before the others propose, and its round change, with `f` malicious ones, ends their round. At 25 members, with honest first
winners, that cost 17 to 108 s in eight seeds.

The reports are deleted, and the proposal and prevote times count the minimum hop. Rounds beyond the first honest winner's, at 25 members with split
rounds and 200 ms commits on one, `f` or all but one of the honest members:

| Design | Seeds | Additional rounds |
|---|---|---|
| Reported latencies, without false reports | 144 | 12 |
| The minimum hop | 48 | 7 |
| And slow members propose earlier | 48 | 5 |
| The minimum hop, and slow members prevote later unless `f+1` have | 144 | 11 |
| All three (chosen) | 144 | 0 |

A slow member's own round change completes its quorum before the commit has ended, so it enters each round *ahead* of the others. The first
guess was that it is behind.

| Other change | Its own gain |
|---|---|
| Round 0 ends when nothing is awaited | Up to two idle hops, 0.6 s in the traces of real splits |
| Small fetches ask `f+1` voters at once | The early end made decoy voters fail round 1 in 2 of 120 seeds; now in none |
| Version 2 omits dealers with two dealings from round 1 instead of 2 | Late conflicting dealings, 25 members: 2.9-4.7 s became 1.6-1.9. In version 1 the same change raised an excess to 9.2 s, above its test's 5 s. |
| A slow proposer starts earlier only by its delay beyond half a hop | A reviewing model completed each prevote quorum at one member as the others changed round, and an early proposer missed that lock. With all commits at 50, 100 and 200 ms, honest lotteries failed in 1, 5 and 6 of 9 seeds; now in 0, 0 and 5. The 144 seeds above still have none. |
| A member that objects to a proposal syncs with its proposer at once | The reviewer gave a second dealing to all members but one just before each lottery. 6 of 18 seeds failed one, and now none does. By reading, a member without a link to the winner is still exposed. |
| Rejected: forward a lock without waiting for a commit | With the hidden locks, 1, 5 and 5 seeds instead of 1, 5 and 6 |
| Not adopted: propose later by the own delay, and prevote later by twice that | No failure from hidden locks with equal commits of up to 3 s. It was not run with a slow minority. |
| Rejected: the measured round trip extends the prevote time by up to a hop | With one member 200 ms further away, 4 failed lotteries in 10 seeds became 0; with withheld liveness replies, 0 became 12 |
| Rejected on paper: precommit a late quorum of an earlier round, after prevoting only that value since | It is safe, and would let one very slow voter decide at once. But new items make the values alternate between rounds, so the doublings would have to stay. |

## Rules that went

The short timeout, the settling of dealings, the override by half of the honest members and the end of objections after round `f`; the
last two contradict the rule that timely items are in the decision. `TestLoneObjectorDoesNotDefeatHonestProposers` dropped one dealing between honest
members forever, which that rule cannot survive, so it now drops it until the others have prevoted.

Readiness and rounds have five durations (`minHopTime`, `hopTimePerMember`, `maxRoundTrip`, `failureTimeout`, `announcementGrace`) and five
counts (three hops per round, `commitsPerLotteryHop`, `maxHopDoublings`, and the first and last long round), instead of 18 constants. Two more
round numbers belong to the rule against wasted burns.
