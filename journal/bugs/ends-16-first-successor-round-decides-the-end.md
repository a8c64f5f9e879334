# ends-16: the first round after a halt decides an old epoch's end

Open. Fewer than `t` members are up from the middle of a clock-paced epoch until a clock-paced successor and then a chain-paced epoch have
been keyed, all with the same members. When they return, both successors are due. If the chain-paced one gets a round first, it stops the
clock-paced successor, which has no round and so does not shield its predecessor (`updateStops`). The first epoch then ends at its highest
round, 10, and not at the successor's start, 25. No value is wrong.

`TestUnchangedCommitteeKeepsScheduledEndAfterChainPacedEpoch` runs this scenario with seed 1. It failed when the draw by weight changed how
many random numbers a node consumes. Before that change it fails with 2 of the seeds 1 to 40 (9 and 32), so the race is older.
`TestScheduledEndDoesNotDependOnWhichSuccessorSignsFirst` is the expected failure, with seed 9.

A fix changes the rule for an epoch's end, and so `spec/ends.pml` first: the node cannot tell a successor that was never active from one that
was active without a round.
