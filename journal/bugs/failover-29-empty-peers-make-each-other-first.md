# failover-29: empty directories make each other the first

- **Found by:** a model, in the [independent check](../promise-check.md).
- **Symptom:** In a committee of 4, member 3 was down and the others got a key. Member 0 was cut off. Members 1 and 2, both seeds, lost their disks, and reached each other
  0.5 s before any other node. When member 3 returned, the three made a second key, in 3 of 3 runs. Without that delay, one of six directories took itself for the first, and no second key formed.
- **Cause:** One peer's "no record" ends the lookup, also if that peer's table is empty. The new record then replaces the earlier one on the nodes that held it, and
  none of them tells its signer. The sync with a quorum finds no earlier message, because each holder has lost its disk or is cut off.
- **Bound:** A second key takes `f+1` such directories, and no reachable member with one of their votes.
- **Fix:** Each node keeps the lowest record that it has held of each validator, also across compactions, and attaches it to each inventory that it sends to that validator.
  A first directory stores a lower bound of its own versions. A validly signed record below it makes the directory a successor, before the ceremony sees the inventory.
  The same script then gave one key in 2 of 2 runs, with both directories `not_voting`, and two keys in 2 of 2 runs without the fix.
- **Rejected:**
  - A delay of the lookup only narrows the window.
  - An unsigned flag would let one malicious member keep a new network from voting.
  - A first frame on each mesh connection misses a record that arrives later, and can be overtaken by a reply on a replaced connection. Commit 32be1b4 also charges 1 ms for an
    unknown payload, but discards an unknown field beside a known one.
- **Cost:** About 130 bytes per inventory for a record with one IP, and one more stored record per validator that has had several. A directory verifies a signature only during
  its lookup, or for a version below its bound.
- **What remains:** A member on 32be1b4 attaches nothing, and an upgraded one has only the records that its log still held. A predecessor's record with a version from the future looks
  like a later spare's, as in [failover-28](failover-28-future-version-hides-takeover.md). The guarantees state both.
- **Tests:** `spec/failover.pml` with `SYNC_OMITS_RECORD` and `REPLACED_RECORD_IS_DROPPED`; the root package's `TestEmptyDirectoriesLearnOfEarlierRecordsInSync`; in `gossipsim`,
  `TestNewDirectoryLearnsOfEarlierRecordAfterEmptyLookup`, `TestEarliestRecordSurvivesCompaction`, `TestRecordDuringLookupMakesDirectorySuccessor` and
  `TestOwnOrInvalidRecordDoesNotMakeDirectorySuccessor`.
