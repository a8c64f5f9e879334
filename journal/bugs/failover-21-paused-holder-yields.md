# failover-21: a pause of the holder beside a machine in standby ended the validator's votes

**Found by** a model that tested pauses, in 4 of 24 runs, and at every fourth interruption. The holder yielded and released the right during a ceremony.

| Cause | Fix | Test |
|---|---|---|
| A round found the other process before its fail-back record had arrived, which the holder would have superseded. | A peer sends the highest record with another process's proof. | `TestHolderOverridesFailbackWhoseRecordSpreadsLate` |
| The limit of three such attempts also counted the successful ones. | A challenge that the holder has not sent resets the count: the other process finds it. | `TestHolderKeepsRightThroughRepeatedPauses` |
| With `auto`, the holder signs only after a proof of its address. A round before that found the other process, in 8 of 18 runs. | That round waits for the new record, for at most 1 minute. Both processes are active meanwhile. | `TestReturningHolderWithAutomaticAddressKeepsRight` |

**Cost.** One more record per reply to a process in standby. Any peer can reset the count; the other process's backoff still limits the rate.

**What remains.** Peers of earlier releases send no record with the proof.
