# From a start or an announcement to a working member

## Problem

At b4ad0b1b the key came 19 s after a restart of 512 members, and 21 s at 1,000. The mesh after an announcement took up to 6.8 and 8.2 s, and one first epoch seemed to have none.

## Where a restarted member's time went

Seconds from each process's start, as half / 90% / last, from the records and logs of those runs:

| Step | 512 | 1,000 |
|---|---|---|
| The API replies | 0.4 / 1.0 / 5.7 | 0.3 / 0.5 / 1.7 |
| The ceremony is loaded and has started | 0.8 / 1.8 / **15.5** | 0.7 / 2.0 / 5.6 |
| Caught up with `f+1` members | 3.1 / 5.5 / 18.9 | **8.0** / 9.3 / 12.5 |
| Full mesh, which needs the slowest machine | 10.1 / 13.6 / 18.8 | 11.1 / 14.0 / 19.6 |
| Ready to vote | 17.5 / 17.7 / 23.7 | 10.9 / 12.7 / 16.4 |
| Key | 19.3 / 19.8 / 25.4 | 15.3 / 17.3 / 27.1 |

CPU time in milliseconds, by `perf record`. The first column is one member among scripted peers, killed at its first vote; the second is the mean of 132 real nodes with 96 members, all killed.

| Work | 1,000 | 96 |
|---|---|---|
| Process start, configuration and database | 24 | 16 |
| Handshakes, with dials, accepts and stack growth | 416 | 102 |
| Key tables | 40 | 3 |
| The ceremony's machine: loading (190 at 1,000), signatures, syncs | 674 | 71 |
| Curve arithmetic, with frames that perf could not attribute | 1,065 | 78 |
| Sending and receiving | 206 | 41 |
| The mesh's machine and decoding | 50 | 18 |
| Beacon; gossip | 20; 0 | 25; 13 |
| Garbage collector; scheduler | 214; 152 | 53; 46 |

I had expected to find a large waste, and there is none: stored messages are not verified again, and a pair has one handshake. At 512 a member used 3.0 CPU-seconds after its restart; the
report's 5.3 include the lead time and the first process. **The order was the fault.** The slowest machine accepted connections after 2 to 3 s, and its load then shared Go's run queue with 680
handshakes. It was connected for up to 13 s with nothing to offer, and the others wait for a connected dealer.

## The order of a start

`bench/member -members 1000 -restart dealing`, with a real-time process that takes 75% of the member's core. Seconds from the start, three alternating runs at fa33b73a with the changes switched off:

| | Ceremony started | 8 copies of its dealing delivered | All connections | Key |
|---|---|---|---|---|
| Before | 3.1, 3.1, 3.4 | 4.0, 4.0, 4.2 | 2.6, 2.3, 2.8 | 11.7, 11.0, 11.2 |
| Connect once the ceremonies run | 0.8, 1.1, 1.3 | 3.5, 3.7, 4.2 | 2.6, 2.9, 3.4 | 10.5, 10.3, 12.2 |
| **Plus two handshakes at a time, and a slot for each peer** | 0.9, 1.2, 1.1 | 2.3, 3.5, 3.2 | 3.4, 4.9, 3.9 | 10.1, 12.8, 11.5 |
| One handshake at a time; two later runs | 1.1, 1.0 | 1.7, 1.7 | 5.6, 5.8 | 10.4, 10.2 |

The member's own key is bound by its CPU, and does not change. With 1,000 peers that dial at once in the lead time, the slowest received round spent 110 and 155 ms in the member without a limit, 108 and 80 with two
handshakes, and 45 and 48 with one.

So one handshake per core is better for the dealing and for rounds, and worse for the mesh. I first rejected it for a mesh of 8.4 s, which was mostly the overflow below. It stays at two because
the separate machines ran with that, and their lead times of 4.7 and 9.1 s leave no room for a slower mesh. Try one in the next run.

