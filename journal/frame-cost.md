# The cost of a frame and of a connection

All figures are from three cores of a shared, loaded machine.

## Profile

`perf record -g` of `tuvara devnet --validators 80 --committee 80 --epochs 1 --burn 0` gave handshakes 10% of all CPU time,
writes 4.4% and reads 4.6%. A handshake is mostly its X25519 and Ed25519 operations, and there is already only one per pair.
Unexpectedly, the Go runtime's monitor thread had another 10%. A system call in an idle process wakes it, and it then polls
every 20 µs.

## Raw system calls

The sockets are non-blocking, so the scheduler need not know about a read or a write. `go run ./mesh -systems tuvara -members 12
-repeats 1 -idle 10s -ping 100ms` in `bench/`, both builds side by side:

| Reads and writes | CPU-seconds for 13,200 frames |
|---|---|
| Package `net` | 2.93, 2.22, 1.96 |
| **`RawSyscall` on the same poller** | 1.64, 1.67, 1.61 |

`BenchmarkSparseFrames` showed no gain (202, 183 and 145 µs against 203, 181 and 142), which nearly ended the attempt. There
a timer precedes every frame, and a timer wakes the monitor thread anyway. Timers are therefore what remains: in a burning
member with 16 context switches per second, that thread had 76% of them.

## Record size

`crypto/tls` keeps an input buffer that only grows, so each connection retained the memory of one dealing. `BenchmarkConnection`,
live heap per end:

| Dealing of a committee of | 150 | 300 | 1,000 |
|---|---|---|---|
| 16 KiB records, one system call each | 16.7 kB | 24.9 kB | 47.2 kB |
| **4 KiB records, in system calls of 32 KiB** | 16.0 kB | 16.0 kB | 15.8 kB |

That is 31 MB of live heap at 1,000 members. CPU time did not change beyond the noise: 0.8 to 1.2 ms per connection against
0.9 to 1.3.

## At 1,000 members

`perf record` of `bench/member -members 1000`, over a first epoch and a handover, with 1,332 connections. Milliseconds of about 6,000, in three runs side by side:

| | Sending | Receiving | Handshakes | Stacks | Scheduler |
|---|---|---|---|---|---|
| A goroutine for each write | 349, 342, 320 | 525, 508, 436 | 592, 614, 520 | 240, 249, 219 | 260, 261, 250 |
| **Two shared writers** | 296, 322, 277 | 413, 475, 433 | 575, 664, 509 | 221, 250, 198 | 244, 242, 245 |

I expected more from the shared writers than these 40 ms. 70% of what remains of sending is the kernel. They stay for their order: a broadcast no longer puts 1,000 goroutines
into the run queue, and control frames have a writer of their own.

A bulk frame now begins only while the kernel holds under 16 KiB unsent. On loopback with a receiver that does not read, a control frame followed all 1,024 KiB of the queued bulk frames,
and now follows at most the receiver's window and one frame. `TCP_NOTSENT_LOWAT` is set only for that wait, because within a dealing it would only add wakeups.

| Further change | `BenchmarkConnection`, both ends | Kept |
|---|---|---|
| No read crosses the end of a TLS record, so the input buffer never doubles | 12.3 kB per end instead of 16.0; 852, 853, 873 µs against 818, 854, 869 | Yes: 5 MB at 1,332 connections |
| P-256 instead of X25519, for its assembly | 753, 701, 738, 762 µs against 800, 806, 735, 784 | No: 30 ms per handover, in the lead time |

Not built, by the profile's figures: reading ahead 32 KiB, which saves under 20 ms per epoch; readers without a goroutine, which need a second poller for 9 kB of stack each; and
an own TLS record layer. That would free about 10 kB per connection, but would replace the most reviewed code of the transport.
