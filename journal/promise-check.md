# Black-box check of the documented promises

The product's launcher, client and history checker share types and assumptions with the node, so they can share its
mistakes. `test/promises` was written from the README, `docs/` and `api/openapi.yaml`, by models that neither wrote nor read the
node's source. It records every request and reply, and a second pass judges only the record. A promise without any assertion
fails the run. `go test ./test/promises` shows on 64 doctored records that the checker can fail.

```sh
go run ./test/clockbuild bin/tuvara-clock && go run ./test/promises -binary bin/tuvara-clock -committee 150
```

The seed is random unless `-seed` gives one. A run needs Linux, `unshare`, `ip` and `nft`, and has only been run as root. At
committee 150 it took 691 s on 16 cores. `.ci/steps/76-promises` runs committee 16, in 228 s on three shared cores with the build.

## Scenarios

Each has its own network, with a rotating committee, a fifth as many non-members, Zipf-distributed address changes and 16
readers. Nodes retain two epochs, and the beacon period is 4 s.

| Scenario | Epoch | Faults |
|---|---|---|
| `ceremonies` | 1 | Exactly `f`, each at a seeded phase: partition, pause, kill, crash loop, new address, old disk, empty disk, absence |
| | 2 | `f+1` members are killed, paused or partitioned for the whole ceremony. Epoch 1's beacon must continue |
| | 3 | A split leaves neither side a quorum, from a late phase until after the deadline |
| | 4 | All members are killed during the ceremony, and a third move. After the success, `2f` get old or empty disks, and one gets a second instance. Then `t`, `t-1` and no members run, and all nodes restart without connectivity |
| `handovers` | 1 | `f` clocks are 15 s, 7 hours or 400 days wrong, either way, from a restart or a seeded phase |
| | 2 | `t` clocks are an hour ahead for 30 s: enough members to abort and to sign early. Two members are down, and one node lacks the announcement |
| | 4 | It has no quorum, and is cancelled while it runs |
| | 30 | It is cancelled while it is active, and `f` nodes restart. Epoch 2 resumes |
| | 60 | The two members return, get the retired epoch 2's certificate from the chain, and derive their shares |
| | 5 | A member is cut off during the ceremony and fails over by the runbook. Another's clock passes `epoch_start` early |

The documents give no bound for "at the deadline", "at the epoch change" and "when it returns". The check allows 5 s, 5 s
and 60 s, chosen before the first run. It also allows 5 s to follow a clock step, where the handover page says 1 s.

## Runs

Every run is listed, and no seed ran twice. All but those at 150 had three cores of a shared machine.

| Commit | Committee | Seed | Violations |
|---|---|---|---|
| Shortly before d540571 | 16 | 739422354 | Error text |
| d540571 | 31 | 712814840 | Error text; false 410; the scenario's mistake |
| a8e8cf8 | 150 | 4218446207 | Error text; the scenario's mistake. The other 46 of then 49 promises held |
| 7a7fc65 | 31 | 1513317742 | None: no random read hit the false 410 |
| 7a7fc65 | 16 | 85535472 | False 410, now requested in every run |
| 4f1fc0b | 50 | 1828701473 | False 410 |
| 810d334 | 16 | 2829080007 | None |
| 810d334 | 31 | 3593369643 | None |
| 810d334 | 16 | 552203886 | None. A one-off variant that splits epoch 3 before its start, because a late split usually ends in success. So two epochs in a row failed |
| 196052e | 150 | 1689976633 | None, of 50 promises |

| Finding | Evidence | Fix |
|---|---|---|
| Error text | The 422 for `{"message":"xyz"}` no longer named the field. The product's own assertion had been weakened with the change | 2a7483d |
| False 410 | With its clock an hour ahead, past a third successor's start, a node replied "pruned" for the latest round and for rounds that it lacked. After the correction the latest was 200 again. No data was lost | 810d334 |
| Failback time | The runbook said that standby ends after 10 to 30 s. It ended between 5.5 and 7.5 s, twice | The runbook says "within 30 s" |
| The scenario's mistake | From committee 30, the two stopped "members" were not all members, so two goals could not be met. Late shares were therefore not tested in the run at 150 | 7a7fc65, with the same goals and limits |

## Promises

The counts are those of seed 3593369643.

| Promise | Assertions |
|---|---|
| G1 one key per epoch | 145,126 |
| G2 success survives restarts | 155,788 |
| G2 share matches the key | 1,803 |
| G3 success with f faulty members | 113 |
| G4 one outcome, no success without quorum | 157,442 |
| G4 failure is declared at the deadline | 58,271 |
| G5 restarted members resume | 31 |
| G5 no conflicting signatures | 5,766 |
| G6 no disqualification without proof | 5,541 |
| G6 returning members get their shares | 155 |
| G6 shares of retired epochs are recovered | 2 |
| G7 records never regress | 3,000 |
| G7 records spread within 60 s | 333 |
| G8 one connection per pair within 3 min | 217 |
| G8 connections to departed members close | 218 |
| G9 a keyless epoch never stops the beacon | 203 |
| G9 every validator gets every round | 693 |
| G10 served rounds stay, with their time | 11,473 |
| the last eligible epoch is active | 28,374 |
| cancellation is durable and ends signing | 39,031 |
| the chain's certificate and forced registry | 49 |
| wrong clocks of a minority fail no epoch | 61 |
| the latest round is at most 2 periods old | 8,831 |
| drand's routes and headers | 28,559 |
| health conditions appear within 60 s | 43 |
| health conditions are true, and clear | 1,963 |
| records hold published addresses | 3,000 |
| record versions count changes, not time | 1,306 |
| at most 32 gossip connections | 2,660 |
| certificates verify | 159 |
| certificates reach all validators | 73 |
| transcript messages verify | 1,289 |
| keys follow the documented derivation | 164 |
| partial signatures verify and combine | 1,514 |
| beacon rounds and info verify | 18,314 |
| beacon rounds keep the schedule | 13,649 |
| t members produce beacon rounds | 48 |
| t-1 members produce no round | 10 |
| standby and failover | 19 |
| API status codes and reply formats | 329,529 |
| API token and Host check | 28 |
| PUT is idempotent, conflicts are 409 | 2,276 |
| acknowledged PUTs are durable | 64,612 |
| event streams have no gaps | 1,806 |
| pruning | 696 |
| no secrets in replies or logs | 130,421 |
| file modes | 304 |
| unusable data directories are refused | 8 |
| commands start and exit as documented | 458 |
| no crash, one JSON line per log event | 3,054 |

