# tools-7: a memory limit made the start call the database corrupt

**Found by** a model that tested the operator's tools, under `prlimit --data`. Cause, fix, cost and test are those of
[system-7](system-7-read-error-called-corruption.md).
