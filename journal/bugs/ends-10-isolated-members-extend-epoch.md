# ends-10: members that were each cut off extend an ended epoch at the heal

- **Found by:** a model that tested the fix of ends-9.
- **Symptom:** Two of four members had no peer for 50 s over a handover, and their chain nodes sent the successor 5 s after the heal. The epoch grew from 14 to 48 rounds on all nodes.
- **Cause:** Only a start or a pause began the 3 s wait for statements of the end. The two exchanged partial signatures before `f+1` others had answered.
- **Fix:** The wait also begins with the first peer after a second without any. With only that, real processes still produced one round after the end (3 of 3),
  so a member now also relays its own earlier signature only while it may sign that round.
- **Second case:** With one of the two on 7b5b1aa, which does not wait, the epoch still grew by two to four rounds (2 of 2 runs): the upgraded member aggregated
  the other's signatures with its own from the start of the cut. Its own now counts only while it may sign that round.
- **Cost:** Such a member signs 3 s later if it lacks the last two due rounds.
- **What remains:** Members that keep a connection through the cut, or reach only each other for over 3 s, are a case of [retention-1](retention-1-departed-members-extend-epoch.md).
  So are `t` members on an earlier release.
- **Test:** `TestIsolatedMembersExtendNoEpochAfterTheHeal`, `TestOwnPartialIsNotRelayedDuringWaitForStatements` and
  `TestOwnPartialIsNotAggregatedDuringWaitForStatements` each fail without their part.
