# system-5: the burn's children used up the limit on processes

**Found by** a model that tested the system's limits. With 16 workers and `ulimit -u 64`, the node crashed at every restart.

**Cause.** The children took every free thread, and the Go runtime ends a process that cannot start one.

**Fix.** `RLIMIT_NPROC` and `pids.max` bound the workers. Before each child's start, the pacer also checks that the free threads cover that
child and a reserve for the node. The burn per dealing is unchanged.

**Cost.** Fewer workers under a low limit, and a few file reads per child.

**Test.** `TestChildrenStayWithinTheLimitOnProcesses`. `pids.max` is tested only on a directory of files.
