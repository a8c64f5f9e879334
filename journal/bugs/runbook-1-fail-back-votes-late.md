# After a fail-back, a node cast no vote in a ceremony that started after the confirmation

**Found by** a model that tested the runbook. With `f` others down, the epoch got no key.

**Cause.** At the end of standby, the node took the spare's record for that of a newer copy, and counted its voting right from then.

**Fix.** A record that the process knew at the confirmation does not move that time, as in `spec/failover.pml`. After a restart between
the confirmation and the end of standby, the right still counts from the latter.

**Test.** `TestFailbackVotesFromConfirmation`.

**spare-1.** A model that tested the fix confirmed a machine that had been off during the failover, and so did not know the spare's record.
Its right counted from 16 s later. Now a record whose version precedes the confirmation does not move the time either. A spare whose clock was
ahead still does. `TestMachineThatMissedFailoverVotesFromConfirmation`.
