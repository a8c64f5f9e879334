# Baseline

The tag `baseline` is commit `1f310a9`: the first commit that was checked to run the whole handover and pass its tests.
Figures are single runs on an otherwise idle virtual machine with 32 AMD EPYC cores and 64 GiB.

| `tuvara devnet` flags | Result | Mesh | Time to key |
|---|---|---|---|
| `--validators 2000 --committee 150 --epochs 2 --burn 100ms` | 150 succeeded, 150 qualified, 0 disqualified, both epochs. Full tables 41.7 s after the first start. | 0.96 s with 11,175 dials; 0.56 s with 6,225 | 83.8 s; 89.1 s (the burn alone needs 70.3 s of 32 cores) |
| `--validators 150 --committee 150 --epochs 1 --burn 10ms --offline 49` | 101 succeeded, 101 qualified | 0.41 s | 18.3 s, nearly all of it `dealing_window` |
| The same with `--offline 50 --ceremony-timeout 20s` | 100 failed, 0 succeeded, exit code 3 | 0.35 s | none |
| `--validators 16 --committee 16 --epochs 1 --burn 2.5s` | 16 succeeded; 41.0 to 41.1 CPU-seconds per member, from the operating system | 0.02 s | 40.6 s |

On two pinned cores of a busy machine, `go run ./cmd/tuvara devnet` took 26 s and `go test ./...` passed in 109 s.

## What failed on the way

Two earlier candidates, `3e875ff` and `9199ebd`, failed a test that read a documentation page not yet committed.
On `3e875ff` a test with an 8 s ceremony timeout also missed its deadline, and so did epoch 37 of a soak with a 5 s
timeout. Thousands of other processes shared the disk at the time (load average 450), every phase took about 2 s, and
all members reported `failed` cleanly. A ceremony needs about ten sequential commits: at 20 disk operations per second,
13 members took 7.3 s.
