# Tests changed after the redesign

| Test | Change | Reason |
|---|---|---|
| `TestHonestProcessesAgreeOnKey`, and the floods, which share its setup | The search for an epoch number also requires that a malicious member has the lowest ticket of the first lottery. Limits, timing and assertions are the same. | `silent_proposer` failed once in version 3 with "had no occasion to act", after a key in round 2. With a total weight of 19, both malicious members lose one lottery in 400, and then propose nothing. An epoch number with which both lose gave that same failure. With the change, the seven proposer strategies passed 40 runs each. |
| `TestHealthyNetworkRaisesNothing` | The second address that its nodes publish now leads to them, through a proxy. It had not failed. | A closed address beside a working one is now a condition. |
| The health check of `test/promises` | It allows `address_partly_unreachable`. It had not failed. | The scenarios publish closed addresses. |
| The goal of `test/promises` that all conditions clear | It accepts `address_partly_unreachable` if that names only the closed port which the scenario has published. Any other condition, or a working address in that one, still fails it. | **It failed first,** on seven nodes, whose condition was true. I had changed only the list of possible conditions. |

## Independent check

By a model that wrote none of these changes, from reading the commits c01fe15d, a0111808 and c8596fb3.

| Row | Verdict |
|---|---|
| `TestHonestProcessesAgreeOnKey` | **As strict.** The search only gains a condition; no assertion, limit or timing changed, and "had no occasion to act" still fails the test. That failure was the test's, because the key formed. The attack is stronger, since the malicious proposal now always counts. Real processes no longer see a malicious proposal with a losing ticket in the first lottery. |
| `TestHealthyNetworkRaisesNothing` | **As strict.** It still allows no condition, and now also guards against a false `address_partly_unreachable`. That a closed second address raises no other condition moved to the scenario `one-closed-port`, which expects exactly this one. |
| The health check of `test/promises` | **As strict** for every earlier code. The new one is allowed on all nodes, so this check cannot find a false alarm of it; the rows above and below do. |
| Its goal that all conditions clear | **As strict.** The condition was true. The pattern matches only a message whose whole list is the published closed port, and a reply without `conditions` still fails. |

That reviewer changed one test: in `TestBackupOfStoppedNodeKeepsTokenAndOwnerAndChangesOnlyTheCopy` the source's token has mode 0600 instead of 0640, because
a backup now keeps the group's right to read it. `TestBackupKeepsTheGroupsAccessToTheToken` requires both modes exactly.

## Failures that were the product's

These tests are unchanged.

- `TestEndlessRepliesAreReadAtABoundedRate` passed on Go 1.26.8 and always failed on 1.27.3, whose HTTP client drains up to 256 KiB of a closed reply. The follower now cancels the request first.
- `TestPrunedTranscriptIsGone` failed on two busy cores, in 13 of 264 runs. The transcript's route read the marker from the disk, before the epoch's view had it in memory. After the fix 265 runs passed.
- `TestStandbyCompletesQuorumAfterPowerLoss` once missed its 30 s. A peer sent no reply to a probe if its link to the dead process closed while it waited there, because it might have been evicted. That link times out
  at about that moment. One silent peer makes a round last 12 s, and with all three silent it does not count. Only an eviction now suppresses the reply, and a unit test failed before that change.
  The failed run kept no log of the spare, so this cause is inferred: 40 runs took 18 to 24.5 s before, and 80 took 18 to 22.3 s after.

`TestLateMembersDoNotEscalateOnFreeCores` failed once, in the seconds in which I had started those 80 runs on its cores. It needs idle cores, and nothing changed.
