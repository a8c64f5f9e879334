# A member's cost at 1,000 members

The targets were 6.5 CPU-seconds and 200 MiB, from 10.1 s and 293 MiB. Memory reached 163 MiB. CPU time fell only from 9.1 to 8.6 s on the
same machines, and did not change at 150 members. A [second attempt](#second-attempt-the-fixed-cost-per-peer) followed. The [figures](../docs/performance/time-to-key.md#cost-per-member) are in the docs.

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
probably explains the difference. With 333 stopped, the second agreement takes 3 s against about 1 s without faults, although it ends in round 0. The
[second attempt](#the-second-agreement-at-1000) explains part of that.

## Second attempt: the fixed cost per peer

The targets were still 0.6 s at 150 members and 6.5 s at 1,000. Both remain missed. Of all that follows, the product kept only the table for public
scalars, which gains about 2%.

### A harness on three cores

`bench/member` runs one real process on its own core. Its peers are scripted, use the real transport, and send dealings that are valid for
that member alone. Before any change it measured 0.75 to 1.2 s and 7.5 to 9.4 s, against 0.81 and 8.6 s on separate machines. It has no gossip and no
outbound handshake, and its peers' inventories are empty. The host's speed varied by 40% within minutes, so shares of a profile chose the changes.

| Share of the CPU time at 446ead3, % | 150 | 1,000 |
|---|---|---|
| circl: secret multiplications and imports of points | 23 | 18 |
| gnark-crypto: Horner's rule, proofs, aggregation | 12 | 34 |
| Handshakes | 8 | 6 |
| Signatures of messages | 9 | 7 |
| Sockets and TLS records | 11 | 7 |
| Garbage collector; growth of stacks | 4; 3 | 6; 2 |
| Store | 3 | 3 |
| The mesh's scan of all peers per event | | 3 |

### Changes

Each row includes the earlier ones, and the five executables alternated. An operation's time is the median of 1,000 calls that alternate between
old and new, in the middle one of three runs on a slow host. The runs at 1,000 had their data in memory, because the disk was shared.

| Change | Operation, µs | Calls per peer | CPU-s at 150 | At 1,000 |
|---|---|---|---|---|
| None (446ead3) | | | 1.16, 1.11, 1.16, 1.05, 1.20 | 9.11, 8.86, 9.44 |
| Tables of the generator's multiples: secret; public | 387 to 107; 132 to 50 | 1.3; 2 | 1.06, 1.08, 0.98, 1.14, 1.07 | 9.03, 9.03, 9.07 |
| curve25519-voi checks the messages' signatures | 92 to 71 | 7 | 1.01, 1.04, 1.08, 0.91, 1.14 | 8.37, 8.54, 8.63 |
| gnark-crypto checks the subgroup, and circl gets a copy of the coordinates | 190 to 72 | 2 | 0.97, 0.96, 0.94, 0.94, 0.95 | 7.88, 8.52, 8.19 |
| GLV for Diffie-Hellman values, on circl's point formulas | 384 to 251 | 2 | 0.92, 0.96, 0.86, 0.99, 0.86 | 8.29, 8.27, 7.40 |

Together the medians fell by 21% and 9%. The operations' times predict 18% and 12%.

On separate cores, with the secret multiplications but without curve25519-voi, the median of 150 members used 0.70, 0.71 and 0.73 s, alternating with the release's
0.82, 0.84 and 0.95 s. The last pair ran on other machines, and the output of one more pair was lost. In the harness that code (26d4bd8) used 0.80, 0.80, 0.97, 0.96
and 0.95 s, against 1.06, 0.97, 1.03, 1.21 and 1.03 s without the secret multiplications. At 1,000 it used 6.53, 6.79 and 8.32 s, against 446ead3's 8.13, 8.04 and 7.82 s.

**The secret table, the copy of coordinates and GLV were removed** in review, and are in `bench/member/secret-multiplications.patch`. They reversed two refusals in
[constant-time-secrets.md](constant-time-secrets.md). They contain no field or point formula, but divide a secret scalar with own code, and reach circl's private
fields through `unsafe`. That is too much risk for key shares, for 0.1 s beside 375 s of burn, and it did not reach the target either.
`bench/timingleak` found no leak in two runs (|t| at most 2.3). In the second, on a busy host, the control with a
random fixed scalar reached only 3.4, so that column proves nothing there. A model that wrote none of the code read it and found no fault.

curve25519-voi took 45 to 67% of the standard library's time in a loop, but 71 to 79% between other operations. That is 2 to 3% of a member's time. It has the
standard library's cofactorless rule, and gave the same verdicts on points with torsion and non-canonical encodings. But although CometBFT depends on it, its newest
version is from 2023, and the gain does not justify a second implementation of a consensus rule. Commit efd5ff9 removed it.

### Measured and not adopted

| Option | Gain | Why not |
|---|---|---|
| `bench/member/point-formulas.patch`: a doubling and a mixed addition with half the field additions | Horner's rule 1.87 to 1.64, 1.86 to 1.63 and 1.99 to 1.75 ms, so about 3% at 1,000 | 37 lines of own curve formulas, for under 1% at 150. The first attempt had changed only the doubling. |
| The same with a subtraction and a halving without branches | 1.60 to 1.32 and 1.79 to 1.50 ms | Own field arithmetic too |
| Those formulas with signed binary digits, to delete the search for an addition chain | 1.99 to 2.04 ms | Slower |
| `shared-payload.patch`, [adopted later](dealings-in-memory.md): decoding without two copies of each dealing | Those copies are 136 of 533 MB allocated. Collector and decoder went from 11.2 and 10.5% to 7.9 and 8.6% at 1,000 | 35 lines in the decoder of untrusted bytes, for a size that production does not use |
| P-256 instead of X25519 | 0 to 45 µs per handshake | Under 1% |
| A timer slack of 1 ms, against the runtime's monitor thread | 20.6 and 20.5 CPU-seconds against 20.6 and 22.1, in a devnet of 24 | Within the noise. That thread has 11 to 16% where 20 to 33 nodes share a core, but under 2% on a member's own core. |

Wrong guesses: `Announcement.ShareIndex`, a linear scan per frame, stayed below the profile's threshold of 0.5%. The burn's child processes
used 73.2 s for 72 s of burn. Batch verification of signatures needs the cofactored rule, so it would admit confirmations that a chain rejects. Skipping the
votes after a quorum would save a third of five signatures, about 1%, and make the members' inventories differ.

At 150 the curve operations have a third of the time, and no other part has more than an eighth. At 1,000, Horner's rule has about a quarter, and only vector field arithmetic would change that.

### The second agreement at 1,000

With 333 silent peers (`-silent 333`), the phase `complaint_agreement` lasted 0.8 to 1.1 s, of which 0.4 s are the harness's message delays. Beside one busy
process on the member's core it lasted 1.4, 2.0 and 1.8 s. The agreement itself is the smaller part: the event that decides also sums the 334,000 commitments,
which takes 0.33 to 0.54 s, and the phase ends only after it.

The rest is an inference, because the timelines of the runs on separate machines were not kept. With 333 stopped, a quorum needs every running member, so the
median member's phase includes its wait for the last member's prevote. That member first waits one hop for the missing reports. This took 0.8 to 0.9 s here, and a
hop grows by twice the member's last commit time and timer lag. Summing the commitments during that wait would hide the sum, but gains 15 ms at 150, and was not built.
