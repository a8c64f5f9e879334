# Tests that changed with the weighted ceremony

No test was removed, and no limit, timing or seed of versions 1 and 2 changed.

| Test | Change |
|---|---|
| The checkers of `ceremonysim` | They add weights instead of counting members, which is the same with every weight 1. |
| `TestSeedReplaysExactly` | Its seeds cycle through three protocol versions instead of two. |
| `TestRandomScenarios…`, `TestSearch` | They also run version 3. |
| `TestLotteryProposalNeedsItsAuthorsWinningTicket` | It calls `isWinningTicket` with the ticket's holder. |
| The fixtures of package `agreement` | They pass `MaxFaultyCount`. |
| `BenchmarkMember` | It runs each protocol version. |
