# Tests replaced by the dissemination of dealings

| Test | Change | Reason |
|---|---|---|
| `TestHiddenLocksFailNoLotteryOnSlowDisks` | It tries up to 16 seeds instead of seed 0. Each must be free of violations. | It is the expected failure of K16. Further frames changed the random schedule, so seed 0 no longer shows the bug, and a later seed does. |
| `TestFramesAreClassifiedByTheirPayload` | A requested dealing counts as `ceremony_dealing`, and a requested report as `ceremony_fetch_reply`. | A request is now the normal delivery of a dealing, and no longer repair. |

The other changes are to tests that came with the dissemination, and followed its rules as they changed.

| Test | Change | Reason |
|---|---|---|
| `TestDealerPushesOnlyToSmallCommitteesAndLegacyPeers` | It expects one push to all, instead of a window of pushes. | Pushes no longer wait for the window. |
| `TestUploadToOnePeerIsBounded` | It expects one more transcript after 30 s, and none from reconnecting. | An allowance that never refilled could prevent the key. |
| `TestDealingIsRequestedFromOneHolderUntilThatFails` | Many missing dealings prevent the second request, instead of a congested link. | The last dealings are hedged on a congested link too, and congestion lengthens the timeout; `TestFullQueuesLengthenTimeouts` checks that. |
| `TestBusySourceServesLeastServedPeerFirstAndRefusesTheRest` | Its delays come from eight peers, and the served peer acknowledges before it asks again. | One peer adds one sample, and a peer that owes an acknowledgement is refused at once. Each rule has its own test. |
