# The time of the tests and of CI

## `go test ./...`

The target is three minutes on two cores. With an empty build cache it took 260 s. `-debug-actiongraph` gave these times, in seconds
summed over both cores, with Go 1.26.8 and downloaded modules. Each column is one run on a shared AMD EPYC machine.

| Work | Before (446ead3) | After |
|---|---|---|
| Compiling the standard library | 69 | 54 |
| Compiling dependencies | 45 | 27 |
| Compiling this module | 82 | 69 |
| `go vet` | 36 | 27 |
| Linking 55 and 56 test binaries | 42 | 31 |
| Running them | 229 | 65 |
| Wall time | 260 | 142 |

The first row is the same work, so the machine was a fifth faster in the second run. A later commit (4606a7d) took 190 s with Go 1.27.3, while the
machine's other 30 cores were saturated. Tagging ten more tests and those of the test tools gave 173 s under a similar load.

| Option | Gain | Decision |
|---|---|---|
| Without `e2e`, each simulator runs a fixed list of tests, with fewer seeds in two of them | 118 to 10 s | Chosen. A new simulator test then costs nothing by default, and `-run` still replays it without the tag |
| Tag the simulators' files instead | The same, and some compilation | Rejected: the files share helpers, and every new file would need the tag |
| `require.E2E` in 15 slow tests | About 35 s | Chosen. The test stays in the file of its subject |
| Tag the OpenAPI test, the only user of `kin-openapi` and its YAML parser | About 15 s | Chosen |
| Compile the seeded bugs only with `e2e` | 9 s | Chosen. That they apply is still checked by default |
| Merge test binaries | 0.6 to 0.8 s each | Not tried: tests of unexported code need their own package |

We suspected the binary that the process test builds. It reuses the compiled packages, and takes 4 s.

## CI

`.ci/run` took 1,144 s on 32 cores: 324 s of serial commands, and then 2,370 s of steps in three slots of ten cores.

| Option | Result |
|---|---|
| Four slots of eight cores | Rejected: every timed test would lose cores |
| Run untimed work beside the timed steps | Rejected: the simulations take 213 s on all cores, and would occupy a slot for much longer |
| All untimed steps at once, then a pool of cores, longest step first | Chosen. The soak test, the models and three short steps take 537 s, and fit on the two cores that were idle. The soak test takes 312 s there instead of 296 |

Stand-in steps that slept for a hundredth of those times, with 240 s for the simulations and 120 s for the new race step, took 9.4 s
on two busy cores. No core was given to two steps.

## Nodes under the race detector

`GOFLAGS=-race` reaches the builds inside tests. A race that was seeded into the command did not fail `test/malicious`, because the test kills
its nodes. So the step collects the reports through `GORACE=log_path`, which found that race. `test/pacing` needs five idle cores. On four it passed its one run without the
detector; with it, a node with `--cpu-limit 0.4` escalated in one of two runs. The cause was not traced, and the step runs a devnet with a burn instead.
The rolling upgrade, 208 s, is too long to repeat; the step has the database tests and a committee of both releases.

## Rounds and finality on the reference chain

The test compares each round's first event on any sidecar with the timestamp of its block's precommit quorum. In 445 blocks, the round came
at least 45 ms later. A chain that released one round too many failed the check in 24 of 37 blocks.
