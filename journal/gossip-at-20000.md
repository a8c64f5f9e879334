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

## Left open

A process received 48 MB. Anti-entropy is stateless, so each new link and each tick lists most stamps in both directions while tables
differ widely. A node that has more offers queued than it can fetch could skip both. I did not make that change, because no local test
reproduces this regime.
