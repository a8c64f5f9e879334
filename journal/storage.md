# Storage

The store must be cheap for 2,000 processes on one disk and for a disk capped at 20 operations per second, and must never return
unsynced or damaged data. All figures are from a heavily shared 32-core AMD EPYC virtual machine, so they count requests, not time.

## What reading bbolt v1.5.0 changed

| Assumption | Source | Consequence |
|---|---|---|
| Readers see only synced commits. | `writeMeta` releases `metalock` before its `fdatasync`. | A read waits if the commit in progress touches its keys. One lock around commits would block every read for a whole commit. |
| What a restarted process reads is on disk. | After SIGKILL the last meta page may be in the page cache only. | `Open` syncs the file and the directory. |
| `recover` turns corruption into an error. | `freepages` and `Check` follow page references through the memory map in their own goroutine, and recurse on a cycle. | `Open` first walks the tree with bounds-checked `pread`. |
| An empty file is refused. | bbolt initializes it as a new database. | Creation uses a temporary name, so an empty file means corruption. |
| `Batch` is a suitable group commit. | It waits `MaxBatchDelay` before it commits. | The first waiting writer commits for all, with no delay. |

Checksums on records do not detect a missing record or an older version of a leaf page. The sum of all checksums does, and is kept in
the root page, which every commit rewrites anyway. Flipping one bit in each of the fixture's 65,536 bytes gave 23,265 refusals; every
other file returned exactly the fixture's records. Opening a 52 MiB database (28 epochs of synthetic transcripts) took 132 to 169 ms with a
warm page cache. A cold open on a capped disk was not measured.

## Requests per commit

`BenchmarkCommit` on ext4 on a loop device, one run, each change by itself. Cells are requests / KiB.

| Variant | 1 address | 10 addresses | 30 votes | 30 votes, ascending keys | 3 dealings |
|---|---|---|---|---|---|
| Chosen: 4 KiB pages, free list not stored | 5.8 / 20 | 14.6 / 60 | 19.8 / 123 | 6.0 / 48 | 8.6 / 143 |
| Free list stored | 5.9 / 24 | 15.0 / 64 | 20.0 / 127 | 6.9 / 52 | 8.5 / 146 |
| 16 KiB pages | 5.0 / 64 | 10.8 / 172 | 11.2 / 244 | 6.3 / 88 | 8.8 / 201 |
| 64 KiB pages | 4.9 / 256 | 7.8 / 590 | 7.5 / 421 | 5.2 / 252 | 7.6 / 411 |
| Pages filled to 90% | 5.6 / 20 | 12.8 / 53 | 22.7 / 139 | 7.2 / 42 | 8.5 / 142 |

I expected the free list to cost a request. It costs a page, but usually far less than a request.

Larger pages looked like a gain, so I ran real ceremonies (150 members, burn 0, startup included, two runs, per member):

| Variant | Requests | KiB |
|---|---|---|
| 4 KiB pages | 155, 151 | 3,829, 3,689 |
| 8 KiB pages | 131, 151 | 3,985, 4,425 |
| 16 KiB pages | 148, 147 | 5,647, 5,707 |
| 4 KiB pages, message keys in arrival order | 124, 127 | 2,834, 2,869 |

The gain from larger pages disappeared and the bytes grew, so pages stay at 4 KiB. Key order matters more. Arrival-order keys were only an
experiment: the ceremony replaces some records by key, so it would also need an index from message to key.

A write-ahead log in front of bbolt would need one `fdatasync` per commit instead of two. It was not built, because it is a second
storage engine with its own recovery.

## Checks

On a full tmpfs, a failed creation and a failed 49th write both reported `no space left on device`, and the 48 earlier records reopened.
No store test cuts power; `strace` shows the syncs in the intended order.

| Seeded bug | Caught by |
|---|---|
| Checksum total not compared | `TestOverwrittenPageNeverChangesContent` |
| Reads do not wait for the sync | `TestReadWaitsOnlyForUnsyncedChangesToItsKeys` |
| Writes continue after a failed commit | `TestFullDiskFailsAllLaterWritesAndKeepsEarlierOnes` |

