# links-7: no burn child started under the documented limit on processes

**Found by** a model that tested the fix of [system-5](system-5-process-limit.md).

**Cause.** The node's whole reserve had to be free, although its threads already counted as used. **Fix.** They are subtracted from it, down to 8.

**Cost.** None. **Test.** `TestChildStartsUnderTheDocumentedLimitOnProcesses`.
