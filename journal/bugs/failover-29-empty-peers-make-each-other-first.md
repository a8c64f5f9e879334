# failover-29: empty directories make each other the first

- **Found by:** a model, in the [independent check](../promise-check.md).
- **Symptom:** In a committee of 4, member 3 was down and the others got a key. Member 0 was cut off. Members 1 and 2, both seeds, lost their disks, and reached each other
  0.5 s before any other node. When member 3 returned, the three made a second key, in 3 of 3 runs. Without that delay, one of six directories took itself for the first, and no second key formed.
- **Cause:** One peer's "no record" ends the lookup, also if that peer's table is empty. The new record then replaces the earlier one on the nodes that held it, and
  none of them tells its signer. The sync with a quorum finds no earlier message, because each holder has lost its disk or is cut off.
- **Bound:** A second key takes `f+1` such directories, and no reachable member with one of their votes.
- **Not fixed.** A delay of the lookup only narrows the window. The members of the quorum would have to remember, and report in the sync, that they have held an earlier record.
- **Test:** `gossipsim.TestNewDirectoryLearnsOfEarlierRecordAfterEmptyLookup` is the expected failure.
