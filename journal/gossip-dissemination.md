# Gossip dissemination and anti-entropy

Problem: a change may cost a third of the better peer library's bytes, about 720 per node, and a committee member pays
for every packet on the core that runs its burn. One pushed record with headers and acknowledgement is about 260 bytes
and two frames (one out, one in). That is the roofline for unbatched delivery.

## Strategies

Simulator, 2,000 validators, round trips of 90, 160 and 240 ms, seeds 1 to 3, commit ee422ca, with
`bench/gossipstrategies/run`. Each row changes one thing in the first.

| Strategy | Bytes per change | Frames | Frames of a busy member | p50 / p99, ms | Silent third: p99, worst |
|---|---|---|---|---|---|
| Tree, range hashes, 7 random links (chosen) | 429-450 | 2.4 | 0.5 | 139-173 / 379-421 | 1.6-1.8 s, 15 s |
| Push on 2 random outbound links | 897-905 | 6.3 | 5.9-6.2 | 48 / 128-162 | 2.5-3.0 s, 29 s |
| Version vector instead of range hashes | 1,151-1,167 | 2.5 | 0.6 | 139-171 / 384-426 | 1.5-1.7 s, 11 s |
| 3 random links | 349-358 | 2.3 | 0.4-0.5 | 203-219 / 444-484 | 3.0-3.4 s, 30 s |

All four heal a partition in 1.5 to 2.2 s.

- **Wrong guess: equal depth would give equal delay.** Random push is three times faster across regions, because its
  redundant paths include one with a single long hop. The tree still wins: random push misses the byte target, and a
  quarter of a second does not matter to a mesh dial. Only a tree lets a busy member become a leaf; the random variant
  has no batching, so its busy column overstates the difference.
- **Racing three parent dials** recovers part of the delay without measuring round trips. Alone it changed p50 from
  249-284 to 139-173 ms and p99 from 530-584 to 379-421 ms.
- **The version vector loses** because across regions some record is nearly always in flight, so the root hashes nearly
  always differ. This variant sends 24-byte stamps both ways. A vector indexed by rank would be several times smaller,
  but needs equal registries and still grows with their size.
- **Plumtree was not built.** Concurrent sources prune different links of one cycle, which splits its tree. Ordering by
  ID gives a tree with no pruning state.

## Group commit

A commit is one value in a log, so it dirties few pages. The pause after it was three commit times, to spare a slow
disk. With 2,000 stores on one disk the worst time until durable was 2.5 s with that pause and 1.8 s with a fixed
second (`bench/gossip`, one run each, on a heavily shared machine); 2,000 separate processes took up to 10 s. The pause
now equals the commit time, at least 1 s. Two attempts at alternating repeats timed out for both versions under the
machine's load, so this gain is weakly supported.
