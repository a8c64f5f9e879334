# K17: one slow disk failed `f` or more rounds of version 1

**Found by** a model that reviewed the [agreement](../agreement.md). The test's limits exempted version 1.

**Symptom.** The malicious members asked for every round and withheld their votes, and one honest member took 5 s per commit. At 31 members the agreement took 23 rounds and the key 90 s more.

**Cause.** That member's prevote completed each quorum after the others had left the round. The hop doubled only every `f+1` rounds.

**Fix.** Each prevote quorum without a decision extends one later round, to 2, 4, 8 and then 16 minimum hops. The same run takes 41, 43 and 43 s more at 19, 31 and 49 members.
Version 2's unconditional long rounds were not copied, because silent proposers would use them up and lengthen the worst case.

**Cost.** Malicious proposers can cause such quorums too, so only six rounds per agreement are extended. At 150 members that adds at most 170 s to an agreement, and less on slow disks, whose hop is long already. That figure is computed.

**Test.** `TestSlowDiskOfOneNeededVoterCostsFewRounds` has the same limits for both versions.
