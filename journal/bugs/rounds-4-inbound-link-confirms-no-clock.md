# rounds-4: a relayed clock-paced beacon stops and does not resume

**Found by** a model that tested the fix of [K19](K19-signers-behind-non-members.md).

**Symptom.** Two members (`t` = 2, period 1 s) were connected through one non-member. No round followed round 19 for the remaining 122 s. That was one run at b2d8f36, without a control.

**Cause.** `updateConfirmedWall` counted only outbound gossip links. A member with no mesh connection and only an inbound link had no confirmed clock, and never signed.
That the observed run had this cause is only suspected; real processes were not run again.

**Fix.** A member with neither a mesh connection nor an outbound link reads the clocks of its inbound links. Any number of malicious validators can dial it, so
they never shorten the wait of 20 s.

**Cost.** A member whose own clock is ahead, and which reaches no member and no dialed peer for 20 s, signs early if most inbound peers confirm its time.
Before, only malicious members could cause that.

**Tests.** `beaconsim`: `TestMemberWithOnlyAnInboundLinkSigns` fails without the fix. `TestInboundLinksDoNotShortenTheWaitForClocks` covers the wait.
