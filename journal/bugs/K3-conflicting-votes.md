# An honest validator signed conflicting votes after a failover or a lost disk

**Found by** a model that read the journal and the documented limits.

**Cause.** Syncs with `f+1` members need not find every forgotten vote, and an old machine votes until it learns of its spare.

**Fix.** The [voting right](operator-1-failover-in-partition.md). A member also stops voting in a ceremony, durably, when a vote of its own arrives that its disk lacked. A backup looks like a restart, so the runbook's restore creates `confirm-takeover`. Without that step a backup can still contradict a vote that no synced member holds.

**Test.** `TestFailoverLeavesNoEvidence` and the random scenarios permit no conflict after a failover or an empty disk. `TestForgottenVoteEndsVotingAcrossRestarts`.

**Open.** A spare whose first peer knows no record of the validator takes itself for the first directory. That always happens if the
validator has never published an address. `TestSpareOfValidatorWithoutRecordLacksVotingRight` is an expected failure.

**Suspected** by a model that read the code, and neither reproduced nor fixed:

- Three simultaneous spares, both seeds among them, all take the right (`isNetworkNew`).
- An upgraded `auto` directory without its own record gets no right (`selectRight`).
- A replaced `auto` machine boots active (`hasTakenOverFrom`).
- An old machine overrides an unconfirmed spare (`markFailback`).
- A confirmation on a holder ends its votes in a running ceremony. A restored backup needs that, so an exception is safe only for a directory that is known to be current.
