# failover-28: a record version from the future hides the time of a takeover

- **Found by:** a model, in the [independent check](../promise-check.md).
- **Symptom:** A directory signed its first record while its clock was a day ahead. With all clocks right again, a spare replaced it. When the old machine
  booted, it voted in a ceremony that was announced while the spare was active. The validator can then sign twice.
- **Cause:** The replaced directory reads the time of the takeover from the higher record's version. A version never decreases, so until the true time has reached it,
  each takeover adds only 1. `findReplacementTime` takes that for a copy of the directory, and ends the period when it learns of the record.
- **Not fixed.** Forgetting the whole period instead would let a stray copy take a healthy node's votes. The time needs a field of its own, which a record does not have.
- **Test:** `gossipsim.TestReplacedDirectoryDoesNotVoteAfterItsClockWasAhead` is the expected failure. Its control with a right clock passes.
