# The dealings in memory

## Problem

At 0d262b3 a member of 1,000 peaked at 282 MiB in a handover, against a target of 150. Of 174 MB of live heap, 131 were two epochs' dealings. It allocated 680 MB per epoch, and the
collector had 0.46 of 3.9 CPU-seconds. One epoch's dealings are 64 MB.

## Changes

`bench/member -members 1000`, the handover, three runs of each commit and its parent, alternating. Other changes lie between the rows. CPU time varied by 20% between
equal runs, which hides gains of this size, so the allocations are the evidence for the copies.

| Change | CPU-seconds | Peak RSS, MiB | Allocated per epoch |
|---|---|---|---|
| b9a1ae8: a body shares its frame, and is the value of its record | 3.41, 4.05, 4.19 to 3.44, 3.45, 3.00 | 264, 275, 260 to 259, 257, 264 | 190 MB less |
| ab5a00d: a finished ceremony drops its bodies | 3.42, 3.09, 3.68 to 3.15, 3.38, 3.12 | 240, 245, 253 to 202, 189, 200 | The same |
| ee3ca01: a requested dealing is encoded with one copy | 3.33, 3.86, 3.11 to 3.89, 2.90, 2.91 | 191, 179, 191 to 193, 180, 178 | 130 MB less |

Each confirmation after the certificate also encoded and stored the summary again, with its commitments: 28 MB per epoch at 2,000 members. They now share one write per 100 ms.

Sharing has a cost that the first version missed: one kept body holds its whole frame, which a sender can pad. So a body is copied unless the kept ones fill seven eighths of their batch.

### How the state machine refers to a body on disk

| Option | Verdict |
|---|---|
| Slices of a memory map | No change in the machine, but a page fault stops a thread of the runtime, damage gives wrong bytes and so a false complaint, and an I/O error is a signal. |
| A blocking read from the machine | A stalled disk would stop the goroutine that runs all ceremonies' frames. |
| **All bodies are dropped after success, and read back together** | Chosen. The machine stays free of I/O, three places ask for bodies, and the simulators run it unchanged. A restart reads only the keys. |
| Each body is dropped during the ceremony | See below. |

A malicious member can keep a finished ceremony's bodies in memory, by evidence against itself or by requests. That is the memory of the earlier design.

## What stands in the way of the target

At the peak of 176 MiB: the running ceremony's dealings 63, other live heap 42 (connections 17, the batch check 8, two transcripts 5, key tables 3), the collector's
headroom and fragmentation 35, stacks 12, the runtime 8, the executable 20. One run of each remedy, on 3127eea or just before:

| Remedy | 512: CPU-s, MiB | 1,000: CPU-s, MiB |
|---|---|---|
| None | 1.40, 99 | 2.80, 175 |
| `bench/member/drop-checked-dealings.patch`: drop each body once it is checked | 1.34, 96 | 2.87, 162 |
| The same with batches of 128 instead of 512 | Spoilt by a stalled disk | 3.44, 171 |
| Heap growth of 16 MB instead of 32, against its own baseline | 1.45, 105 and 1.38, 98 to 1.75, 95 and 1.52, 97 | 3.05, 179 to 3.32, 171 |

I expected the first to remove 60 MB. But dealings arrive in 1.0 s and their checks end at 1.7 s, so most are unchecked at the peak, and with a burn all are. The target needs
unchecked dealings on disk too. Then the jobs, the transfers to other members, the complaints and the sum all read them back, in the phase in which the core is the bottleneck,
and a stalled disk stops the checks. By arithmetic that gives about 140 MiB for 5 to 10% more CPU time. It was not built: time to key matters more than 30 MiB.

## Garbage in the memory of missing dealings

Most of the heap's growth in a ceremony is dealings, so most collections freed little, and the last 32 MB of headroom were the peak. The ceremony knows how many dealings are still missing.
The target is now the live heap, plus those, plus a small headroom. Handovers of `bench/member`, one or two runs per row; other changes lie between the rows:

| Variant | Collections in a ceremony of 1,000 | Peak RSS at 1,000, MiB | At 512 |
|---|---|---|---|
| Headroom of 32 MB | 9 | 176, 179 | 100 to 106 |
| A reservation from `ceremony_start`, and 16 MB | 8 | 167 | 90 |
| The same with 10 MB | 11 | 164 | 94 |
| From 10 s before the start, with 16 MB and no copy of sent dealings | 7 | 181, 184 | 91 |
| From the start, with 12 MB, and spare buckets behind a weak pointer | 9 | 163, 163 | 85 to 92 |
| **The same with 10 MB, or half of the scanned size** | Not counted | 160, 165 | 85, 85, 90 |

The early reservation was meant to save the collections among the handshakes. It left the connections' objects scattered over pages of garbage, which no dealing can use. A `sync.Pool` was the second surprise:
with spare processors it kept one set of buckets for each.

**1,000 members miss the target of 150 MiB.** After a collection at the peak, 104 MB are live, of which 66 are dealings. Stacks, the runtime, the executable and fragmentation add 42, so the sum is near the target without any headroom.
The dealings would have to leave memory while they are still checked and forwarded, at the cost described above.
