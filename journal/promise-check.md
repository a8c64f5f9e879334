# Black-box check of the documented promises

The product's client shares types and assumptions with the node, so it can share its mistakes.
`test/promises` was written from the README, `docs/` and `api/openapi.yaml`, by models that wrote none of the node. It records
every request and reply, and a second pass judges only the record. A promise without any assertion fails the run.
`go test -tags e2e ./test/promises/... ./internal/testnet/history` shows on corrupted records that the checks can fail.

```sh
go run ./test/clockbuild bin/tuvara-clock && go run ./test/promises -binary bin/tuvara-clock -committee 150
```

The seed is random unless `-seed` gives one. A run needs Linux and `nft`, and has only been run as root.

## One test stack

The check had its own launcher, fault injector, namespaces and recorder. It now uses those of `internal/testnet`.

| Option | Result |
|---|---|
| Scenarios on `api.Client`, with only the checks in an independent package | Rejected: the requests would have the product's own encoding, and invalid ones could not be sent |
| Scenarios and checks in `blackbox`, which reaches the stack through one interface | Chosen. `depguard` allows that package only the standard library and gnark-crypto |
| Two checkers of G1 to G11 | Used at first. `history` verified with `chain`, `dkg` and `beacon`, so `blackbox` repeated its checks independently. We believed that a merge would lose either the independence or the testnet's checks |
| Make `history` independent, and run its safety checks on the scenarios' records | Chosen. `internal/testnet/reference` has the formulas. Every devnet and process test now gets the independent checks. It costs a second pass over each record, and about 500 more lines in the `tuvara` binary |
| Also one set of time limits | Rejected; see below |

These checks now exist only in `history`, each in the stricter of its two forms: one key, polynomial and qualified set; shares, partial
signatures and certificates verify; outcomes and certificates persist; one outcome; no conflicting or lost message; no accusation of an honest
member; record versions never decrease; rounds verify and keep their time; no round or mark before its release. The merge showed that
`history` had ignored lists of epochs and round events, compared only consecutive address tables, and excused deterministic messages
after a lost disk. It could also give a repeated reply the value of another, concurrent one.

Four properties are still checked on both sides, because neither check implies the other:

| Property | `history` must judge any run | `blackbox` knows its scenario |
|---|---|---|
| Liveness in G3 and G6 to G9 | It requires progress only of nodes without a recent fault, but on every reply | It names the nodes and the deadline, also for restarted nodes and those with wrong clocks or missing links |
| The state at the deadline | Clocks of different machines: 1 s of tolerance, 10 s to react, and nothing is required under a wrong clock | One clock and known offsets: no tolerance, 5 s |
| No key without a quorum | Only if over `f` members are recorded as stopped | Also if they are partitioned |
| Served rounds stay until they are pruned | It assumes the lowest `--retain-epochs` | It knows that flag, and each restart |

## Scenarios

Each has its own network, with a rotating committee, a fifth as many non-members, Zipf-distributed address changes and 16
readers. Nodes retain two epochs, and the beacon period is 4 s. In `ceremonies` and `handovers` all epochs are clock-paced and
alternate between the protocol versions; the seed's parity selects the first.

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
| `combined` | 9 | It is announced 20 minutes ahead, `f+1` members have one of four problems, and it is cancelled |
| | 1 | Version 1. `f/2` members are malicious, with four seeded strategies each, and the rest of `f` are offline. So the quorum needs every other member. Each of those lacks at least two links (6 at committee 150), and three independent draws of `f/2` get a wrong clock, a restart at a seeded phase, and the announcement 3 s after `ceremony_start` |
| | 2 | The same in version 2, chain-paced. Round 1 is released on `t-1` members and all non-members for 10 s, and then on one more. Blocks follow, with restarts and chain nodes that release nothing. The offline members return with empty disks |
| | 3 | A small committee without faults |
| | 4 | All `f` are malicious, with the same missing links and wrong clocks, while epoch 3 signs blocks |
| | 3 to 4 | All members of epoch 3 leave the registry, are cut off for its last five rounds, and restart, as do `f` others. Then the chain halts |
| `transitions` | | Two validators start on new machines while they are not in the registry, and then join |
| | 1 | The threshold is `q`, and `f` members accept no connections. Round 1 is released on `q-1` members until they report a stall |
| | 2 | The faults of `combined`'s epoch 1, and `f` of the needed members leave the registry with the announcement |
| | 1 to 2 | Every clock is wrong, and `f` nodes restart. Only the release may start epoch 2 |
| | 3 | `f+1` members are down. The epoch fails and is cancelled while epoch 2 signs blocks |
| | 4 | It is clock-paced. After its start, the chain releases one more round of epoch 2 |

