# Idle workers during the last burns, and repeated burns

150 whole burns take 25 s on 16 workers and 95 s on 4, where their CPU time allows 23.4 and 93.75 s.

## Options

| Option | Verdict |
|---|---|
| Round-robin slices over all jobs (on paper) | A crash would repeat everything, and complaints would all come at the end. |
| Start the last jobs at once and let the kernel share the cores (on paper) | Exceeds `--workers` on a machine with more cores. |
| McNaughton's wrap-around plan (on paper) | Optimal with equal workers, but a late dealing or a slow core invalidates the plan. |
| **Least laxity, decided at the end of each slice** | Within 50 ms of the floor for 1 to 150 jobs on 1 to 64 workers, and within 250 ms if the cores' speeds differ by 15% (`jobqueue_test.go`). |

The rule is in the worker pool, which the simulator runs too. The pacer and the simulator only run one slice.

The first version finished on time, but with 4 jobs on 3 workers all four ended together, so a crash just before lost 1.33 burns.
Rounding had left one job with nanoseconds to go, and with the most laxity it then waited to the end. A slice now includes a rest
below 25 ms.

## Power loss

Results waited up to a fiftieth of the verification for their commit: 1.9 s with four workers and 7.5 s with one. That saved commits, but nearly
doubled the repeated burn. They now wait 500 ms. Storing unfinished burns would save half a burn on average, for a commit every few hundred
milliseconds; it was not built.

Three runs at 784c05a, each with two four-core members that lost power and one that did not, per version. Seconds above the floor of 93.75 s,
without the downtime of 3.3 s:

| Run | 1fc052b: undisturbed | Lost power | 784c05a: undisturbed | Lost power |
|---|---|---|---|---|
| 1 | 2.74 | 5.70, 5.73 | 1.71 | 2.50, 5.03 |
| 2 | 3.03 | 5.46, 5.48 | 2.15 | 3.66, 3.69 |
| 3 | 2.42 | 5.45, 5.51 | 1.50 | 3.38, 3.47 |

The two members of run 1 differ by one burn, so the loss probably fell between their commits. That makes them the best and the worst case.
