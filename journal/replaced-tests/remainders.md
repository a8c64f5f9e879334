# Tests replaced by the longer pause of remainders

[The certificate no longer ends the pause](../thin-links.md), so `Exchange.ResumeRemainders` is gone. None of these tests had failed.

| Test | Change |
|---|---|
| `dissemination.TestDeferredRemaindersWaitForTheVotesButNotForEver` | Now `TestDeferredRemaindersWaitButNotForEver`. Its case "stall" stays, and also requires that the decision neither renews nor ends the pause. `TestRemaindersAfterTheDecisionWaitForThePauseAfterTheLastPart` replaces its case "certificate". |
| `dissemination.TestRemaindersAfterTheVotesKeepAShorterQueue` | Now `TestRemaindersAfterThePauseKeepAShorterQueue`: the same assertion, after the pause instead of the certificate. |
| `disseminationsim`, all scenarios | The simulated certificate only stops the offers. No limit changed. |

`TestHashesAreFetchedFromOneHolderAtATime` makes the same assertion without `Exchange.HasWantedHashes`, which had no other caller.
`TestNearestUntriedSourceIsAskedFirst` existed for 20 minutes. `TestOnlyMemberOnPartsAsksTheNearestUntriedSourceFirst` has its case and the opposite one.
`TestRemaindersAfterTheDecisionWaitForThePauseAfterTheLastPart` now renews the pause with a vouched part, and `TestPartsOutsideTheValuesStartThePauseButDoNotRenewIt` forbids that for others.
The seeded bug `dissemination/remainders_wait_for_ever` now changes the constant, which has two uses.
