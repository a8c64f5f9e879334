# An honest validator signed conflicting votes after a failover or a lost disk

**Found by** a model that read the journal and the documented limits.

**Cause.** Syncs with `f+1` members need not find every forgotten vote, and an old machine votes until it learns of its spare.

**Fix.** The [voting right](operator-1-failover-in-partition.md). A member also stops voting in a ceremony, durably, when a vote of its own arrives that its disk lacked. A backup looks like a restart, so the runbook's restore creates `confirm-takeover`. Without that step a backup can still contradict a vote that no synced member holds.

**Test.** `TestFailoverLeavesNoEvidence` and the random scenarios permit no conflict after a failover or an empty disk. `TestForgottenVoteEndsVotingAcrossRestarts`.

**Spares that took themselves for the first directory.** Each case reproduced in `gossipsim`.

| Case | Fix | Test |
|---|---|---|
| Three spares with both seeds, or two that were alone for 30 s | Neither the number of seeds nor a timeout gives the right; see [failover-6](failover-6-two-seed-spares.md). | `TestSparesThatMeetFirstObtainNoVotingRight` |
| The first peer is a spare too, and has been confirmed or has just received its predecessor's record | A peer says with its answer that it is not established. | The same, and `TestConfirmedSeedWithEmptyTableGivesNoVotingRight` |
| A spare on a running machine's IP | Only a loopback address passes the right on. Cost: an erased disk on any other address needs `confirm-takeover`, as in the runbook. | `TestSpareOnRunningMachinesIPLacksVotingRight` |
| The validator has never published an address | The runbook's failover creates the file `spare`. | `TestSpareOfValidatorWithoutRecordLacksVotingRight` |

**Open.** Without that file, the last case remains: `TestUndeclaredSpareOfValidatorWithoutRecordLacksVotingRight` is an expected failure.
Such a spare has the same files, and gets the same answers, as a validator that joins with a copied key. So do spares that are most of the
registry and a new network. Giving the right only to an unused key would close both, but every node of `docs/operate/deployment.md` reads its key from
a read-only directory, and would not vote until its operator confirmed. Not tried: a record without addresses, which earlier releases reject.

A holder that runs again after the operator has confirmed that it is off keeps its right, while it cannot reach the spare.
If its peers lack the spare's record, it cannot tell that from a plain restart. `TestHolderThatReturnsAfterConfirmationOfSpareLacksRight` is an expected failure.

**Suspected** by a model that read the code:

| Case | Result | Test |
|---|---|---|
| A replaced `auto` machine without an own record displaces its spare | Reproduced and fixed. No record contested such a directory. It now stores the version from which it took over, and a higher one contests it. | `TestReplacedMachineWithoutOwnRecordStandsBy` |
| An old machine overrides an unconfirmed spare | Reproduced and fixed. Every takeover after probes had `markFailback`. Now only one from standby, over other addresses, has. | `TestOldMachineDoesNotOverrideUnconfirmedSpare` |
| An upgraded `auto` directory without its own record gets no right | Reproduced, and kept: a directory that has yielded looks the same. It lists `takeover_unconfirmed`. | `TestUpgradedDirectoryWithoutOwnRecordNeedsConfirmation` |
| A release to a spare that has stopped | Reproduced; see [failover-11](failover-11-release-to-restarted-spare.md). | |
| A confirmation on a holder ends its votes in a running ceremony | Kept, and not tested. A restored backup needs that. | |
