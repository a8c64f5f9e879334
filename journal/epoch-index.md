# Start-up with many past epochs

Commit 847ca2c copied and parsed every stored announcement at each start, 25 KB of JSON each, to learn its times. No test had more than
72 epochs.

## Design

An index in the order of `epoch_start` holds 56 bytes per epoch. Each later fact (outcome, cancellation, pruning) is an empty marker
under its own key, so writers need no read-modify-write and no lock across a sync. The plan reads the index backwards and stops when no
earlier epoch can have a role. Only a run of epochs without a key makes it read further, and it keeps none of them.

Rejected without being built:

- A small entry in memory for every epoch. Every plan and snapshot would then grow with the chain's age.
- A separate set of unpruned epochs. A node without peers prunes nothing, so that set is not bounded.

An older database is indexed once, in commits of 64 epochs in ascending order. The highest indexed number is the position at which an
interrupted start resumes, so there is no separate progress record.

## Measurement

`go test ./test/upgrade -v -run Measure -past-epochs N -release-commit 847ca2c`: time until the API replies and peak resident memory of
the node's process, with announcements of 150 members. The versions alternate, on three cores of a busy virtual machine.

| Announcements | 847ca2c, four starts | First start, which indexes | Three later starts |
|---|---|---|---|
| 40 | 104 to 116 ms, 26 to 27 MiB | 111 ms, 27 MiB | 69 to 74 ms, 26 to 27 MiB |
| 7,305 | 14.0 to 15.8 s, 640 to 642 MiB | 10.5 s, 243 MiB | 186 to 612 ms, 29 to 30 MiB |

The index alone gave 0.2 s but still 237 MiB, of which 9 MiB were anonymous: bbolt mapped the whole file to rebuild its free list.
Storing that list removed the rest. The remaining growth in time is the store's check of the whole file, which is kept on purpose.

The first measurement ran both versions on one directory. The older one then dropped the stored free list at each start, and pruned
the fixture's rounds, because it orders epochs by number.
