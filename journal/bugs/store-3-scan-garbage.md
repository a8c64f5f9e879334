# store-3: a start's peak memory rose with the stored rounds on busy cores

- **Found by:** CI. `TestStoredRoundsTakeNoMemoryAtStart` saw 39 MiB with 200,000 rounds, against 22 MiB without.
- **Cause:** `ScanKeys` copied every page and record. That the garbage collector fell behind is inferred, not traced.
- **Fix:** It reuses one page buffer, and copies no record. With six networks on four busy cores, 176 starts took 26 to 35 MiB before, and 230 took 25 to 29 MiB after.
- **Test:** `TestScanKeysCopiesNoRecord`.
