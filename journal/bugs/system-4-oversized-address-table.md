# system-4: 32 MiB of address records stopped every node

**Found by** a model that tested the system's limits, with 15,500 maximal records.

**Cause.** A compaction wrote the whole table as one value.

**Fix.** A commit is split into segments of 512 records, and the log is also compacted by size. A validator that was ever registered takes at most
2.2 kB, and the log about twice that. The other values that peers influence are single messages or evidence, far below the store's limit.

**Undone.** Beyond 1,024 large records of former validators, a first version kept only the version and hash. A model that tested it showed that such
a validator, restored from a backup, could never publish again: its lower record was refused, and no peer could prove the higher one to it. That gained
only a factor of four against an attacker, and narrowed the promise that a former validator's record stays.

**Cost.** None. **Tests.** `TestRecordLogStoresTableAboveTheValueLimit`, `TestRecordLogCompactsFewLargeRecords`.
