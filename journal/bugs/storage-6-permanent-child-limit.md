# storage-6: a shortage of processes at the start disabled the burn's children

**Found by** a model that tested the fix of [system-5](system-5-process-limit.md).

**Cause.** The free threads were counted once. **Fix.** They are counted before each child's start.

**Cost.** A few file reads per child. **Test.** `TestChildrenStayWithinTheLimitOnProcesses`.
