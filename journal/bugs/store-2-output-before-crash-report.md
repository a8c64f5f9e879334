# store-2: other output hid the crash of the database check

- **Found by:** CI, once, in `TestOverwrittenPageNeverChangesContent` under the race detector.
- **Symptom:** A damaged file was refused, but with a failure of the check instead of `ErrCorrupt`.
- **Cause:** Only the first line of the crashed child's output was classified, and a race report preceded the crash. The rest of the
  report was not kept. Probably bbolt read past a heap copy of a damaged page.
- **Fix:** Every line is classified.
- **Cost:** None.
- **Test:** `TestCrashFromResourceLimitIsNoCorruption`.
