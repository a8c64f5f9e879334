# Transcripts in one append-only file per ceremony

## Problem

A member of 1,000 stores 64 MB of dealings. In bbolt each of 55 to 180 commits took three syncs, and each of the last five steps of a ceremony waits for one.
The store had 0.20 of 3.9 CPU-seconds, and allocated 190 MB per epoch: a copy for the checksum, a copy into pages, and the pages read back for their checksums.
A start read all retained transcripts, 4.8 s for 28 epochs. The limit is one write and one sync per commit.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| What moves | Messages, results, and the summary until there is a certificate | Everything. Shares and certificates outlive the transcript, any peer can ask for a certificate, and non-members would need a file too. |
| The summary, which changes with every result | It has a key in each file, and a revision decides. Pruning copies the file's to the database. | Only in the database: each vote would take four syncs. |
| Torn or damaged? | Two heads with the synced length, written after the sync, as in the round files | A plain log cannot tell truncation or a damaged last commit from a power loss. A second sync for the head doubles the cost of a vote. |
| After damage | The member goes on without its vote, and the database remembers that | Refusing to start, as for the database: the data can be fetched again. Voting after a catch-up: its own votes may be what was lost. |
| After a torn commit | The member votes | Treating it as damage. Dealings are written all the time, so a power loss of all members would leave too few voters. |
| Replaced round changes | The file is rewritten when it exceeds twice its useful size by 4 MiB | No limit: one malicious member could add a page twice a second for a week. Not storing distant round changes would change what a vote rests on. |

The round files' fixed records and index do not fit here, so the two share only what is in `diskio`: names, opening, recovery from the device, and the meter.

A commit with a certificate or evidence now takes four syncs, the transcript's first, and a crash can fall between the files. The simulator does that too. It meant two changes:
a restart stores evidence again whose copy is missing, and a certificate moves the summary to the database.

What remains: a power loss before the head is written back, followed by damage to exactly the last commit, looks like a torn commit. That is an old backup, and counts among the `f`.

## Result

`bench/member -members 1000`, the handover, three runs of each, alternating, with the data in memory because the disk was shared.

| | CPU-seconds | Peak RSS, MiB |
|---|---|---|
| Before ec54258 | 3.56, 3.61, 3.70 | 278, 280, 276 |
| With it | 3.29, 3.02, 3.45 | 265, 268, 264 |

`test/powerloss` counts one sync per commit. After a restart at 1,000 the API replies in 0.15 s instead of 0.3, and the key takes 3.2 to 3.7 s instead of 4.4 to 4.6, with all
other changes since 0d262b3. Loading takes 0.7 s of that, beside 1,000 handshakes on the same core; the repeated check of the digests is 0.1 s, and stays. Two such restarts on a shared disk
took 25 and 55 s. It was saturated both times, and just after the second a bare sync took 0.2 to 0.6 s.

Each commit extends the file. On an idle ext4 without a journal that sync took 0.6 ms, like an overwrite. With a journal it also waits for that; writing zeros ahead would
avoid it, at twice the bytes, and was not measured.

On separate machines at 512, writing takes 0.07 s of a member's 2.1 s, all of it in the kernel's page cache. Direct I/O would need an aligned copy, and was not tried.

## A stalled disk, or a paused process

`disk_stalled` took a commit's age from the clock, so a pause during a commit raised it, and could hand the validator to a standby process. The age now counts ticks of
250 ms in the running process, of which a pause or a wait for a core uses one. The same meter replaced three sets of counters.

Polling status, health and metrics four times a second during a ceremony of 1,000, the slowest replies took 0.48 to 0.54 s, and each about 10 ms of CPU time. The member's own
dealing holds the runner's lock for 0.25 s, and twice that beside a busy thread. They now fall back to the last view after 0.2 s. That did not settle it:
the slowest replies were then 0.38 to 0.83 s, against 0.43 to 1.08 s at 0d262b3. I did not trace the rest.
