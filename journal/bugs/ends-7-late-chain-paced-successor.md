# ends-7: the key of a chain-paced successor removes a stated end

- **Found by:** a model that tested the handover, with 8 processes and 100 ms of latency each way.
- **Symptom:** `t` members lacked a chain-paced successor that had started, and stopped at the stated end, round 7. When their chain nodes delivered
  the successor at the same time, they signed up to round 32. A round that had been 404 became 200 on every node.
- **Cause:** `getLimit` ignored a statement once the member held the successor's key. But a chain-paced successor supersedes the epoch only with its
  first verified round, and the member signed its backlog while it fetched that round.
- **Fix:** A statement that names a chain-paced successor holds until the epoch is superseded, the successor is cancelled, or the statement expires.
- **Cost:** None is known. Such a member keeps asking its peers every 4 s until it has the round.
- **Tests:** `TestEndHoldsUntilLateChainPacedSuccessorStarts` fails without the fix. `TestCancellationOfChainPacedSuccessorRemovesTheStatedEnd`
  checks that the epoch still resumes. `spec/succession.pml` does not model the time between the successor's key and its first round.

**With stalled disks.** Members that held the successor in time, but could not sync its first round, signed from round 10 to 35. The kept statements stop them.
If too few peers state the end, so does the successor's verified round: it limits a member to its highest round at once.
`TestMembersWithStalledDisksStopAtChainPacedSuccessor` fails without that rule when 3 of 4 disks stall. Its stalls last 8 s and 2 minutes.
