# storage-7: a relative key file failed below an unsearchable directory

**Found by** a model that tested the fix of [system-12](system-12-relative-data-path.md).

**Cause.** A failure to resolve the path ended the start. **Fix.** The path then stays relative.

**Cost.** None. **Test.** `TestRelativeKeyFileNeedsNoAbsolutePath`.
