# When a member may abort

## Cause

An abort is irreversible, but it followed from one reading of the local wall clock. Whether the process predated the
ceremony was computed once, at boot, when a clock is most likely wrong, and then stored. And a member aborted without
hearing from anyone. So a clock error of seconds failed an epoch, a paused member aborted before it read its backlog, and a
replaced machine aborted while its spare confirmed.

The tests missed it because they took the product's view: an abort was right if the member's own clock had passed the
deadline, and a member with two instances counted as malicious, so evidence against it was no violation.

## Decision

`docs/design/ceremony.md` lists the conditions. `spec/abort.pml` shows that the median clock, the `f` syncs, the wait for every
member that answers, and counting only syncs after the deadline are each necessary. Its first version also claimed that a
failover never leaves evidence. Spin refuted that: an old machine that reaches only `f` malicious members after the deadline
still aborts. The model now states that limit.

- **Never abort with `f+1` confirmations in sight** would need no sync, but a ceremony in which 52 confirm and 98 do not
  could then never fail.
- **Waiting for every member that answers, without a limit,** would let one malicious member prevent every abort with an
  endless inventory. The limit is 40 s.
- **Pauses and steps are detected in the state machine,** from late timers and from the two clocks drifting apart, so the
  simulator runs the same code. A step that returns between two events is invisible, and harmless for the same reason.

The price: `failed` comes no earlier than 20 s after the announcement, and a member that never reached `f` others before it
crashed does not abort.

## Review at 2a7483d

A model that wrote none of the code [read it once](handover.md#review-at-2a7483d).
Left alone at that commit, from reading and not reproduced:

- A member without connected members takes its own clock as the median. If it derived its share after the deadline and its clock then
  steps back, it confirms late, as 847ca2c did. Refusing would also stop a member that is cut off from confirming in time. [Whose clock decides](clock-verdicts.md) has the later rule.

Tests that their authors had changed:

| Test or rule | As strict? |
|---|---|
| `TestMemberWithEmptyDiskNeverAborts` | It gained a wrong clock, but lost the expected `timed_out`. Restored. |
| `TestAbortOutlastsBackwardClockStep` | Yes; the abort's sync is asserted in `TestAbortWaitsForSyncsAfterDeadline`. It now also asserts its preconditions. |
| `TestStandbySignsNothing` | Its text was unchanged, but under the new abort rule no member would have aborted in its steps. It now gives the member time and answers. |
| `TestRestartedMemberAbortsOnlyAfterCatchUp`, `TestLockedMemberSyncs…`, `TestBatchChecksOneFalseComplaint…`, `TestDealingFlood…` | Yes. |
| Double signers that abort after confirming; clock steps that no reading saw | Yes. |
