# Tests that changed with the waits for members

No test was removed, and no limit or seed changed.

| Test | Change | Reason |
|---|---|---|
| `TestHiddenLocksFailNoLottery`, the three other tests of `requireNoFailedLottery`, `TestFirstLotteryWithHonestWinnerDecides`, `TestDecoyVotersDoNotHideWhatOneMemberRequires` | They also run version 3. | Its first lottery is round 2. |
| `findProposer`, `countFailedLotteries`, `findFirstHonestWin` | They start at round 2 in version 3. | Round 1 has no proposer there. |
| The inclusion check | It counts only whole dealings as held. | G6 now says so: a part proves nothing to other members. The new retrievability check covers the parts. |
| `measurement.windowWait` | With threshold dealers it includes the workers' idle time within the dealing window. | Malicious dealers can always use that window. The excess, which the tests of threshold dealers limit, is unchanged. |
| `TestClaimOfSilentSourceLapsesAndItsRetriesBackOff` | It expects an exact number of sources. | `CountSources` replaced `IsObtainable`. |
| `TestHonestProcessesAgreeOnKey`, the proposer strategies from version 2 on | Their prerequisite is `useless_leaderless_votes` with a victim that joins after the others' key, or after 10 s, instead of `alternating_dealings` and `withheld_votes`. The assertions are the same. | Two of them failed in version 2 with "had no occasion to act". The likely cause is that the attackers' own values no longer had a dealing to omit. In version 3, round 1 heals that split without a proposer. All now reach a lottery with a surplus dealing. The 10 s were added after `wasteful_proposer` stalled in about half of its runs: without the victim, `f+1` members are faulty. |
| The seeded bug `prevotes_end_wait_for_healthy_dealer` | It has another line. | The code moved. |
