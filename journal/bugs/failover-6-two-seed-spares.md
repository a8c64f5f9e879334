# Two spares that met first both took the voting right

**Found by** a model that tested the [voting right](operator-1-failover-in-partition.md). Both seeds had failed over in a partition, and both certificates existed.

**Cause.** Each took the other's empty table for a new network.

**First fix.** A new directory's answer counted after 30 s, or among more new directories than seeds. Three spares, or a longer partition,
defeated that. It also left 7 seeds of 16 validators without a vote for their first 30 s, so the reproduction of beacon-11 got no key.

**Fix.** `keygen` leaves a marker beside the key file, and the node that deletes it accepts any peer's answer. Without the marker, new
directories must be more than 16 or most of the registry. After 30 s a directory publishes its record, so that addresses spread, but
without the right. The version marks it as a candidate, and the candidates obtain the right when enough have started.

**Cost.** In a new network with fewer nodes and no marker, nobody votes or aborts until `confirm-takeover`. A candidate signs two more records.

**Tests.** `TestSparesThatMeetFirstObtainNoVotingRight`, `TestLaterFailoversGiveNoVotingRightToEarlierSpares`,
`TestUnusedKeysVoteInMinorityOfNewNetwork`, `TestCopiedKeysVoteOnceMostOfNewNetworkHasStarted`. Mutants that survived those fail
`TestSeventeenDirectoriesMakeLargeNetworkNew`, `TestAnswerOfPeerWithoutHolderRecordGivesNoVotingRight` or `TestDeclaredSpareIsNoCandidate`.
