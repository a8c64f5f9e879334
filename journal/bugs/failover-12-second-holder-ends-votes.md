# An old machine that boots with the voting right ends the spare's votes

**Open. Found by** a model that tested upgrades. With `f` others down, the running ceremony got no key.

**Cause.** The old machine was off during a failover under an earlier release, so an upgrade gives both directories the right. The same holds
if it boots against a confirmation. It stands by and sends a release, and the spare counts its right from then.

**Why it stays.** The release does not say whether its sender has voted, so ignoring it could give conflicting votes. A release that
states this needs the ceremonies' signing state in gossip. That was not tried.

**Test.** `TestBootOfUpgradedOldMachineKeepsSpareVoting`, an expected failure.
