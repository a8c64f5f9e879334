# Tests replaced by the rules for a slow member

All are in `internal/protocol/dissemination`, and followed [its rules](../slow-member.md).

| Test | Change | Reason |
|---|---|---|
| `TestOnlyLastDealingsOnIdleLinkAreHedged` | Replaced by `TestIdleMemberHedgesOneRequestInEachCheck` | Idleness permits a second request, instead of the number of missing dealings. |
| `TestDealingIsRequestedFromOneHolderUntilThatFails`, `TestFullQueuesLengthenTimeouts` | Arriving dealings, or full queues alone, prevent the second request. The first test's timeout became three cases: idle, overtaken and trickle. | The same; a request has these three timeouts. |
| `TestDuplicatesLengthenTimeouts` | It checks that the hedge and the timeout both take four times as long. | Duplicates delay a hedge instead of forbidding it. |
| `TestClaimOfSilentSourceLapsesAndItsRetriesBackOff` | The timeout may take one tick more, and a minute has 7 requests instead of 4. | Timeouts are checked in ticks, and double the pause instead of multiplying it by 8. |
| `TestDealerPushesOnlyToSmallCommitteesAndLegacyPeers` | It expects 32 announcements instead of one for each peer. | The rule changed. |
| `TestRemaindersWaitForTheVotesButNotForEver` | Replaced by `TestDeferredRemaindersWaitForTheVotesButNotForEver`, with the same two ends of the pause | Only the remainders of vouched dealings wait. |

In `disseminationsim`, remainders now wait for a modelled certificate, as in a ceremony. The limits of its test are unchanged, and it has two more scenarios.