## Checks that changed with the documents

| Before | Now |
|---|---|
| No round is due after the next epoch's start, also if that epoch failed | After a failed epoch such rounds are required, on every validator. None is due once fewer than `t` members lack a started successor's key, or after a cancellation |
| Members serve rounds | Every validator does |
| Round 0 is 404 | It is the latest round |
| Epoch 1's transcript and rounds are 410 in epoch 4 | Only successors with a key count. The transcript is 410 after two, and rounds are 200 then and 410 after three. Any earlier 410 for a round is a violation |
| `timed_out` and `failed` only after the deadline | `timed_out` by the node's clock, `failed` by the true time |
| Signing works after `succeeded` | Until a cancellation, and is 409 after it |
| Failback within 60 s; 75 s for a ceremony | 30 s; 75 s at committee 150, and less below |

## Not checked

| Promise | Reason |
|---|---|
| G1, G3 and G6 with malicious members; complaints, recovery and evidence of real offences; both certificates for one epoch; budgets, frame and handshake limits | They need a peer that speaks the wire protocol |
| Added delay, one-way partitions, members that accept no connections, a majority of wrong clocks | Not in the scenarios |
| G2, G5, G7 and G10 across power loss; stopping on a full disk | SIGKILL loses no unsynced write |
| G3 with the 2.5 s burn; pacing; busy nodes; no burn after a cancellation; all performance figures | Every 15th node burns 1 ms and the others nothing |
| G5 for conflicting messages that no sampled transcript and no evidence holds; G8 in the kernel's socket table | A client cannot see them |
| `schedule`, `--advertise auto`, a changed `beacon_period`, mixed versions, other thresholds, joining and leaving the registry, DNS, IPv6, network file syntax | The scenarios have one configuration |
| That health conditions appear, other than `clock_skew`, `announcement_missing`, `quorum_unreachable`, `epoch_without_key` and `beacon_stalled`; their minimum delays | Not written |
| `doctor` verdicts, metric values, the status page's content, connection and subscriber limits, `standby` and `registry` events, `register` | Not written |
| The Go library, the verifier, `drand-client`, `devnet`, `testnet`, deployment files, macOS | Outside a black-box run of `tuvara run` |

## Runs on the release

The first version had only the scenario `ceremonies` and 37 promises. It ran at committee 150 on a shared 32-core machine:
seed 1 at 6934ab8 and seed 2 at c68ca2b, at load 100 to 800, then seeds 4, 5 and 6 at 49ec83a, 7816a58 and e53a22d without a violation.

**Violation with seeds 1 and 2, since fixed.** The beacon page promises 410 for an epoch more than `--retain-epochs` before the active
one. Some former members replied 200 with the correct round, while they reported `pruned` and refused the transcript:
5 of 66 at 34 s after the epoch change, and 8 of 70 at 1 s. None was in the active committee. Seed 3 at committee 16 had
the same violation and no other. ed39fed fixed it, and seed 4 passed all 474 pruning assertions.

**Unexplained.** With seed 1, at load 700, two of 98 restarted nodes took 49 s to open their API ports, and did so within
0.1 s of each other. CPU starvation is a guess. It did not recur with seed 2.

### Mistakes in that version

The first attempt, seed 1 at c913189, was abandoned in epoch 2. It ran as a background job, and the three nodes that were
paused when its shell exited died; the one exit status still readable was SIGHUP. Nodes paused later survived. Every
liveness goal that involved the three then failed. Run the program in the foreground. That record exposed three errors:

- The crash check accepted death by any signal. It now requires SIGKILL.
- G2 expected a signature from the deliberately invalid signing requests. Those now only have their own expected status.
- Two goals shared one deadline but were polled in sequence, so a miss of the first also failed the second.

A separate review found the first correction stricter and the third equally strict: both goals keep their deadline. The
second exempted every probe, also the read of the certificate after pruning, whose bytes were then not compared. Only probes
that expect a refusal are exempt now. Seeds 1 and 2 predate that; seed 4 includes it.

### Test reviews before seed 5

- d23dd62 makes `TestFullSeedTakesTheRecordOfEveryJoiner` stricter: it keeps the sequential case and adds simultaneous sends.
  It passed 3 of 3 runs, and failed 3 of 3 with the fix reverted.
- 5004ac2 keeps the exact event sequence of `TestHandlerErrorClosesConnection`, and also requires an immediate disconnect and a
  redial from each end. It no longer covers both ends redialing at once, where `Handler` documents a second `PeerConnected`.
  It passed 200 of 200 runs, and failed with the session's `conn.Close` removed.