The documents give no bound for "at the deadline", "at the epoch change" and "when it returns". The check allows 5 s, 5 s
and 60 s, chosen before the first run. It also allows 5 s to follow a clock step, where the handover page says 1 s.
G12 gets 109 s: both windows, and the bound for round 13. The malicious members are those of `test/malicious`. They act only in
ceremonies and sign no round, so the check of G11 requires the release on `t` members, and not only on one.

## Promises

The report has one line for each name in the last column.

| Page | Promise | Checked as |
|---|---|---|
| README, guarantees | One key per epoch, also with malicious members | G1 one key per epoch |
| | Key, share and certificate survive a restart; a lost disk gives the same share | G2 share and certificate verify and persist |
| | Success with `f` faulty members; a wrong clock is not a fault | G3 success with f faulty members; G3 success under combined faults; wrong clocks of a minority fail no epoch |
| | No success without a quorum, never both outcomes, and a verdict at the deadline | Both G4 lines |
| | A restarted member resumes and contradicts nothing | Both G5 lines |
| | Only proof disqualifies; healthy dealers are included; absent members get their shares, in version 2 on demand | The four G6 lines |
| | Records never regress, and spread in 60 s | Both G7 lines |
| | One connection per pair in 3 minutes, and none to departed members | The two G8 lines on connections |
| | One member of each pair must accept connections, and any threshold up to `q` works | G8 f members may accept no connections |
| | Every validator gets every round, through failed epochs and after the signers left | The three G9 lines |
| | A served round keeps its value and time, and stays available | G10 rounds verify, stay and keep their time |
| | No round and no release mark before the release, whatever the clocks say | G11 no round before its release |
| | `f` faulty members delay the key by a bounded time | G12 bounded delay |
| handover, chain integration | The last eligible epoch that has started is active; a chain-paced start is durable and needs no `epoch_start` | the last eligible epoch is active |
| | A cancellation is durable, ends signing and resumes the predecessor | cancellation is durable and ends signing |
| | The wall clock decides no round and no start of a chain-paced epoch | a chain-paced handover needs no clock |
| | A change of pacing needs no restart, and an ended epoch still signs releases | the change to clock pacing loses no round |
| | The chain can supply a certificate, and force a registry | the chain's certificate and forced registry |
| | Transcripts and rounds are pruned at their limits and never earlier, also by a wrong clock | pruning |
| beacon | Rounds and `/info` verify, no round is early or outlasts the handover, and `t` members are necessary and sufficient | The G10 line; beacon info verifies; beacon rounds keep the schedule; t members produce beacon rounds; t-1 members produce no round |
| HTTP API | Releases: the mark in the reply, 404 above it, 409 for a cancelled or clock-paced epoch and for `/info` | releases and the release mark |
| | The latest round is recent, or its chain is halted | the latest round is at most 2 periods old |
| | Routes, statuses, limits on bodies, errors that name the field, headers, the token, the limit on subscribers | API status codes and reply formats; drand's routes and headers; API token and Host check |
| | Writes are idempotent and durable, streams have no gaps, and no output has a secret | PUT is idempotent, conflicts are 409; acknowledged PUTs are durable; event streams have no gaps; no secrets in replies or logs |
| certificate | The signed bytes and rules of both versions; every validator gets the certificate | The G2 and G4 lines; certificates reach all validators |
| | The dealer lists are equal in all certificates and views, also on non-members; one that cannot know them omits them | certificates list the dealers |
| ceremony, cryptography, verifier | The bytes of messages, the derivation of keys, and partial signatures | transcript messages verify; keys follow the documented derivation; partial signatures verify and combine |
| gossip | Records hold only published addresses, versions count changes, and links are limited | records hold published addresses; record versions count changes, not time; at most 32 gossip connections |
| gossip, runbook, verifier | Peers refuse an unregistered validator, which keeps retrying; the bytes of `tuvara register` | only registered validators join |
| verifier | Evidence is two signed messages that match its kind and offender | evidence is signed by its offender |
| gossip, runbook | An empty spare takes over, standby survives a restart and ends in 30 s | standby and failover |
| monitoring | Conditions appear in 60 s, have a cause, and clear | Both lines for health conditions |
| | Each member's problem is shown until the result | members' problems are shown, and true |
| | `missing` survives a restart and a cancellation | a failure names the missing members |
| | Ten gauges of the registry, epoch and beacon | metrics have the true values |
| | One log line per event | no crash, one JSON line per log event |
| command line, storage, network file | Exit codes and file modes; a locked, foreign or corrupt directory and a changed `beacon_period` are refused | commands start and exit as documented; file modes; unusable data directories are refused |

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
| Nobody is disqualified, accused or in the evidence; `q` dealers are qualified | Only malicious members are; `q` dealers are qualified or disqualified |
| Every key is derived from the key files | Unless a malicious dealer is qualified. Shares and signatures are then checked against the certificate's commitments |
| A returning member obtains a retired epoch's share unasked | In version 2 a client asks it to sign |
| 13 conditions can follow from the faults | Also `quorum_at_risk` and `rounds_missing`, and others where the scenario records their cause |

