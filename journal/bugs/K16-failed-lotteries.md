# K16 (W4): lotteries failed although their winner was honest

**Found by** a model that reviewed the [lottery](../lottery.md), partly by reading.

**Symptom.** Malicious members withheld their votes, and one honest member did not prevote an honest winner's value. Each such round costs about a second.

| Cause | Fix | Failed runs before and after |
|---|---|---|
| One member required a dealing that only it held, and had no link to the winner. The winner fetches only from a value's voters. | Relays also forward the dealings, complaints and reports that they get from an unconnected member. | 3 of 60; 0 of 100 |
| Only the winner held a dealer's second dealing. The others' sync with it takes two round trips, which is just too long, and needs a link. | An objector fetches that dealing by a key, in one round trip, from the winner or else from its relays. | 7 of 18; 0 of 60 |
| Hidden locks with 200 ms commits on all members | Open | 6 of 9 |
| One member 200 ms further away than the others | Open | 2 of 20 |

Two guesses for the first row changed nothing: a sync with the relays, and one that ignores other peers' claims on a message.

The open cases exceed the delays that G12 assumes. A lottery needs equal times on all members. A slow member that waits for locks proposes after the fast ones have prevoted, and
times that follow the peers' delays were tried before and let malicious members fail every round. Longer fixed times would raise G12's bound for everybody.
The bound of 721 hops stays too: it is the price of the long rounds 5 to 12, without which one slow disk fails `f` rounds.

No small rule is left. Each candidate lengthens the lottery's two hops, either for everybody or by a measurement that malicious members can move.

**Cost.** A member without a link to a peer can get one more copy of a dealing from each of its relays.

**Tests.** `TestObjectorWithoutLinkToWinnerFailsNoLottery`, `TestSecondDealingAtWinnerAloneFailsNoLottery`. Expected failures: `TestHiddenLocksFailNoLotteryOnSlowDisks`, `TestDistantMemberFailsNoLottery`.
