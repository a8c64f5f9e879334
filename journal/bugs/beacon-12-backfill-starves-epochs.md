# beacon-12: backfill starved older epochs, whose rounds then counted as overdue

**Found by** a model that tested the beacon.

**Symptom.** A node that had missed a handover raised the critical `beacon_stalled`, and a member burned for ended epochs (beacon-2), although its
peers held every round.

**Cause.** The newest epoch took every backfill window. `MissingFor` ran from the moment a round was missing, whether or not anybody had been asked.

**Fix.** The epoch that has waited longest gets the next window. `MissingFor` counts only rounds whose requests are unanswered. A client's
unanswered fetch counts even while other rounds arrive, so it ends the deferral of a share.

**Cost.** The active epoch shares the 32 rounds per second with the others.

**Tests.** `beaconsim.TestRoundsThatAwaitBackfillAreNotOverdue`, `beaconservice.TestUnansweredFetchIsOverdueWhileOtherRoundsArrive`.
