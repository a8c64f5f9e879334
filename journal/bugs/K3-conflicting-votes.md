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
registry and a new network. Giving the right only to an unused key would close both, but every node of `docs/deployment.md` reads its key from
a read-only directory, and would not vote until its operator confirmed. Not tried: a record without addresses, which earlier releases reject.

**Suspected** by a model that read the code, and neither reproduced nor fixed:

- An upgraded `auto` directory without its own record gets no right (`selectRight`).
- A replaced `auto` machine boots active (`hasTakenOverFrom`).
- An old machine overrides an unconfirmed spare (`markFailback`).
- A confirmation on a holder ends its votes in a running ceremony. A restored backup needs that, so an exception is safe only for a directory that is known to be current.
