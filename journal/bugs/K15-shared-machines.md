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
