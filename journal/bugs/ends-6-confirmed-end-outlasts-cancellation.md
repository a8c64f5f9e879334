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
- **Tests:** `TestMembersThatLackACancellationConfirmNoLastingEnd`, `TestLaterStatementsReplaceAConfirmedEnd` and `TestConfirmedEndFollowsALaterCancellation`.

**Second fix.** Members whose chain nodes were behind the node's own still confirmed their end. A statement now counts only if its author holds the node's successor or
its active epoch: it names that epoch, or has answered a request for its last round. `TestMembersThatLackTheSuccessorConfirmNoEnd` is the former expected failure.
That costs up to two more requests per member until it has answered. A node that reaches only members without those epochs replies 503, and signs no missed round.

**Third fix.** A simulation for ends-9 showed that a committee which had all skipped the cancelled epoch never signed the rounds after its confirmed end. Its members
had no connection to `f+1` members of the active epoch, and no later round could exist. For 10 minutes after any peer states a later end, a member's requests now dial the committees.
The rounds can wait 5 minutes for the next request, and a malicious peer can cause those dials with every request. `TestCommitteeThatSkippedAnEpochFollowsItsCancellation` fails without it.

**Still open.** The node and all members that it reaches hold the later epochs, and lack only the cancellation.
`TestNodeThatReachesOnlyMembersWithoutACancellationReportsTheTrueEnd` is the expected failure. Take a second run in which the chain cancels nothing, and the unreachable
nodes have stopped. The node receives the same input in both, so it gives the same reply, and in the second run the confirmed end is true and later rounds must be 404.
No larger quorum helps: every member may lack a cancellation, or receive it just after its statement.
