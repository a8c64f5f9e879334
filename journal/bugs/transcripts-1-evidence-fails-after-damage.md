# transcripts-1: a damaged dealing makes the list of evidence fail

**Fixed. Found by** a model that [checked the transcript files](../promise-check.md#transcript-files-and-parts).

**Symptom.** A member has succeeded and dropped the dealings from memory, one of them is damaged on disk, and a late member requests dealings. From then until the
next start, `GET /v1/epochs/N/evidence` replies 500 with `the transcript has 10 of 11 dealings`, although the node holds no evidence. No reply is wrong, and the share is unaffected.

**Cause.** `Runner.ListEvidence` reads the bodies unless `CanReleaseBodies`. That is also false while transfers wait for the bodies, and in the state `bodiesLost` they wait forever.

**Fix.** It reads the bodies only if the ceremony holds evidence.

**Test.** `epochs.TestHolderWithDamagedDealingsListsItsEvidence`.
