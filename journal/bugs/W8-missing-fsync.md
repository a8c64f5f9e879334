# W8: no CI step detected a missing `fsync`

**Found by** a model that reviewed the tests. SIGKILL keeps the page cache, so the crash tests passed without any sync.

**Fix.** `TestPowerLossKeepsConfirmedWritesAndCausesNoRefusal` traces a writer's system calls with `strace`, and replays them on a model
of a disk that keeps only what was synced. It opens that disk after each confirmation, and with each write complete, torn or garbled.
It failed when the sync of the meta page's copy, bbolt's syncs, that of the new file or that of the directory was removed.

**Cost.** About 2 s in the race step, which needs `strace`. It checks the store; the simulators check that services wait for it.

**Whole nodes.** `TestMembersKeepReportedStateAfterPowerLoss` gives each member ext4 on a loop device, drops its unsynced writes, and restarts it alone.
With 13 members it passed, and failed G2 and G7 without the commit's syncs. It needs root and a loop device, and covers no beacon rounds.
