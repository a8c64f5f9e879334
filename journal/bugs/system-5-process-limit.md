# system-5: the burn's children used up the limit on processes

**Found by** a model that tested the system's limits. With 16 workers and `ulimit -u 64`, the node crashed at every restart.

**Cause.** The children took every free thread, and the Go runtime ends a process that cannot start one.

**Fix.** At the start the pacer counts the threads that `RLIMIT_NPROC` and each cgroup's `pids.max` leave, and reserves some for the
node. The rest bounds the children, exiting ones included, and the workers get half of that. The burn per dealing is unchanged.

**Cost.** Fewer workers under a low limit. Threads that other processes start later are covered only by that half.

**Test.** `TestChildrenStayWithinTheLimitOnProcesses`. `pids.max` is tested only on a directory of files.
