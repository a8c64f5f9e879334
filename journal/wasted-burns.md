# Bounding the burns that malicious members can waste

These are the rules of the second release; [lottery.md](lottery.md) says what replaced some of them.

## The attack

Members burn before the first decision. The malicious members delay it: one withholds its dealing for the window, and 47
proposers stay silent. The next proposer then omits the dealings that everybody has burned, and replaces the malicious
dealers' with second ones. The calculated limit was 132 s; `planWastedBurns` reaches 128 s.

## Options

- **Decide early.** It removes the 30 s of the window, but not the silent proposers, and it leaves out healthy dealers
  ([readiness.md](readiness.md)).
- **Acknowledge one hash per dealer** (on paper). It costs another broadcast, and stops only equivocation: a proposer can
  still omit 49 acknowledged dealings.
- **A secret burn order per member** (on paper). It lowers the mean waste, but the worst member counts, and members would no
  longer agree on which values are wasteful.
- **Withhold the prevote from a wasteful value** (chosen). It needs no new frame, so it works beside version 1, and it also
  keeps a proposer from censoring dealers.

A first draft let an objecting member ask for a round change. One honest objector and `f` malicious requests would then have
ended every round. So an objector only abstains, and gives in once half of the honest members have prevoted.

## Result

Worst excess in seconds at 150 simulated members, and in parentheses the healthy dealers left out.

| Attack | Workers | Before | All changes but the objection (`bench/ceremony/no-objection.patch`) | With it |
|---|---|---|---|---|
| The first proposer is wasteful | 1 | 33.1 (32) | 30.9 (32) | 3.1 (0) |
| | 16 | 18.6 (32) | | 6.8 (0) |
| After 47 silent proposers | 1 | 128.1 (31) | 128.1 (31) | 3.0 (0) |
| | 16 | 139.2 (31) | | 127.6 (0) |

The last row wastes no burn: 16 workers finish in 25 s, and then wait out 49 timeouts. Skipping ahead by doubling distances
would fix this strategy but not an adversary that can choose its positions; that takes a common coin for the proposer, which
version 1 cannot follow. The objection also has a price against that adversary: if all 49 first proposers are wasteful, 16
workers had an excess of 51 s, where accepting the first value costs about 19.

## Cheaper failed rounds

Worst excess in seconds with 16 workers. Each row adds one change. About 6 s of each figure is the dealing window, which one
withheld dealing uses up. No healthy dealer was left out.

| Change | 49 wasteful first proposers | 47 silent first proposers |
|---|---|---|
| Before | 50.5 | 126.4 |
| After two timeouts, wait 250 ms plus two latencies for a usable proposal | 24.4 | 56.0 |
| Ask for the next round at once if a value lacks a settled dealing | 17.7 | |
| Wait two latencies, at least 500 ms | 17.7 | 45.9 |
| Shorten the timeout only after the window | 17.7 | 45.9 |

Both miss the target of 15 s. A wasteful proposer that delays its proposal costs as much as a silent one, and a proposer that makes
members vote or fetch still gets the full timeout: late equivocating proposers cost the same as before.

- The immediate request is the first draft above, limited to dealings that have had time to reach the proposer. If one never
  does, the objector is still overruled, and the next proposer repeats the value: `TestLoneObjectorDoesNotDefeatHonestProposers`
  decides in round 1.
- The first version of that test reached round 10, also without the immediate request. Its objector held every dealing and was
  ready 30 s before the others, and `f` malicious requests turned each of its timeouts into a round change. Short timeouts would
  use up nearly `f` rounds that way, and the objection ends after round `f`. Hence the last row. With full timeouts such a
  member still fails one round per 2 s during the window.
- Skipping by doubling distances was not built. It would meet the target in these two scenarios, but the order is a hash, so
  malicious proposers are as likely at the visited positions as at the first ones. It improves neither the mean nor the worst case.

## Review at cc3fbd4

Another model, which wrote none of the product, read the changes from 2a7483d to cc3fbd4. It found no violation of G1 to G6, and no
defect in the fixes to standby, automatic addresses, the beacon, the store and the commit queue. This too was one reading.

The agreement's changes decide only when a member proposes or asks for a round. The voting and lock rules and the messages are
unchanged. Short timeouts and objections end after round `f`, so a slow network or `f` malicious members can waste those rounds, but no
later ones. A proposer without its own item now skips its first turn, as the members of 847ca2c already expect. No mixed network was run
for this review. The random ceremony simulation passed 300 new seeds at sizes 4 to 13 and 30 at size 31, from seed 880001.

**Fixed in 196052e; it cost time only.** A malicious proposer can send its value to only the next honest proposers. They prevote it, so each later
waits 500 ms for locks, while the members that expect no lock leave a short round after 500 ms. A unit test showed these two times; the
attack was not simulated. Up to `f` short rounds can fail, an estimated 30 s at 150 members. Waiting `shortTimeout/2` in
`computeProposalTime` passed that test and the lock, excess and random simulations.

| Check or test | As strict as the documents? |
|---|---|
| `TestProposerWaitsForAndProposesHighestQuorum`, `TestProposalTimeoutIsShortFromThirdTimeoutUntilRoundF` | Yes: they assert the documented rules exactly, and the case without a wait has its own test. |
| `TestLoneObjectorDoesNotDefeatHonestProposers` | Its scenario was narrowed after a failure. The first one remains as `TestMemberThatIsReadyEarlyKeepsFullTimeout`, which only limits the rate of rounds and does not run to success. So one early member and `f` malicious ones can fail honest rounds during the window, which no guarantee excludes. |
