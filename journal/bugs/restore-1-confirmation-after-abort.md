# restore-1: a restored member with a slow clock confirmed after its own abort

**Found by** a model that checked a record of requests against the promises, on real processes.

**Symptom.** Of four members, two confirmed and two aborted. One of the latter lost its disk, and was restored by the runbook with a clock before `ceremony_start`.
It reached one peer, whose clock was right, and confirmed. Both certificates existed without a malicious member, which breaks G4 and G5.

**Cause.** `canSign` assumed that a member that may confirm has obtained the voting right before the deadline. But `permitsConfirmation` accepts a tie of the clocks,
here the slow own one against the peer's.

**Fix.** A directory that is not the member's first confirms only if all known clocks date its right before the deadline, or more than `f` and most of the other members' do.
`spec/restore.pml` models the rule. `isLagBelow`, which dates the right for votes, was rejected: a fast own clock, or `f` false clocks beside one honest link, would prevent the confirmation.

Votes and aborts do not have the mistake. `isOnlyVoter` and `isMedianBeforeDeadline` both decide a tie against signing.

**Cost.** A new holder does not confirm while one clock dates its right after the deadline and at most `f` others contradict that. In a full mesh, that takes four members
with one down and one wrong clock. Such a member already casts no vote; see [failover-23](failover-23-fast-peer-clock-stops-votes.md).

**What remains.** A member cannot tell the time if its own clock and all that it knows are slow. The guarantees assume that most peers have the right time.

**Tests.** `TestRestoredMemberWithSlowClockDoesNotConfirmAfterAbort` fails without the fix. `TestConfirmationNeedsRightSinceBeforeDeadline` has the counts, and
`TestMemberRestoredBeforeDeadlineConfirms` the cases that must still succeed.
