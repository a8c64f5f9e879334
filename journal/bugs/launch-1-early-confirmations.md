# launch-1: early confirmations left a new network's later validators without the voting right

**Found by** a model that tested the runbook. Three of seven validators with copied keys confirmed before the others started, and epoch 1 failed.

**Cause.** A confirmed directory was established only with more records than the spare limit, but a candidate gave up at that many. At the limit, it got no answer and stopped counting.

**Fix.** Both use the limit. Those directories and the asker exceed it, so they are not all spares, as in the count of a new network.

**Second cause**, found by a model that tested this fix. Two of seven confirmed and restarted, which ended their count. A third counted them as older, and so
reached neither limit among five. A confirmed candidate now [stays one](launch-2-confirmation-ends-candidacy.md) after a restart.

**Open.** Confirmations before the first peer's message still have this effect: `TestCandidateCountsDirectoriesConfirmedBeforeTheirFirstPeer` is an expected failure.
Their records look like those of an established network, in which a candidate must not become the first.

**Tests.** `TestEarlyConfirmationsCostNewNetworkNoVote`, `TestCandidateCountsRestartedConfirmedDirectories`.
