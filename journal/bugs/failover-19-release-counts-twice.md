# failover-19: one release could count twice

**Found by** a model that read the trace of [failover-15](failover-15-release-to-spare-in-standby.md); reproduced in a unit test only.
A spare that had passed the right on obtained it again, so two directories had it.

**Cause.** A process expects a release at each change of the highest record, but the release names only the version. Two spares that start together sign the same version,
so a used release was expected again. The old machine repeats its release in every round.

**Fix.** A process never expects a release that it has taken.

**Test.** `TestSecondRecordOfOneVersionPermitsNoReplayOfRelease`.
