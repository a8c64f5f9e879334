# K15: fault cases of 150 members miss a 90 s deadline on few cores

**Found by** the [full-size runs](../full-size-runs.md) on shared machines. **Open.**

**Rerun** at 98105b9, once each, with the original seeds and flags, on four cores:

| Seed | Result |
|---|---|
| 4017, 4042, 4070, 4142 | No key by the deadline. Node 0 held 86, 56 and 5 reports in the first, second and fourth, and one confirmation in the third. |
| 4157 | Two epochs served rounds; stopped after 6 minutes, before its history was checked |
| 4079, 4143 | Not run |

7b5b1aa got its key with seed 4017 on the same cores, at about the deadline; the cores were idle for 12% of that run. Another run of it had no key, but overlapped with the shutdown of the previous network.

**Cause.** In the two logs that were read, 160 processes needed about 45 of the 90 s to connect and exchange dealings, and then made steady progress. That fits a lack of CPU time, but no profile was taken.
So few runs cannot show whether the two commits differ.

**No test.** The result depends on the machine's speed.

**CPU time.** At 1715a81, one run of seed 4017 alone on four cores, with data on tmpfs, had its key after 37.9 s, and all 150 members had succeeded 61 s
after the launch. Until then the nodes used 161 CPU-seconds, their children at least 15, and the observer 5, of 240 available. The load then fell to
0.8 cores, so this run had no lasting feedback. It made 27,515 dials for 11,175 pairs, with 49 members cut off for a time. The failed runs remain untraced.

**Alone on eight cores,** at 8bba874 with data on tmpfs, all seven seeds passed their one run with the original flags, and so did K11's seed 4158.
