# rounds-4: a relayed clock-paced beacon stops and does not resume

**Open.** **Found by** a model that tested the fix of [K19](K19-signers-behind-non-members.md).

**Symptom.** Two members (`t` = 2, period 1 s) were connected through one non-member. No round followed round 19 for the remaining 122 s. That was one run at b2d8f36, without a control.

**Suspected cause.** `updateConfirmedWall` counts only outbound gossip links. A member with no mesh connection and only an inbound link has no confirmed clock, and never signs.

**Test.** `beaconsim.TestMemberWithOnlyAnInboundLinkSigns`, an expected failure. With two outbound links rounds exist; with one of them reversed none does. Its mesh is blocked from the start. That the observed run had this cause is only suspected.

**Attempt.** In d533f51, a member without other peers read the clocks of its inbound links after 20 s. The test passed. It was undone, because
any validators that dial such a member could then confirm a clock that is ahead, and obtain its signatures early.
