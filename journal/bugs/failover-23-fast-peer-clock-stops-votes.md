# failover-23: a fast clock of another member stops the votes of a new holder

**Open. Found by** a model that tested the fix of [failover-16](failover-16-slow-clock-backdates-right.md). Of four members, one was down, one clock was 40 s fast,
and a third member confirmed a restore 26 s before `ceremony_start`. The epoch timed out.

**Cause.** On the fast clock, the right is newer than the ceremony, and only `f` other members contradict that.

**Why it stays.** The member reads the same offsets if its own clock is 40 s slow, the supporter lies, and the fourth member is cut off. Its predecessor may then have voted.
The earlier rule allowed the vote in both cases, and so conflicting votes.

**Test.** `TestFastClockOfOneMemberStopsNoVote` is an expected failure. `TestFalseClocksDoNotBackdateVotingRight` requires the safe result.
