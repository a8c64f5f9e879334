# ends-6: a confirmed end outlasts a cancellation

- **Found by:** a model that read `beacon/ends.go`. It is shown in `beaconsim` only.
- **Symptom:** A returning validator took 18 for the last round of an epoch that had 66, until its next restart. It answers 404 for a later round that it
  lacks, and as a member signs none.
- **Cause:** A confirmation was final. But the members that gave it may have lacked the cancellation of the successor, or the chain cancels it
  afterwards. Neither changes the plan of a node that has skipped that successor.
- **Fix:**
  - A statement does not count if the node holds the cancellation of the successor that it names.
  - While the confirmed end is before the planned one, the node keeps asking its connected peers, and `f+1` equal statements of a later end replace it.
  - The first verified round after the confirmed end starts the confirmation again, with its dials.
- **Cost:** For each such epoch, one request per new connection, and one per peer at intervals that grow to 5 minutes. A member signs no round of the epoch
  during a repeated confirmation.
- **Limit:** A node that lacks the cancellation, and reaches only members that lack it too, has their end until it reaches `f+1` others.
  It cannot tell their statements from true ones. `TestNodeThatReachesOnlyMembersWithoutACancellationReportsTheTrueEnd` is the expected failure.
- **Tests:** `TestMembersThatLackACancellationConfirmNoLastingEnd`, `TestConfirmedEndFollowsMembersThatReceiveACancellation` and
  `TestConfirmedEndFollowsALaterCancellation` fail without the fix.
