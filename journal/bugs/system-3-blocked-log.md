# system-3: a blocked log hung the node, and a closed one killed it

**Found by** a model that tested the system's limits. A full pipe or a log on a stalled disk stopped health, the ceremony and SIGTERM.

**Cause.** Each log call wrote synchronously, also under locks and on the commit queue's goroutine. Go ends a process at SIGPIPE on standard error.

**Fix.** `Open` wraps any logger in `logqueue`, which calls the handler on another goroutine. `tuvara run` shares that queue, prints
its final error through it, and catches SIGPIPE. An embedding program's signals are left alone.

**Cost.** Beyond 4,096 waiting records the oldest are dropped and counted. A crash loses the waiting ones, and an exit waits up to a second.

**Tests.** `TestBlockedLoggerDelaysNoCeremonyStatusOrClose`, `TestClosedLogPipeDoesNotEndTheNode`, `TestFailedStartEndsDespiteBlockedLog`.
