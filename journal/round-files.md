# Rounds in one file per epoch

## Problem

A round has 112 bytes. In bbolt it cost three syncs and 35 to 54 kB on the device, and shared its commit with the ceremony. A start
read every stored round, and pruning deleted them key by key while new rounds waited. The limit is one sync of one page.

## Options

`cd bench && go test ./roundlayout -bench . -count 3`, on ext4 on a virtual disk. An epoch has 216,000 rounds, and is read with an empty cache.

| | Append-only log | A slot per round, preallocated | Two heads, then appended pages (chosen) |
|---|---|---|---|
| One round, µs | 245 to 270: each sync also commits the new size | 163 to 203 | 214 to 215, of which some is the `open` and the check of the heads |
| A start, ms per epoch | 25 to 27 | 31 to 35 | 0.5 to 0.6 |
| A power loss garbles the page being written | Up to 31 served rounds are lost | The same, and a backfill endangers old rounds too | None is lost |
| A zeroed sector | Looks like the end of the log, if it is the last | Looks like rounds that never arrived | An error for that page's rounds |
| Truncation | Looks like the end of the log | Looks like a shorter epoch | An error, because the heads state the length |
| Rounds out of order | Need an index, and so a scan or a checkpoint | Free | Need the index; at worst 24 bytes of memory each |
| Round 2^62, or a clock-paced epoch that starts at round 10^9 | Free | Beyond the largest file, or a sparse file that a copy may fill | Free |

The speed of a write does not decide: all three are one sync. The simple layouts would need 0.7 to 1 s for 29 epochs on this fast disk, and
8 s at 100 MB/s. Their failure cases decide. Both rewrite, with every round, a page that holds served rounds, and neither can tell damage
from absence. A length marker repairs the second fault, but it is another page: 8 kB, and two syncs to order it.

So the marker and the newest records share one page, the head, and two heads alternate. Pages that a head will refer to ride on the
previous write's sync. A head has room for five more records than a data page, so that small batches need no extra sync either.

One sync cannot leave two copies within 5 kB, and with one copy a torn head cannot be told from a damaged one. The store pays a third sync for
that. Here the copy is written after the sync, and not synced: the next round replaces it in the cache, so it costs nothing under load, and the
kernel writes it when rounds pause. What remains is a power loss followed by damage to exactly that page. It loses the last write, which peers hold.

Not chosen:

- **A commit in the database when a file is created,** to detect its deletion. The first round of an epoch is the one that must not wait. The highest
  rounds are recorded at a start, a stop and a pruning instead.
- **Tying files to the chain ID.** A test network that is reset by deleting `tuvara.db` would serve the old key's rounds. They are tied to the database.
- **Carrying on after a failed write.** The format allows a retry, but a node that cannot store must be noticed, and the database stops it too.
- **A scrub.** Damage is found when a round is read. Until then it harms nobody, and reading history is what this design removes.

## The upgrade

Deleting the bucket in place would leave 1.6 GB of free pages, which each start reads and each commit lists. So the upgrade builds a new database
and renames it, which also makes it atomic without any progress marker. Raising the format is part of that rename. A week of rounds took 15.9 s
in one run, against 8 to 9 s for each start of the earlier release.

## Result

[The figures](../docs/performance/rounds.md#on-one-machine). By itself, the file gives the syncs and bytes, the checkpoint gives the start
(0.05 s, where a scan would take 0.8 by the table above), and the unlink outside the writer's lock gives the handover.

## Wrong guesses

- The record was first sized for 48-byte signatures. They have 96, so a page holds 33 and not 64.
- The last transaction of the upgrade could be empty. bbolt commits it anyway, which left `transaction_id` stale, and a damaged meta page could then not be repaired.
- A start rewrote both meta pages before it checked the file. For the first three releases, which keep no copy, a power loss during that write
  lost the database. The model in `test/powerloss` found it once it garbled whole pages. A file of an earlier format is now only read.
- `/proc/PID/io` showed 3.2 MB per round for the release, and 790 kB per change of the registry here, where the device saw 35 to 54, and 38 kB. Readahead fills the
  cache in large folios, and a write accounts for the whole folio. Both files now turn readahead off, and the figures are the device's.
- `strace --successful-only` still splits a call that a signal interrupts. The model then missed a write, and reported a lost round.
