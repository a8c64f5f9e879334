# rounds-4: a relayed clock-paced beacon stopped and did not resume

**Found by** a model that tested the fix of [K19](K19-signers-behind-non-members.md).

**Symptom.** Two members (`t` = 2, period 1 s) were connected through one non-member. No round followed round 19 for the remaining 122 s. That was one run at b2d8f36, without a control.

**Cause.** `updateConfirmedWall` counted only outbound gossip links. A member with no mesh connection and only an inbound link had no confirmed clock, and never signed.

**Failed attempt.** In d533f51, such a member read the clocks of its inbound links after 20 s. It was undone, because any validators that dial
it could then confirm a clock that is ahead, and obtain its signatures early.

**Fix.** `computeIsolatedWall`. The clocks of inbound non-members only limit a time for which there is other evidence:

- A time that chosen peers have proven goes on with the monotonic clock. No inbound peer can advance it.
- The verified partial signatures of `f` other members show that a round is due, if the links have agreed for 20 s. An early signature takes all
  `f` malicious members and a malicious non-member, in addition to a wrong own clock.

That time is used only for signing. A low one must not make `confirmByClocks` take an end for a future one.

**Cost.** After a restart, such a member signs 20 s later than one with chosen peers, and only after `f` others.

**Still open.** If fewer than `f` signers, or none, have had a chosen peer since their start, nobody signs first. Each sees only what inbound peers claim, as a member
with a wrong clock among malicious peers would. It would take signed clock statements that non-members relay; they were not built.

**Tests.** `beaconsim`: `TestMemberWithOnlyAnInboundLinkSigns` and `TestMembersKeepTheirProvenTimeWithOnlyInboundLinks` fail without the fix.
`TestOnePeerObtainsNoEarlySignatureOverAnInboundLink` fails with the rule of d533f51, and if a member's inbound link counts.
`TestMembersThatHaveOnlyEverHadInboundLinksSign` is an expected failure.
