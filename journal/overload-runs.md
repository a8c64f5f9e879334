# Overload on real processes

## Method

`tuvara devnet --report` with the flags for a shortage; [the network's figures](../docs/performance/network.md#overload) have the command. The kernel has no netem, so there is no delay.
A queue on the loopback device would slow the sender's socket directly, which no router does. So the packets leave for a router namespace and return, with the upload's queue on the
router and the download's on the way back. That costs CPU time, which is charged to the members.

The machine was shared with other jobs, and equal runs differed by up to a third in CPU time. "Before" is 0d262b3. Every run with a key verified every key, share and round.

## Results

150 members, a first epoch, `--burn 0s`, data in memory unless stated.

| Scenario | Cores | Before | After | Target |
|---|---|---|---|---|
| No shortage: last key; CPU time | 12 | 6.9 s; 0.55 s | 5.0 s; 0.61 s (498f113c) | |
| The same, on disk | 4 | 15.9 s; 0.58 s | 13.8 s; 0.54 s (3127eea) | |
| 2 Mbit/s: last key | 12 | **None** in 90 s | 14.6, 15.1, 14.1 s (498f113c) | 16 s |
| Its bytes sent, median and maximum; timeouts | 12 | | 2.2 MB; 2.6, 2.8, 2.9 MB; none | 3 MB; none |
| 90% closed: the mean reachable member's bytes, estimated from the means by kind; the maximum | 4 | About 160 MB; 207 MB (on disk) | About 19 MB; **26, 28, 34 MB** (fc50e3a4) | 20 MB |
| Its last key | 4 | 49 s | 15.0, 15.4, 17.3 s | |
| One core: last key; CPU time | 1 | **None** in 180 s; 1.15 s | 123 s; **0.91 s** (fc50e3a4) | 1.25 times the healthy CPU time |
| The same, on disk | 1 | 148 s; 0.89 s | 143 s, none in 160 s, 169 s; 0.97, 1.01, 1.21 s (three commits from 3127eea) | |
| 60 members, all killed: received / lacked | 2 | 6.7, 5.8 | **3.5, 3.5** (fc50e3a4) | 1.3 |

## What stands in the way

- **One core** costs 1.5 to 1.7 times the healthy CPU time, and up to 2.2 on disk. The bytes rise by at most a third, so the protocol repeats little. The profile is flat: Go's monitor thread has 12%, the scheduler 6%,
  the collector 6%, handshakes 12%, and sending and receiving 18%. I infer that the rest is the cost of waking with cold caches. The spare processors are not the cause: 90 members needed 0.64 and 0.57 s with
  them, and 0.63 and 0.57 s without. In those runs the old code needed only 0.43 and 0.46 s, and was as fast. I did not trace that difference. [A later profile](member-cpu-time.md#150-members-on-one-core) found added work instead.
- **Closed ports:** the 15 reachable members must send all dealings, 16 MB each on average, and the load is uneven.
- **A restart of 60** lacks only 0.16 MiB of dealings, so gossip, votes and the beacon dominate. The same report gave 1.18 at 512 members and 1.10 at 1,000, on separate machines.

## Wrong turns

- On four cores and a disk, the old code did not collapse at 2 Mbit/s: it had the key after 29 s. Presumably the CPU paced the members. The row needs 12 cores, or a smaller committee: 64 members at
  0.4 Mbit/s had no key in two runs of 75 s before, and had it after 15.4 and 14.5 s.
- Two runs of the restart took 50 s and looked like a regression. Other jobs had saturated the disk, which the report's disk wait showed.
