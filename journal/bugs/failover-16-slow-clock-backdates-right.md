# failover-16: a spare with a slow clock could vote in a ceremony that had begun

**Found by** a model that read the code; reproduced in unit tests and `gossipsim`, not on real processes. The old machine may have voted in that ceremony.

**Cause.** A directory dates its voting right by its own clock, and a slow one puts it before `ceremony_start`.

| Case | Fix | Test |
|---|---|---|
| The median of the members' clocks corrected the date, but `f` false clocks and the own one can be the median. | If any clock puts the right after the start, more than `f` others must put it before. | `TestFalseClocksDoNotBackdateVotingRight` |
| The clock stepped forward. The members' offsets vanished at once, but gossip moved the date only at its next tick, about 8 s later. | Each read of the right follows a step. | `TestVotingRightFollowsClockStepAtOnce` |

**Cost.** A directory that is not the first casts no vote while one clock contradicts it and at most `f` other members' support it. That clock must be ahead by
more than the right's age at `ceremony_start`.

**Open.** A clock that is corrected during or after a restart leaves the stored date too early: `TestVotingRightFollowsClockStepDuringRestart` is an expected
failure. To the new process that looks like a long stop. Dating the right by the gossip peers' clocks was not tried. A member whose known clocks are all as slow as its own
cannot notice either; `docs/guarantees.md` assumes that most are right.