**The handshake table overflowed.** About 666 members dial each one at once, it had 512 slots, and one member refused 864 handshakes. My first remedy made `accept` wait for the limiter. Its test failed: a fast node
starts all handshakes within one round trip, whatever the order. The table now has a slot for each mesh peer.

**The catch-up took eight round trips** at 1,000, of about 0.9 s each between busy members. A window of 256 alone changed nothing in the benchmark (5.6 and 5.5 s). Each finished pass now starts four,
which takes four round trips and up to `f` further summaries. The simulated power loss of 384 members gains nothing (7.5 and 7.6 s before, 7.5 twice after), because its members start over 2 s.
No run on separate machines has this change; in the last one the catch-up still took 5.4 of the median restarted member's 5.9 s.

## The lead time

At 512 every member's mesh ends with the slowest machine, which had 1.3 to 1.6 s of work and 2.5 to 4.7 s of steal time. No dial was waiting.

**The first epoch without a mesh** had three causes. The nodes started 7.3 s after the announcement, with empty address tables. The recorder gives up at a member's key, so only 258 late members recorded
a mesh, after 15.7 s. And a dial to a peer without an address took a token: 500 first attempts and the 500 redials before `ceremony_start` emptied the budget, and the real dials followed at 32 per second.
`BenchmarkFullSize/cold_without_addresses` with 1,000 members gave 15.9 s, and 5.3 s once such a dial returns its token.

## On separate machines

With the changes of others, and without the faster catch-up, the last of 512 members had its key 8.5 s after the restart, without its steal time. Every ceremony had started after 1.2 s. After the restart of a region of
1,000 members it was 11.1 s. A quarter to a third of the restarted members had their key before their last connection, which the report shows as a mesh that is "never" complete; the others had theirs after at most 10.3 s.

In the first 3 s of the lead time, rounds still take up to 0.9 s at 1,000 members, for all roles alike. Spreading the dials would help them, and lengthen the lead time.

## Packets

One member of 512 among scripted peers, over two epochs in a network namespace, made 20,300 writes and 40,000 reads. Both ends together sent 70,700 segments, of which 33,700 were bare acknowledgements. One run each:

| Change | Writes | Segments | Kept |
|---|---|---|---|
| Health reports wait up to 0.5 s for another frame | 18,000 | 67,200 | Yes. A first heartbeat now waits too, which saves one write per connection, by counting. |
| `TCP_QUICKACK` off after each write, so that a reply can carry the acknowledgement | 19,400 | 66,500 | No: bare acknowledgements fell by only 5%, and it adds a system call to each write. |

The peers do not run the changed code, so the segments show one end's gain. Runs differ by about 900 writes without a cause. What remains is one vote per peer and step, which no delay can merge.

Not built, by the profile:

- **P-256** saves [21 µs of a handshake](frame-cost.md#at-1000-members). **Resumption** saves the 80 µs of its signatures, and needs tickets that survive a power loss.
- **The ceremony's members first** would reorder a quarter of the dials, and not shorten the CPU time until the key.
- **No second read** after a short one: Go's poller forgets an edge when a read begins, so the attempt is needed.
- **Memory per connection** is 16 kB of heap, nearly all in `crypto/tls`, and a reader's stack. Only an own record layer would free it.

## Peers that do not read

The [reserve of 640 KiB](slow-connections.md#backlog) per connection let `f` of 1,000 members hold 240 MiB. All bytes above 128 KiB now count against 48 MiB, so the bound is 90 MiB, and 54 at 150 members; the release has 74 and 38.
The rest is for about 100 of the largest replies to honest peers on slow paths.

The connection that is closed is the one that has been backlogged the longest, because sizes are the attacker's choice. 333 peers that reconnect as fast as their budgets allow can still replace all backlogs within about a second,
and so close an honest connection whose large reply takes longer. A broadcast of 500 kB to over 130 peers that are all slow also closes some; only the reveals of a very heavy member are that large.