## bbolt's own check, in a child process

The bounds-checked walk duplicated bbolt's private page format. `Tx.Check` in a child process replaces it, with a limit on the child's stack
and heap. The corruption tests kept their assertions, and found two gaps in that check:

- A page whose overflow count is too low passes, and a later commit overwrites the end of its value. `Tx.Page` shows that the value ends in a
  free page.
- An inline bucket with a wrong length passed in the child and crashed the parent, because the two memory maps had different sizes. Both now
  use one size. The fuzzer found this within 402 inputs, and nothing else in the next 15,647.

One check was lost: that a branch key equals its child's first key. bbolt checks only their order, and each record is now also looked up by key.

With 7,305 stored epochs the node's peak resident size was 242 MB, because rebuilding the free list maps every page. `MADV_DONTNEED` afterwards
lowered only the later size. The free list is now stored, at the cost in the table above. The check itself still reads the whole file.

## Review at c913189

A model that wrote none of the code [read it briefly](agreement.md#review-at-c913189). The test failed before its fix.

| Defect | Fix | Test |
|---|---|---|
| The transcript API returned own messages before their commit. After a crash, a client could hold a vote that the node had forgotten (G5). | Transcript and evidence wait for the commit | `TestTranscriptWaitsUntilSignedMessagesAreSynced` |

Found sound by reading, with excerpts of bbolt 1.5.0:

- **Runtime.** The lock order is followed, sends follow their commits, and a failed write runs no effect. Indexes and
  lengths from a frame are validated before use; no reachable panic was found.
- **bbolt.** It syncs data pages, then the meta page. `NoSync` applies only to a temporary file that is synced before its rename.
- **Secrets.** The key file, database and token are created with mode 0600, and the data directory with 0700. No log
  call or reply that was read contains a secret. The token comparison is constant-time.

Open at that commit, from reading and not reproduced:

- A node starts with a world-readable key file. Only `tuvara doctor` reports it.

## Review at 2a7483d

A model that wrote none of the code [read it once](handover.md#review-at-2a7483d). The second test failed before its fix.

| Finding | Why the tests missed it | Test |
|---|---|---|
| At a thread limit the process that checks the database crashes. The node called an intact file corrupt, and advised moving it away, with its shares. Seen in 3 of 36 starts under `prlimit --nproc` of 9 to 14. | Only damaged files crashed the check. | `TestCrashFromResourceLimitIsNoCorruption`, on the crash's text; written with the fix |
| A shared directory as `--data`, such as `/tmp` under root, lost its access for other users. | Only private directories were tried. | `TestOpenKeepsModeOfSharedDirectory` |

Left alone at that commit, from reading and not reproduced:

- With 4,096 effects waiting for a stalled disk, a mesh reader that receives a ceremony frame stops, and with it that connection's
  beacon frames. The member still sends its partial signatures.
- A shared data directory without the sticky bit still loses its access for other users. A later audit reproduced that: `--data` with another
  service's parent directory locked that service out. A directory now keeps its mode if it holds any other entry. Never changing it would
  leave a restored, world-writable directory open to a replaced database.

Tests that their authors had changed:

| Test or rule | As strict? |
|---|---|
| Pacer and store, cfcf47d | Yes. The sum over ceremonies is now asserted in `ceremonyrunner`; the corruption tests kept every assertion. |

## A check that never ended

A branch page that refers to itself makes bbolt's check report errors without end, and the node drained all of them. It now stops at the first.
The child also has a limit on CPU time, not wall time, because an operator discards a database that is called corrupt, and a slow disk must not cause that.
Of 2,000 files with random damage in the page headers, 1,637 were refused unchanged and the rest opened with the right content; the slowest took 1.3 s.

The child had almost no environment, so a host program's `init` could fail there, and the check then ran in the host. It now gets the host's
environment and arguments, and any other failure is an error. Running the check before every `init` of the host, as the burn process does, is
impossible, because bbolt needs package `os`.

A step that is blocked in a system call cannot be cancelled. So each step of a start runs in a goroutine that the caller can abandon.
