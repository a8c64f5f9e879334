# system-7: an intact file was called corrupt

**Found by** a model that tested the storage, with a failed read of a meta page at the start. The same model suspected
"out of memory", which was also classified as damage.

**Cause.** bbolt read the meta pages through its memory map, and every crash of the check outside a short list counted as damage.

**Fix.** The check reads the file with `pread` and validates each reference and size before bbolt opens it, so no damaged size can
exhaust the memory. Only a panic, a memory fault or a stack overflow then counts as damage.

**Cost.** One more pass over the cached file.

**Tests.** `TestUnreadableMetaPageIsNoCorruption`, `TestCrashFromResourceLimitIsNoCorruption`.
