# failover-18: a fail-back gave the voting right to a third machine, or lost it

**Found by** a model that tested failover behind NAT. In 240 simulated fail-backs, the third machine got the right in 126, and nobody in 31. None had two voters.

**Cause.** When the active node stops, both machines in standby race to take over. If the confirmed one lost, it released its right to the winner.
A release names a process and a record's version, and counts once. Without any record, a process that had held the right before rejected it as a replay.

**Fix.** A confirmed holder supersedes the record of a takeover without the right also from standby. A process that would reject a release waits six rounds
instead of two while another process in standby answers.

**Cost.** About 16 s more in standby in the latter case, if the other process cannot take over.

**What remains.** A third machine with `auto` has no record just after its takeover, and then still gets the right: 29 of 60 runs with open ports.
It is the only voter. The confirmation states that all other processes are off, so the runbook stops them first.

**Test.** `TestFailbackBesideThirdMachineGivesRightToConfirmedOne` failed with 10 of 16 seeds before.
