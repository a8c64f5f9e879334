# failover-16: a spare with a slow clock could vote in a ceremony that had begun

**Found by** a model that read the code; reproduced in unit tests and `gossipsim`, not on real processes. The old machine may have voted in that ceremony.

**Cause.** A directory dates its voting right by its own clock, and a slow one puts it before `ceremony_start`.

| Case | Fix | Test |
|---|---|---|
| The median of the members' clocks corrected the date, but `f` false clocks and the own one can be the median. | If any clock puts the right after the start, more than `f` others must put it before. | `TestFalseClocksDoNotBackdateVotingRight` |
| The clock stepped forward. The members' offsets vanished at once, but gossip moved the date only at its next tick, about 8 s later. | Each read of the right follows a step. | `TestVotingRightFollowsClockStepAtOnce` |
| The clock was corrected during or after a restart, or had stepped back before it. To the new process that looks like a long stop. | The directory also stores the date on the upper median of its peers' clocks, and the later date counts after a restart. Without enough clocks, or if they are over an hour ahead, the date is provisional: the next process counts from its start. | `TestVotingRightFollowsClockStepDuringRestart`, `TestRestartedHolderUsesTimeOfPeers`, `TestProvisionalRightCountsFromNextRestart`, `TestRightFromSlowClockHasPeersTimeAfterRestart` |

**Cost.** A directory that is not the first casts no vote while one clock contradicts it and at most `f` other members' support it. That clock must be ahead by
more than the right's age at `ceremony_start`.
A restart with a provisional date ends the votes in a running ceremony. If the clock is still slow after a restart, its lag counts twice.
False clocks of half of the peers can make the date provisional, or an hour too late. The database has the new bucket `voting_right_time`.

**Open.** `TestRestartWithUnchangedClockKeepsDateOfRight` shows both losses at a restart as expected failures. An earlier date would be unsafe, because the new process
cannot know whether its clock was corrected during the restart.

A model that tested this fix lost votes at a plain restart, with two peers or before the first tick. Two clocks now suffice, because their upper median
also withstands one false clock, and they count as soon as they are known: `TestTwoPeersDateRightAtOnce`.

**Assumption.** A member cannot notice a slow clock if most of its peers' clocks are as slow; `docs/design/guarantees.md` assumes that most are right.
