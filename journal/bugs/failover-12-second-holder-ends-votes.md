# An old machine that boots with the voting right ends the spare's votes

**Open. Found by** a model that tested upgrades. With `f` others down, the running ceremony got no key.

**Cause.** The old machine was off during a failover under an earlier release, so an upgrade gives both directories the right. The same holds
if it boots against a confirmation. It stands by and sends a release, and the spare counts its right from then.

**Why it stays.** The release does not say whether its sender has voted.

- Tried: a holder ignores a release. The test below then passes, but an old machine that was cut off instead of off has voted beside the spare.
  `TestReleaseOfSecondHolderEndsVotesInRunningCeremony` fails.
- Rejected by reasoning: a second kind of release from a process that stood by soon after its start. It is active until the higher record arrives, and an earlier process
  on its disk may have voted. The claim needs the stored votes of all running ceremonies, read after their signing has stopped, and gossip has neither.

**Test.** `TestBootOfUpgradedOldMachineKeepsSpareVoting`, an expected failure.
