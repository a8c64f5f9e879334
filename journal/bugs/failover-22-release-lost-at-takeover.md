# failover-22: a short partition during the release lost the voting right

**Open. Found by** a model that tested failover. The spare was cut off for 50 s. Afterwards one machine listed `takeover_unconfirmed`, and the other was in standby.

**Cause.** The old machine took over again without the right, and discarded the release that had not arrived.

**Tried and undone.** With 0f3fbfe the old machine kept the release and repeated it. A spare that had been confirmed meanwhile, and had passed
its right on, then took the old release too. A model that tested it got two holders and both outcomes, in 4 of 4 runs.

**Tried again** with the fix of [failover-24](failover-24-release-outlives-confirmation.md), in `gossipsim`. If the operator confirms a third machine and the two without the right
run again, the repeated release still gives a second holder. Discarding it prevents that: `TestUndeliveredReleaseGivesNoRightBesideConfirmedThirdMachine`.

**Test.** `TestReleaseSurvivesTakeoverWhileAddresseeIsCutOff` is an expected failure.
