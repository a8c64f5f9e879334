# A member's cost at 1,000 members

The targets were 6.5 CPU-seconds and 200 MiB, from 10.1 s and 293 MiB. Memory reached 163 MiB. CPU time fell only from 9.1 to 8.6 s on the
same machines, and did not change at 150 members. The [figures](../docs/performance/time-to-key.md#cost-per-member) are in the docs.

## The bound

A dealing has `192 + 96 t + 32 n` bytes, and a member sends, receives and keeps `n` of them. Per dealer it needs about 1.45 ms of fixed
curve operations and 9 µs per commitment, seven signature checks of 90 µs, a handshake of 0.6 ms, and 37 kB for the connection. These unit
costs come from the profiles below, so the bound at 256 is interpolated.

## Profile

CPU-seconds per member at d80d0ce, from eight profiled members of a ceremony of 1,000 on separate cores. They used 9.9 s each.

| Part | s |
|---|---|
| Horner's rule | 1.7 |
| The rest of the checks of dealings | 1.6 |
| Dealing; aggregation | 0.8; 0.4 |
| Decoding, hashing and signatures of messages | 1.0 |
| Sockets and TLS records; handshakes | 1.1; 0.6 |
| Store | 0.6 |
| Garbage collector | 0.5 |

An earlier profile, with 31 members on each 8-core machine, chose the changes below. In it the kernel's allocation of fresh pages had a tenth of the
node's time, so on these virtual machines memory is CPU time too.

## Changes

| Change | Finding | Its own gain |
|---|---|---|
| Mixed additions on an isomorphic curve in Horner's rule | General additions took almost as long as the doublings | 1.98 to 1.76 ms per dealing, the minimum of five alternating runs |
| Triplings in the index's addition chain | | 1.76 to 1.50 ms |
| A doubling with 6 field additions instead of 14 | The library's additions branch unpredictably | 1.59 ms, so none; removed |
| Record keys in arrival order | bbolt allocated 213 MB of pages for 62 MB of dealings, and 76 MB of mapped files were resident | With the next row, 282 to 163 MiB; not separated |
| The heap grows by what a collection scans | 88 MB were live, and the collector's target was 193 MB | The collector's time rose from 0.26 to 0.5 s between the two profiles |

## Not built

- **Checking a random combination of all dealings.** Its 128-bit weights cost as much per commitment as Horner's rule. Shorter weights, or only the
  sum, weaken the check.
- **Tables of generator multiples,** 0.3 s by counting operations. The larger part needs constant-time selection that circl does not export.
- **Vector field arithmetic.** It is the only option that I saw for the remaining 2 s, and means assembly for a size that production does not use.

## Time to key

The median member's time fell from 14.0 to 9.5 s, far more than its CPU time; the new agreement and the smaller writes were not separated. The
slowest member took 13.8 to 18.2 s with 9 to 11 CPU-seconds. It was pinned to one core of a machine whose tunnel had no core of its own, which
probably explains the difference. With 333 stopped, the second agreement takes 3 s against about 1 s without faults, although it ends in round 0. I did not
find out why.
