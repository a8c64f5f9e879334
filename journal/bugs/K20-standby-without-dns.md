# Standby never ended without DNS and rendezvous peers

**Found by** a model that read the journal and the documented limits.

**Cause.** The 2 minutes for failed lookups counted only while a rendezvous peer replied, because two active processes could sign conflicts.

**Fix.** The [voting right](operator-1-failover-in-partition.md) prevents those, so any peer's reply counts. Cost: a running process that nobody can find for 2 minutes is displaced.

**Test.** `TestFailedLookupsDelayTakeoverUntilTimeout`, which replaces a test of the opposite rule.
