# failover-22: a short partition during the release lost the voting right

**Found by** a model that tested failover. The spare was cut off for 50 s. Afterwards one machine listed `takeover_unconfirmed`, and the other was in standby.

**Cause.** The old machine took over again without the right, and discarded the release that had not arrived.

**Fix.** It keeps the release until it obtains the right. While active, it sends it to a rendezvous peer at each tick, for 2 minutes after a takeover or a sign of another process.
The addressee in standby takes the right and releases it. `spec/failover.pml` already lets a release arrive late or twice.

**Cost.** One more probe per tick during that time.

**Test.** `TestReleaseSurvivesTakeoverWhileAddresseeIsCutOff`.