## Not checked

| Promise | Reason |
|---|---|
| Malicious beacon signers and gossip peers; both certificates for one epoch; budgets, frame and handshake limits; the proofs inside complaints and registrations | The coalition acts only in ceremonies and does not flood. The simulators and `test/malicious` cover these |
| Added delay, one-way partitions, a majority of wrong clocks in a ceremony or a clock-paced epoch | Not in the scenarios |
| G2, G5, G7 and G10 across power loss; stopping on a full disk | SIGKILL loses no unsynced write |
| G3 and G12 with the 2.5 s burn; G12's probabilities; pacing; busy nodes; no burn for a cancelled or ended epoch; all performance figures | Every 15th node burns 1 ms and the others nothing |
| G5 for conflicting messages that no sampled transcript, no evidence and no malicious member holds; that a timely complaint is in the decision; G8 in the kernel's socket table | A client cannot see them |
| `schedule`, `--advertise auto`, mixed releases, DNS, IPv6, network file syntax | The scenarios have one configuration |
| That health conditions appear, other than `clock_skew`, `announcement_missing`, `quorum_unreachable`, `quorum_at_risk`, `epoch_without_key`, `not_registered` and `beacon_stalled`; their minimum delays; the problem `cpu_insufficient` | `test/health` covers these |
| Most `doctor` verdicts and metrics, the status page's content, the API's connection limit, `standby` events, the fields of log lines | Not written |
| The Go library, the verifier, `drand-client`, the reference chain, `devnet`, `testnet`, the guides' commands, deployment files, macOS | Outside a black-box run of `tuvara run` |

## Runs with version 2

Every run is listed, and no seed ran twice. Unless stated, a run had three cores of a shared machine.

| Commit | Committee | Scenarios | Seed | Violations |
|---|---|---|---|---|
| 91a6781 | 16 | The earlier two, in version 1 | 1133414796 | The checker's mistake: it did not know `quorum_at_risk` |
| 91a6781 | 16 | `combined` | 364923427 | The scenario crashed on an index of its own |
| 18cfdc3 | 16 | All | 1934874049 | The checker's mistake: the member with another announcement rightly lists all others as `announcement_mismatch` |
| 9065a91 | 49 | `combined` | 1266107361 | None |
| 8328823 | 16 | All | 150759318 | None |
| 1756682 | 150, on 11 cores | `combined` | 4064995724 | None. Until here, epoch 4 had `f/2` malicious members, and no disk was emptied |
| 1756682 | 150, on 11 cores | `ceremonies` | 1093842304 | None |
| 1756682 | 150, on 11 cores | `handovers` | 868429321 | None |
| 54aeba1 | 16 | `combined` | 3105042381 | None |
| 0e71f0b | 16 | All, as the CI step | 3342060263 | None. It took 239 s with the build |
| f04ab71 | 150, on 24 cores | All, with `-parallel` | 3264102755 | None, in 2,552,346 assertions of 58 promises. It took 315 s |
| f04ab71 | 150, on 24 cores | The same, with the other parity | 420349478 | None, in 2,665,363 assertions. It took 308 s |
| 446ead3 | 16, on two cores | All four, with the merged safety checks | 661126538 | The checker's mistake: its new comparison of registry heights ignored `?force=true`. The same record has none after the correction |
| Shortly before 3bceca3 | 76, on four cores | `transitions` | 2717008989 | The scenario's mistake: it changed the registry before ten event streams were open. It now waits for them |
| 26d4bd8 | 16, on two cores | All four | 697256331 | None, of 63 promises |
| 26d4bd8 | 49, on four cores | `transitions`, `ceremonies` | 1462871259 | None |

