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
