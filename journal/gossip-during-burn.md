# Gossip on a member that verifies dealings

Problem: at 10 address changes per second, a member committed once a second and handled five gossip frames a second.
Figures are per member over 375 s, from `TestMeasure/ceremony` with seed 1; frames count both directions.

| Design, 2,000 validators | Frames, mean / worst | Dials | Commits |
|---|---|---|---|
| 847ca2c | 1,997 / 3,297 | 0 | 372 |
| 42f5c8a: one batch per tick, anti-entropy every 40 s | 1,197 / 2,358 | 27 | 48 |
| 0c7df66: no anti-entropy; the node checks its parent's batches; no heartbeats | 1,590 / 2,991 | 10 | 46 |
| 9da6b4d (chosen) | 341 / 449 | 0 | 47 |

- **Anti-entropy on a table that lags on purpose always finds differences.** The fetches then made the parent look faulty.
- **The second design was worse than the first.** The likely cause is that every change of status flushed every link's
  stamps, which made the check of the next batch fail, which changed the status again. Authors and repairs also still reached
  quiet nodes at once. All three changed together.
- **Only leaves with a majority of idle peers became quiet.** On real machines with 45% members, that left a few with over
  10,000 frames, and the slowest member decides the time to key. A busy node now leaves the tree by itself.

Each part's own gain, by removing it from the chosen design, with 150 of 330 validators busy:

| Design | Frames, mean / worst | Commits |
|---|---|---|
| 847ca2c | 1,996 / 4,629 | 373 |
| Chosen | 375 / 601 | 49 |
| Without the quiet mode | 2,559 / 10,210 | 39 |
| Without the longer commit pause | 375 / 588 | 96 |
| Without suspended heartbeats | 563 / 867 | 49 |

The aim was a factor of ten; the result is 6 for frames and 8 for commits. What remains is one ping, batch and commit per tick,
and the stamps that G7 needs against a withholding parent. A longer tick would delay both the detection of a changed IP and the
arrival of its record, which together take 25 of the 30 s allowed.