## Runs before the second release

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

## Runs before the first release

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

## Runs at 9310985

At committee 150, `transitions` alone passed at 6c8cc8a. All four scenarios then passed in parallel at 9310985, with seed 1029193926: each of the 63 promises had
assertions, and none had a violation. The node's code has not changed since.

In between, `transitions` failed once at committee 16, by [its own mistake](full-size-runs.md). Its last block came while 11 members were down,
and its chain then stopped without repeating that release.

## All five scenarios at committee 150

Each run had ten cores, and took about 26 minutes.

| Commit | Seed | Violations, of 63 promises |
|---|---|---|
| 5f36c2b | 1900434832 | One: [standby-1](bugs/standby-1-signature-in-standby.md) |
| 5c23a8c | 3409883047 | None |

## After the deletions

This check is model-made, by a model that had written none of the code, and no person has reviewed it. It followed the deletion of the voting right, relayed clocks and
statements about ends. Its drivers and checker are Python programs outside this repository, and share no code or curve library with the node. The checker found 74 of 78
errors that were planted in three records; one of the others has a renamed check, and three were not traced. Runs used 8b1be79, and ce3e982 after the two fixes.

### Promises and runs

Each data directory had its own ext4 file system in most runs; the one at 150 used tmpfs. A power loss shut that down without a flush, and a stall froze it.

| Promises | Runs | Faults | Result |
|---|---|---|---|
| G1 to G11, durable writes, the registry by `PATCH`, events, the API's schema, one active process | 20 with 4 to 8 validators, and one with 170 and a committee of 150; 133,619 calls. Both versions and pacings, a schedule, overlapping ceremonies; five mixed with 32be1b4 | 603: kills, pauses, partitions, loss, power loss, stalled, old and empty disks, moves, spares and copies in partitions, wrong clocks, damaged round files, upgrades | No violation of main's promises |
| G3 and G5: a member that has moved votes again, and a restart, stall or spare costs no vote | 76 keys in 77 ceremonies of committee 4, with one member absent so that each vote counts | 16 kinds of move and failover before a ceremony, and 12 faults during it, on all three members | The miss was the driver's mistake |
| G1 and G4: one key and one outcome | 160 ceremonies of committee 4 or 7, partitioned until after their aborts | One copied or restored directory, or a spare or empty directory for every member; power loss | None had two keys or outcomes |
| G10: a served round is on disk, and damage gives 503 | 15 power losses and 12 damaged files at about 50 rounds per second; each restart without peers | Flipped bits; zeroed and swapped pages; truncated, deleted and foreign files, drawn at random | 1,500 of 1,500 sampled rounds after a power loss. After damage only 200 or 503, and all were repaired |
| Earlier bugs stay fixed | 80 reproductions, and 6 of failover and health | | One had returned; see below |

### Findings

| Finding | Evidence | Now |
|---|---|---|
| Two validators of four that lose their disks together can make a second key. 32be1b4 made none. | 3 of 3 runs | Fixed: [failover-29](bugs/failover-29-empty-peers-make-each-other-first.md) |
| A replaced machine votes in its successor's ceremony if its clock was once ahead. | It completed a quorum; with a right clock it did not | Open: [failover-28](bugs/failover-28-future-version-hides-takeover.md) |
| A voter that had yielded to a spare during a stall of its disk stayed in standby. Four running members got no key. | No key in 60 s, and after the fix in 8 s. In a first version of the scenario only one of two voters yielded, so a key formed | ce3e982 |
| A node whose database was overwritten kept running, because rounds make no commit. | The reproduction of operator-12 | 788399d |

