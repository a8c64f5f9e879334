# Fault scenarios on real processes

The simulator does not run sockets, TLS, bbolt, the pacer's processes or a restart of the binary. `tuvara devnet --faults`
does, and two checks judge each run: the scenario's own expected outcome, and a checker that reads only the recorded history.

## Design choices

| Question | Choice | Rejected, and why |
|---|---|---|
| Ending nodes after SIGKILL | A shell that leads their process group and waits on a pipe | `PR_SET_PDEATHSIG` is Linux-only. |
| Timing the key | The nodes' own timestamps | Frequent polls load one-core members: a reply lists all 150. |
| Hitting a phase | The event stream | An agreement is shorter than a poll interval. |
| Partitions | nftables on the input hook, in a private namespace | The output hook gives the sender an error, so the loss is not silent. |
| Outcome of a split past the deadline | Derived from who confirmed and who aborted | One outcome per phase is either flaky or allows everything. |
| Transcripts | Each distinct message stored once; a whole history at 150 was 16 MB | 150 nearly equal copies. |

## Results

The machine had 32 cores and ran other benchmarks throughout, at load averages of 140 to 1,400. Most runs at 150 kept
their data on tmpfs, used a burn of 0 or 1 ms, and had a ceremony timeout of 70 to 150 s. They used several commits.

| Committee | Runs | Passed |
|---|---|---|
| 7 | 138: every scenario in every phase, except `seeds-gone` and `handover` | 138 |
| 7 | 40 seeds each of `random` and `corrupt-disk` | 80 |
| 16 | 26: every scenario once | 26 |
| 150 | 115 runs of 94 cases: `kill`, `pause`, `cut-off` and the 8 splits in all 7 phases, `random` in 3, the others once | 94 runs; 87 cases |

No history had two keys, a lost success, a conflicting signature, a disqualification or a record that went back.

### The 21 failed runs

All missed the shortened deadline while the machine was overloaded. Where it was examined, a member had received 1.4 to
3.4 CPU-seconds in a run of over two minutes. 16 runs failed at first. To test that explanation, 14 of them were repeated
once with the same binary, flags and seed. The machine was still overloaded; 9 passed and 5 failed again.

These 7 cases have never passed at 150, and need a run on an idle machine: `cut-off:verifying`, `split-quorum:verifying`,
`split-below-quorum:verifying`, `split-below-quorum:dealing_agreement`, `split-halves:dealing_agreement`,
`split-halves:waiting` and `split-quarters:waiting`.

Lack of CPU is not the whole cause. In three histories an agreement advanced through 6, 8 and 12 rounds without a
decision: twice before any fault, and once with exactly 101 members connected. The 2 s round timeout allowed for commit
latency but not for processing delay, and doubles only after 50 rounds, while each round adds work. Whether such a
committee would decide within the real 30 minutes was not tested.

The checker reported G3 for 13 of these runs. For two it also reported address records that took over 60 s (G7); in the
one examined, most members had given the observer no reply for 90 s.

## The checks can fail

Each bug was seeded alone in a copy, at committee 7.

| Seeded bug | Scenario | Caught by |
|---|---|---|
| Quorum lower by one | `no-quorum` | The scenario, and G4 |
| Fresh dealing randomness in each process | `empty-disk:verifying` | G5 |
| Address table not loaded at start | `kill-all:confirming` | G7 |
| Ceremony records not loaded at start | `kill-all:reporting` | The scenario, and G2 |
| Connections to departed members stay open | `handover:dealing` | G8 |
| Nobody aborts | `split-halves-late:waiting` | Only the scenario at first. The checker asked only whether existing aborts formed a certificate; a new G4 rule now reports that history. |

## What failed

- At 150, splits meant for `complaint_agreement` took effect so late that all members still confirmed. The guess was the
  run time of `nft`, so the nodes are now paused while it runs. That did not change the result in four further runs: under
  this load the event probably reaches the observer too late. At committee 7 such splits did stop the agreement, and at 150
  splits begun in `reporting` did.
- The first runs shared one disk with thousands of other processes, and each protocol step took about 2 s. SIGKILL does
  not test fsync, so the later runs moved to tmpfs.
- Six runs of 150 in parallel saved no time, because they added to the overload that failed them.
