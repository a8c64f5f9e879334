# system-4: 32 MiB of address records stopped every node

**Found by** a model that tested the system's limits, with 15,500 maximal records.

**Cause.** A compaction wrote the whole table as one value, and former validators' records of up to 2.2 kB stayed for ever.

**Fix.** A commit is split into segments of 512 records, and the log is also compacted by size. At each change of the registry, all but
1,024 of the former validators' records with over 384 bytes of addresses become tombstones: version and hash, 72 bytes with the ID.
A tombstone excludes lower records. Dropping every former record was rejected, because ordinary ones are promised to stay.

The other values that peers influence are single messages or evidence, which the frame limit bounds far below the store's limit.

**Cost.** The API omits a pruned record. An earlier release ignores the tombstones, so after a rollback it can accept an older record
of such a validator, if that registers again.

**Tests.** `TestRecordLogStoresTableAboveTheValueLimit`, `TestFormerValidatorsTakeLittleSpaceAndKeepTheirVersions`.