Reading the standby rules suggested the first three, and the random runs found none of them. The tester wrote both fixes, so nobody else has checked those.

### Reports that were no violation

- A node with a wrong clock starts clock-paced epochs, and chooses 404 and its latest round, by that clock. The checker now allows the first two, on that node only.
- A node of 32be1b4 on an empty disk casts no vote, as before.
- A new directory that started 14 ms before `ceremony_start`, across a partition, confirmed while the old one aborted. That is the stated assumption, and gave one outcome.
  It counts as active from its start, although it left standby 13 s later.
- Twice the driver restored a backup that it had not synced before a power loss. The node rightly refused it. The driver's disks were also small enough for `disk_space_low`.
- The reproduction of beacon-8 expects a round from a stalled disk, which G10 no longer promises.

Five reproductions failed in their setup, and hold after these changes. A sixth first lacked its executable.

| Reproduction | Its setup assumed | Change |
|---|---|---|
| Failover from standby | The new process displaces the first | The roles are swapped |
| system-9 | A round causes a commit | A registry change does |
| clients-8 | 2 of 4 members certify a failure | 4 of 7 do |
| network-10 | A second `--listen` overrides the first | It passes one |
| chain-2 | The chain never replaces a committee that is cut off for 165 s | `--value-timeout 1h` |

### Not checked

Malicious members beyond two flood reproductions, G12, the full burn, network delay, more than one wrong clock in the recorded runs, `auto` addresses in a failover, I/O errors and torn pages in
round files, and a power loss during the upgrade. At 150 members there were only 14 faults, on at most `f` members, and two epochs. Of the 80 reproductions, only five ran after the fixes.

## Protocol version 3

This check is model-made, by a model that had written none of the code, and no person has reviewed it. It extends the previous section's driver and checker with weights, the ranks of
threshold dealers and version 3's bytes, from the documents. The checker found 5 of 5 errors that were planted for its new checks. Runs used 1268075, on 12 cores, with burns of at most 300 ms.

| Promises | Runs | Faults | Result |
|---|---|---|---|
| G1 to G11 by weight; each share's partial signature; the certificate's dealers and `absent`; the API's schema | 16, with 121 epochs, of which 68 had threshold dealers, and 106,907 calls. 6 to 13 validators; once 40 members with 512 shares, once 4,096 shares, and once a schedule with equal weights | 393: kills, pauses, partitions, power loss, old and empty disks, copies and spares in partitions, wrong clocks | One false warning; see below. The 18 epochs without a key were cancelled, superseded, shorter than 12 s, or lacked a fault-free quorum |
| The same, with the fix of 7ef78cd | 4, with 41 epochs and 22,600 calls; all retain one epoch | 76 | No violation. The last four runs lacked 41f29b2. |
| G3: each live member's vote is needed | 12 ceremonies of 4, 5 or 7 members | Moves and failovers before the announcement; restarts, stalls and spares after it, in 8 ceremonies with a lead time of 20 s or more | 12 keys |
| G1 and G4 | 40 ceremonies, partitioned until after their aborts | A copy, a backup, or a spare or empty directory for every member | None had two keys or outcomes |
| G5: spares take over for all six members, between `announced_at` and `ceremony_start` | 2, and a control with `announced_at` equal to `ceremony_start` | A partition and restarts | They only dealt, and two that replaced their originals got shares afterwards. In the control they voted and confirmed |
| G11 with signatures computed ahead | 12 rounds, released first to members of weight `t-1` | Restarts and cuts of other members | No node had a round until one more member got its release; then all had |
| [failover-29](bugs/failover-29-empty-peers-make-each-other-first.md) stays fixed | 3 in version 2, and 3 in version 3 | Two of four disks lost together | No second key; both directories were `not_voting` |

- **Finding, fixed in 7ef78cd:** when a cancellation resumed an epoch whose transcript was pruned, all its members reported `threshold_at_risk`, although rounds arrived. An archived ceremony
  follows no connection. The first two forms of the test passed without the fix; the likely cause is that a member whose report lacks the epoch counts as connected. The tester wrote the fix, so nobody else has checked it.
