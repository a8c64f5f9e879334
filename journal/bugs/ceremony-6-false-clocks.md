# ceremony-6 (K10, W1): `f` false clocks stopped an honest member

**Found by** the adversarial search of the simulator, whose plans were then given one more link. A model that tested the ceremony showed it on real processes.

**Symptom.** `f` members claimed a time past the deadline. An honest member with one honest link stopped voting, and the epoch failed.

**Cause.** The median of the directly known clocks ended the ceremony. It had to: `f` false clocks and one right one look exactly like `f` right ones and
one that supports a slow own clock, and in that case a confirmation would be late. In the second case with the roles of `f` and 1 swapped, the member did confirm late.

**Fix.** The member gets more clocks. Its peers forward a nonce to the members to which it has no link, and return their signed times. At most `f` clocks stop no vote.
A confirmation needs at least half of the known clocks, and in a dispute `f+2` of them or the timeout of a query to all peers. Relayed readings also turn back a clock that is ahead, and prevent its abort.
`spec/deadline.pml` models the verdict.

| Rejected | Why |
|---|---|
| Confirm after `f+1` confirmations | They show that an honest member confirmed in time, not that this one would. In [ceremony-2](ceremony-2-late-heartbeats.md) there were `f+1`. |
| Relay times without a nonce | A relay could delay them, which looks like an earlier time. |
| Never confirm in a dispute without `f+2` clocks | Four members with one offline and one wrong clock would get no key. |

**Cost.** Two frames of wire version 4, sent only while clocks differ and a member lacks links to a majority that agrees. A disputed confirmation with few clocks waits about 4 s, or 18 s with 50 peers.
The first version always waited 20 s, and accepted readings of its last query forever. A model that tested it found both: four members with one offline and one fast clock missed a timeout of 15 s.

**Second fix.** A member at the end of a path of three honest members, with links to `f` liars, still did not confirm. A peer with at most `2f` connections now repeats a query in
its own name, up to three times in a row, and checks each reading before it returns it. It sends one such query per interval, for its peers in turn. A flood to all members
was rejected: `f` requesters would spend the budget of a weakly connected member's only honest peer. The intervals have jitter, because with equal ones the same two queries collided every time.
A member whose clock is ahead cannot show that its process predates the ceremony, so it must catch up. It now does so with the histories of [core-8](core-8-restart-with-few-links.md).

**What remains.** Most clocks within three links must be right, and the peers in between must speak wire version 4. Readings from four or five links away compete for the proxies:
at five links, with 6 liars of 19, 3 of 30 runs got no key. One liar beside one wrong clock in a committee of four is a tie that no rule can decide.

**Tests.** `TestFalseClocksDoNotStopMemberWithOneHonestLink`, `TestFalseClocksDoNotLetSlowMemberConfirmLate`, `TestOnlySignedReadingsOfCurrentQueryEndDispute`, `TestFalseClocksDoNotStopMemberThreeLinksAway`, `TestFastClockDoesNotStopMemberWithOneAnsweringPeer`,
`TestProxyQueriesTakeTurnsOncePerInterval`. `TestFalseClocksDoNotStopMemberSixLinksAway` is an expected failure. The search's plans have
their original links again, `TestClockCorrection` its original case, and the simulator checks each confirmation against the true time.
