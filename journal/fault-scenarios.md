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

These 7 cases had not passed at 150 by then: `cut-off:verifying`, `split-quorum:verifying`,
`split-below-quorum:verifying`, `split-below-quorum:dealing_agreement`, `split-halves:dealing_agreement`,
`split-halves:waiting` and `split-quarters:waiting`.

Lack of CPU is not the whole cause. In three histories an agreement advanced through 6, 8 and 12 rounds without a
decision: twice before any fault, and once with exactly 101 members connected. The 2 s round timeout allowed for commit
latency but not for processing delay, and doubles only after 50 rounds, while each round adds work. Whether such a
committee would decide within the real 30 minutes was not tested.

The checker reported G3 for 13 of these runs. For two it also reported address records that took over 60 s (G7); in the
one examined, most members had given the observer no reply for 90 s.

### After the timeout change

Round timeouts now allow for the quorum's latency ([agreement.md](agreement.md)). The 7 cases ran once at 4bcace1 with their
original seeds and flags; for the last four the flags were reconstructed from one run's log and history. Three committees
ran at a time, beside simulations and other tests, at load averages of 250 to 650.

| Case | Seed | Validators, burn, timeout | Result |
|---|---|---|---|
| `cut-off:verifying` | 230 | 160, 1 ms, 90 s | Passed, within seconds of the deadline |
| `split-quorum:verifying` | 231 | The same | Passed |
| `split-below-quorum:verifying` | 232 | The same | **Failed**: a key exists, but 71 members were late |
| `split-below-quorum:dealing_agreement` | 139 | 155, 0, 120 s | Passed |
| `split-halves:dealing_agreement` | 140 | The same | **Failed**: all members report `failed` |
| `split-halves:waiting` | 154 | The same | Passed |
| `split-quarters:waiting` | 155 | The same | Passed |

The two failed runs were started in the same second by mistake. A member received 2.2 to 3.2 CPU-seconds in 145 s, and API
calls took up to 20 s. The partitions began 45 to 50 s into the ceremony, so about 22 s remained after the heal. No agreement
passed round 2, so the long series of rounds did not recur. No product fault was found in them.

Each was run twice more to test that explanation; these runs do not cancel the failures. With the same binary and no other
committee, both passed, with keys after 22 s of 90 and 44 s of 120: 2 and 4 s after the heal. With the pacer fix of
[soak.md](soak.md), which cannot affect seed 140's burn of 0, both passed at load 200.

17 further runs at 150 covered each scenario other than the splits once, at load 70 to 230, and all passed. They used
4bcace1, all but one with the pacer fix, and seeds 500 to 513 and 300 to 302. With the four splits below, that makes 32
runs of 28 cases, of which 30 runs passed.

### Splits in the second agreement

An event cannot time these splits (see "What failed"). Since e7fa3fc the injector pauses all members in `reporting`, resumes
`f` at a time, and reads their phases before the next group runs. Two groups are no quorum, so the agreement cannot outrun the
observer. The four `-late` splits ran with their earlier seeds, 400 to 403. Before, all members had confirmed in each.

| Sides | Outcome |
|---|---|
| 101/49 | 101 confirmed and 49 aborted; all succeeded after the heal |
| 100/50, 75/75 | Nobody confirmed; both sides failed |
| Four ways | No key; all failed after the heal |

The splits that heal early use the same code, but were not repeated in these runs. Other faults still follow an event, and
can be late under overload: seed 140's failed run split during `reporting`, not `dealing_agreement`.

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

## Every case at 150, one machine per run

At e7fa3fc all 152 cases of `--list-faults` ran once, each alone on an 8-core virtual machine, and all 152 passed. Seeds were
1001 to 1152, data was on tmpfs, and the flags were `--validators 160 --committee 150 --epochs 1 --burn 1ms --lead-time 10s
--ceremony-timeout 90s` (two epochs for `no-quorum*` and `handover`). These were new seeds, so they add to the runs above
and do not replace them.

## Review at 2a7483d

A model that wrote none of the code [read it once](handover.md#review-at-2a7483d). Tests that their authors had changed:

| Test or rule | As strict? |
|---|---|
| Split scenarios, 61bbb6d | Yes: a side above `f` must still decide, a smaller one must not abort, and the heal must still end in `failed`. |
| History checker, 61bbb6d | The exemptions match cancellation, wrong clocks and the redial time. Two gaps: departed members are checked only on nodes that showed a key, and G10 rejects only 404 after a served round, not 410 or 503. |

## Review at cc3fbd4

Another model, which wrote none of the product, [read the later changes](wasted-burns.md#review-at-cc3fbd4) to these checks.

| Check or test | As strict as the documents? |
|---|---|
| History checker, G10 | It now rejects a 410 for a served round, unless two later epochs that may have a key have started. It does not know `--retain-epochs`, and still accepts 503. `test/process` and `test/beacon` pass. |
| Promise check: round 0 | No: any valid round passed. It must now not be older than one that the process has served. |
| Promise check: pruning | Yes for rounds. Early pruning of a transcript was probed on one node, after a failed split only. Every reply is now checked. With both additions, committee 16 passed with seed 520384186. |
| The other five changed rows of [promise-check.md](promise-check.md) | Yes. |
| 7a7fc65 | Yes: goals and limits are unchanged, and from committee 16 both stopped nodes are in the first two committees but not the last. Late shares of a retired epoch still have no promise check at 150. |

## Review before the second release

A model that wrote none of the code [read it](gossip-standby.md#review-before-the-second-release). It judged a test that had changed:

| Test | Judgement |
|---|---|
| `haltBeforeAnnouncement` | As strict: it repeats only if the fault was not injected, never after a wrong result. |