- **No violation:** a directory that was copied before an announcement, and ran on both sides of a partition, signed twice. That is the stated assumption, and the epoch had one key and one outcome.
- **The checker's mistake:** it expected `members[].share_index`, which no document promises. The same records were then checked without it.

### Read

At 2d4d3f4, the ceremony, the beacon, their services and the certificate's rules showed no position used as a share index, and no count in place of a weight. A valid value of threshold dealers
is exactly a valid list in the certificate. A dealing's digest is checked on receipt, on loading and in evidence. A signature that was computed ahead leaves only through `maySend`.
The fix of failover-29 takes gossip's lock under a ceremony's, and gossip takes no ceremony's lock under its own.

### Not checked

Malicious members, and so complaints, reveals and a wrong digest on real processes; G12; the full burn; network delay; more than 40 members; version 3 with `chainstate` or beside 32be1b4;
the limit of G9 for a heavy member among false clocks; and the mathematics in `dkg`. With 512 or 4,096 shares, only each member's first and last partial signature were verified.

## Transcript files and parts

This check is model-made, by a model that had written none of the code, and no person has reviewed it. Its driver is a Python program outside this repository, which verifies each member's first and last
partial signature with another curve library. Each data directory had its own ext4 file system, which a power loss shut down without a flush. Runs used e5f67672, 606f8275 (parts and devnet)
and 6ead1a62 (the last five), with burns of 1 to 15 ms and seeds from 7101 to 8208. The driver made 26 runs, with 213 ceremonies and 423,174 calls, and caught both planted errors: a commit without a sync, and votes after a loss.

| Promise | Ceremonies | Faults | Result |
|---|---|---|---|
| G1, G2, G5: one key, and own messages and successes are durable | 63, of 4 to 48 members, with equal and uneven weights and both kinds of dealers | 848 power losses, and SIGKILL, at eight points from the first dealing to the key. Each member first restarted without peers | All 4,537 own messages and 1,078 successes were on disk. No conflict and no evidence |
| A damaged transcript costs no share, and causes no conflicting vote | 76 | 541 files deleted, truncated, flipped, zeroed, older, or from another epoch or member; 54 of them under a running node | Every member got its share. Nine nodes stopped at their next write, as promised |
| No vote after a loss, also after a further restart | 20 of 4 members, in which the quorum needed the damaged one | 18 damaged files after a power loss, and 2 controls | None of the 15 that logged a loss voted. The other 3 logged none and voted, as damage to a head or the last commit allows; that was not traced |
| G6: a late member with an empty disk | 18, with uneven weights and both kinds of dealers | The holders had dropped their dealings and up to `f` were down. The rest kept running, lost power, or lost power and all but one were damaged | The right share every time. Three waited 11 to 19 s for it, which was not traced |
| A part is as good as a dealing | 2 of 48 members and 1,024 shares; 16 members at 2 Mbit/s, whose votes were needed | Power loss while 376 parts were held or had been, before and right after the key; then damage and late members | Every member got its share |
| The upgrade from 32be1b4 in a version 2 ceremony | 34 | 209 directories, upgraded after a kill or a power loss; then a member with an empty disk | All 858 own messages were kept, and every member got its share |
| G1 to G11, by devnet's checker | 12, with a total weight of 97 and both kinds of dealers | `kill-all`, `crash-loop`, and the four disk scenarios | No violation |

- **No loss and no wrong answer. One open bug:** [transcripts-1](bugs/transcripts-1-evidence-fails-after-damage.md), in 40 replies.
- **No violation:** a finished ceremony that finds a damaged dealing replies 500 to `/transcript`. The driver's first version counted that, and in a trial the I/O error of a file system that it had just shut down.
- **New test:** `TestPowerLossAtEachCallOfCompactionKeepsConfirmedTranscript`. It fails without the sync of the new file, without that of the directory, and if the compaction drops a record.
- **Not checked:** malicious members, and so complaints and reveals with parts or released dealings; compaction in a running node; parts with threshold dealers; more than 48 members; the full burn; a beacon beside
  the driver's faults; a power loss inside a whole node's upgrade; and an older file whose later votes no peer holds, which G5 excludes.
