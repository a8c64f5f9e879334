# Gossip with 20,000 validators

Problem: the documented limit had only been simulated, to 10,000, with unlimited CPU time and bandwidth. The floor of a node's cold start
is 20,000 signatures (1.05 s) and 2.6 MB. `docs/performance/network.md` has the method and the current figures.

## One joiner

| Build, alternately | Full table (s) | CPU-seconds | Received (MB) |
|---|---|---|---|
| Commit 1fc052b | 73, 43, 46 | 3.3, 2.7, 2.8 | 9.6, 8.4, 8.1 |
| A window of 512 requests per link | 3.3, 3.3, 2.2 | 1.4, 1.9, 1.3 | 3.3, 3.4, 3.2 |

I expected signatures to be the gap. But the joiner requested everything at once, and its peer ignored all requests once 128 KiB of
replies were queued. Each anti-entropy then delivered a few thousand records. At 2,000 validators the whole table is only twice
that limit. The same commit caches the assigned peers, whose search on each dial took two thirds as long as the signatures in a profile.

Rejected without a trial: batch verification accepts signatures that `crypto/ed25519` refuses, so an honest node could relay a record
for which an older one closes the link.

## Three cold starts on 48 machines

Each had 417 processes per eight cores, all waiting for four seeds that started last. The intermediate counts are from one to three sampled tables.

1. **Stuck at 10,700 records after 4 minutes.** The seeds listed their table to each joiner, and evicted it before it could fetch.
   Connections queued for the runtime's lock until the seeds had no descriptors left. My `GOMEMLIMIT` of 56 MiB, meant for the packed
   machines, probably made that worse. On loopback, 3,000 joiners at 400 per second cost a seed 30 CPU-seconds and 1,459 MB. With a
   rate limit on listings, and referrals for the others, they cost 4.6 s and 25 MB. The waiting connections now have a bound.
2. **About 8,200 records per table after 158 s, and 11,600 after 235 s, when I stopped it.** Each process opened 1.1 connections per second. While 8,000
   records are known, 20,000 nodes with 11 outbound links need 27 inbound slots at each, and there are 23. Each eviction caused a dial and
   a summary. Hashing the table, a pointer per record from a cold cache, took 19% of the CPU time, and signatures 18%.
3. **With three random links while the table fills, and contiguous stamps: 10,400 after 158 s, and full after 321 to 472 s.** Processes opened 0.45 connections
   per second, hashing took 6%, and signatures 26%. The two changes were not run separately. A unit test later showed that this build still dialed
   three parent candidates beside the random links. That is fixed, and measured only in the simulator.

The budget for machines ended after two ceremonies, before the planned partition.

## Filling by key

In the third run a process received 48 MB. At 52 processes per core, the floor is 55 s at this machine's idle speed, and about 95 s at the
speed of the loaded machines. So 60 s is out of reach at that packing, and the question was the factor of five above the floor.

A simulation of 4,000 validators takes 5 to 8 minutes, and one of 20,000 does not fit. So I used a model at 1:20: 1,000 validators, a window
of 26, 4 referrals, and 100 ms per signature (`TestColdStartCost`). It showed two kinds of waste. Every link announced or listed every record. And
a slow node fetched each record twice, because deferred offers fell due while it verified the first copies.

The registry already names the missing keys, so a filling node now requests them without stamps. That needs no new request, and works against
commit 1fc052b: a new joiner took 3.9 s from its seeds, and its joiner 5.0 s from new seeds. One new status flag stops the peers' stamps.

| Model, per node and record; one run each | Bytes sent | Records | Stamps | Dials per node |
|---|---|---|---|---|
| Before | 836 | 1.94 | 13.1 | 16 |
| Filling by key | 414 | 1.16 | 2.4 | 15 |
| The same, but first records are still announced | 651 | 2.06 | 7.1 | 16 |
| The same, but every summary is still answered | 649 | 1.43 | 8.0 | 16 |
| The same, without the limit of three links | 585 | 1.49 | 4.8 | 59 |

An earlier build of the second row had 377, so differences of 10% mean little. With the real constants, 4,000 validators at 5 ms per signature
went from 2.9 to 1.6 MB, and 2,000 at 10 ms from 1.6 to 1.2 MB. With unlimited CPU time, 2,000 that start within 10 s gain nothing: 0.88 and 0.92 MB,
3.5 and 3.2 s. The busiest node there sends 57 MB instead of 19, because the rate limit on listings is gone.

On real processes, I packed 208 on four cores, with seeds that held 19,800 further records, in a build that does not dial those:

| Three runs each, alternately | Full tables (s) | CPU-seconds with the start | Received (MB) | Anonymous memory (MiB) |
|---|---|---|---|---|
| Before | 136, 145, 150 | 2.64, 2.65, 2.97 | 9.8, 10.1, 10.1 | 27 |
| Filling by key | 125, 139, 136 | 2.52, 2.81, 2.77 | 4.7, 4.9, 4.6 | 25 |

The machine's load rose during the series, so the CPU times show no gain.

Tried and dropped:

- **Anti-entropy at only every fourth tick while filling:** 7% fewer bytes in the model. Malicious validators can keep a node filling by
  publishing their first records slowly, and would then delay its repair. The rule that remains skips a summary only on a link whose
  pass closes the gap anyway.
- **Waiting for a block that is outstanding on another link:** 2% fewer bytes at 2,000, none in the model, and a withholding peer costs a timeout.
- **One cursor for all links,** on paper only. Peers could time their replies so that the honest link never gets certain blocks.

Memory was left alone: 25 MiB of the 78 that a packed process has.

## The fourth run

| | Third run | Fourth run |
|---|---|---|
| Full tables, fastest and slowest machine | 321, 472 s | 155, 214 s |
| Received per process | 48 MB | 4.9 MB |
| Signatures' share of a machine | 26% | 56 to 63% |

**This gain is not the code's alone.** Neither the model nor the local run reproduced 48 MB, so my guess that repeated listings explained
all of it was incomplete: they needed the 0.45 connections per second too. The setup changed in four ways, which were not run separately:

- The third run's hosts had names. A node that advertises a name has it probed every 30 s, through relay links. This run used IPs.
- The processes ran at a lower priority than the tunnels that carry their packets.
- Go's monitor thread took 18% of packed cores, because it wakes every 20 µs while its process waits for a core. A timer slack of 5 ms made
  that 5%, and a local run 117 s instead of 123.
- The seeds had four cores instead of two.

The heal was timed from the first TCP connection that crossed the partition.

## Left open

- In each ceremony a few members on slow machines had their key up to 10 s after the others. Their timelines were not saved.
- Nodes raised `address_unreachable` 163 times. I did not record whether that was during the overload or the partition.
- While a node fills at a 52nd of a core, `GET /v1/status` can take 20 s, probably because each link's reader verifies under the runtime's lock.
- A seed had only 13,000 records after 20 s, and all after 110 s. With a core per validator that may be the next bottleneck.
