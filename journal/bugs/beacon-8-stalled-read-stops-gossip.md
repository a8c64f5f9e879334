# beacon-8: a stalled commit stopped all gossip links

**Found by** a model that tested the beacon. During an announcement's commit the node got no round, and a release hung.

**Cause.** bbolt shows a commit before its sync, so a read waited for any running commit that touched its keys.

**Fix.** A read uses the [snapshot of the last synced commit](system-6-damaged-key.md), and never waits for another.

An audit then recorded the call stack of every read in the node's tests. A read of an uncached page on a stalled device still blocks,
and on real processes that stopped a non-member's rounds in the same way.

| Caller | Result |
|---|---|
| A gossip reader: offered epochs, certificates | `store.StallGuard` ends the wait after 2 s. |
| A mesh or gossip reader: a requested round | The same |
| Health, status and metrics: an epoch without a loaded ceremony | The same, and the last view is used. |
| A mesh reader: loading a ceremony | The frame is deferred to another goroutine. |
| The beacon's loader, under its lock; the planner | Unchanged. They read when an epoch is announced, certified or cancelled, so just after a commit has succeeded, and the planner also for a late share. |

**Cost.** One goroutine per guarded call. Peers' requests that need the stalled disk get no reply.

**Tests.** `TestReadReturnsLastSyncedCommitWithoutWaiting`, `TestCertificateCallsOfGossipReturnDuringStall`,
`TestStalledReadOfRequestedRoundReleasesTheReader`, `TestMonitoringUsesLastViewDuringStall`.
