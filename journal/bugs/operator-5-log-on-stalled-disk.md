# operator-5: raising `disk_stalled` hung health, status and metrics

**Found by** a model that tested the operator's procedures, with the log on a frozen file system. Cause, fix, cost and test are
those of [system-3](system-3-blocked-log.md).
