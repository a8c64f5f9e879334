# launch-2: a confirmation cost a first directory its vote in the first ceremony

**Found by** a model that tested the runbook. Four of ten validators confirmed after `ceremony_start`, the others started in time, and there was no key.

**Cause.** The right counted from the confirmation, which also ended the count that proves a directory to be the first.

**Fix.** A confirmed candidate keeps counting, and needs the same evidence as an unconfirmed one. A confirmation before the first peer's message still ends the count:
it may be a restore's, of a backup from before the directory voted. `RESTORE_KEEPS_CANDIDATE` in `spec/failover.pml` shows that.

The state is stored, in the bucket `confirmed_candidate`, so it survives a restart.

**What remains.** The right still counts from the confirmation if the node had published no record:
`TestDirectoryConfirmedBeforeItsFirstRecordProvesToBeFirst` is an expected failure. No fix was attempted, because a confirmed empty directory is also the runbook's restore without a backup.

**Tests.** `TestEarlyConfirmationsCostNewNetworkNoVote`, `TestRestartedConfirmedCandidateProvesToBeFirst`; `TestRestoredBackupOfCandidateIsNotFirst` guards the other direction.
