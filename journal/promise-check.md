# Black-box check of the documented promises

The product's launcher, client and history checker share types and assumptions with the node, so they can share its
mistakes. `test/promises` was written from the README, `docs/` and `api/openapi.yaml`, without reading or importing the
Go source. It records every request and reply, and a second pass judges only the record. A promise without any assertion
fails the run. `go test ./test/promises` shows on 41 doctored records that the checker can fail.

```sh
go build -o bin/tuvara ./cmd/tuvara && go run ./test/promises -binary bin/tuvara -seed 2 -committee 150
```

A run takes about 5 minutes and leaves a record of about 700 MB. It needs Linux, `unshare`, `ip` and `nft`, and has only
been run as root.

## Scenario

180 validators run, with a rotating committee of 150 and about 1,000 Zipf-distributed address changes. A run has 501
kills, 22 pauses, 55 old disks, 55 empty disks and over 70,000 calls.

| Epoch | Faults |
|---|---|
| 1 | Exactly `f`, each at a seeded phase: partition, pause, kill, crash loop, new address, old disk, empty disk, absence |
| 2 | `f+1` members are killed, paused or partitioned for the whole ceremony |
| 3 | A split leaves neither side a quorum, from a late phase until after the deadline |
| 4 | All members are killed during the ceremony, and a third move. After the success, `2f` get old or empty disks, and one gets a second instance. Then `t`, `t-1` and no members run, and all nodes restart without connectivity |

The documents give no bound for "at the deadline", "at the epoch change" and "when it returns". The check allows 5 s, 5 s
and 60 s, chosen before the first run. The 60 s start when the mesh is complete. Ceremonies that must succeed get 75 s.

## Results

All runs had committee 150, on a shared 32-core machine: seed 1 at 6934ab8 and seed 2 at c68ca2b, at load 100 to 800, and
seed 4 at 49ec83a, at load 10 at its start and 53 at its end. Seed 4 ran once, from a fresh clone, by a model that wrote
neither the product nor the check, and had no violation. So did seed 5, at 7816a58 and load 21 to 39. Its split of epoch 3
ended in failure, which G4 allows, so 150 assertions count under certificates instead of G6. Seed 6 ran once at e53a22d, the last
product change, with the unchanged check, and had no violation of any of the 37 promises. The numbers are assertions.

| Promise | Evidence | Seed 1 | Seed 2 | Seed 4 | Seed 5 |
|---|---|---|---|---|---|
| G1 one key per epoch | Every group key and qualified set in summaries, views and certificates | 65,593 | 72,006 | 79,421 | 58,648 |
| G2 success survives restarts | On one disk the state never regresses, the certificate keeps its bytes and signing works, also after a restart without connectivity | 81,015 | 88,373 | 98,943 | 98,992 |
| G2 share matches the key | `public_share` equals the share derived from the dealers' key files, also after a lost disk | 1,588 | 1,758 | 1,848 | 1,455 |
| G3 success with f faulty members | Epoch 1: the other 101 succeed within 75 s | 101 | 101 | 101 | 101 |
| G4 one outcome, no success without quorum | No epoch has both outcomes; epoch 2 has no success | 83,609 | 91,152 | 101,644 | 102,313 |
| G4 failure is declared at the deadline | No `failed` or `timed_out` before the deadline, no `running` 5 s after it; in epoch 2 the majority fails and the cut-off members time out | 27,926 | 29,565 | 36,827 | 56,256 |
| G5 restarted members resume | Epoch 4 succeeds after all members are killed | 150 | 150 | 150 | 150 |
| G5 no conflicting signatures | Six merged transcripts per epoch; every node's evidence and `dealing_hash` | 7,553 | 7,985 | 8,368 | 8,332 |
| G6 no disqualification without proof | No disqualified dealer, complaint, reveal or accusing report | 7,147 | 7,665 | 7,843 | 7,509 |
| G6 returning members get their shares | All members succeed after each heal | 450 | 450 | 450 | 300 |
| G7 records never regress | Each table against all earlier tables and acknowledged changes on that disk | 4,803 | 5,124 | 5,167 | 5,104 |
| G7 records spread within 60 s | After the cold start and five heals; the last compares exact addresses | 1,080 | 1,080 | 1,080 | 1,080 |
| G8 one connection per pair within 3 min | `/v1/peers` of every member after five heals | 750 | 750 | 750 | 750 |
| G8 connections to departed members close | `/v1/peers` of every node in epochs 1 and 4 | 360 | 360 | 360 | 360 |
| records hold published addresses | Every record lists addresses that its validator published | 4,803 | 5,124 | 5,167 | 5,104 |
| at most 32 gossip connections | Every `/v1/peers` reply | 3,934 | 4,329 | 5,431 | 5,102 |
| certificates verify | The four steps of the certificate page, on each distinct certificate | 327 | 344 | 251 | 310 |
| certificates reach all validators | Non-members become `certified`; all nodes become `failed` in epoch 2 | 270 | 270 | 270 | 420 |
| transcript messages verify | Hash and signature from the documented bytes | 3,321 | 3,437 | 3,312 | 3,403 |
| keys follow the documented derivation | IDs, encryption keys and all commitments, recomputed from the key files | 337 | 337 | 337 | 285 |
| partial signatures verify and combine | Each equals the derived share's signature; `t` combine and `t-1` do not | 1,515 | 1,627 | 1,750 | 1,450 |
| beacon rounds and info verify | Pairing, randomness and chain hash | 1,750 | 1,739 | 1,809 | 1,431 |
| beacon rounds keep the schedule | Never served early or past the epoch's end; 404 for round 0 and a failed epoch | 1,394 | 1,383 | 1,453 | 1,255 |
| t members produce beacon rounds | With all members, during epoch 2's faults and with exactly `t`; a missed round appears later | 604 | 604 | 604 | 607 |
| t-1 members produce no round | 503 on all 51 | 51 | 51 | 51 | 51 |
| standby and failover | The old instance stands by, replies 503 and 409, and takes over; the new one derives the share | 6 | 6 | 6 | 6 |
| API status codes and reply formats | Invalid requests get their status and name the field; every error is JSON; no 500 | 104,206 | 113,596 | 130,787 | 128,529 |
| API token and Host check | 401 without the token; 403 for another host name | 20 | 20 | 20 | 20 |
| PUT is idempotent, conflicts are 409 | Repeats, other hex case, time zone and order; `ceremony_id` matches the formula | 4,560 | 4,560 | 4,560 | 4,560 |
| acknowledged PUTs are durable | Announcements and the registry height are there after SIGKILL, before the chain repeats them | 39,319 | 43,155 | 50,375 | 49,640 |
| event streams have no gaps | 131 streams in epoch 1 hold each new record and state that polling found | not yet written | 11,221 | 10,313 | 11,249 |
| pruning | 410 for the transcript and a round; announcement, certificate, evidence and signing stay | 488, **5 violated** | 516, **8 violated** | 474 | 460 |
| no secrets in replies or logs | Tokens, seeds, decryption keys, shares and group secrets, at the default log level | 72,429 | 77,030 | 87,004 | 85,506 |
| file modes | 0600 for key, database and token; 0700 for the directory | 724 | 724 | 724 | 724 |
| unusable data directories are refused | Locked, another identity's, truncated and empty | 5 | 5 | 5 | 5 |
| commands start and exit as documented | SIGTERM gives 0; `verify` gives 0, 3 and 1; `keygen` refuses an existing file | 1,163 | 1,163 | 1,163 | 1,163 |
| no crash, one JSON line per log event | No process exits by itself; each log line parses | 7,862 | 7,886 | 7,962 | 7,871 |

**Violation with seeds 1 and 2, since fixed.** The beacon page promises 410 for an epoch more than `--retain-epochs` before the active
one. Some former members replied 200 with the correct round, while they reported `pruned` and refused the transcript:
5 of 66 at 34 s after the epoch change, and 8 of 70 at 1 s. None was in the active committee. Seed 3 at committee 16 had
the same violation and no other. ed39fed fixed it, and seed 4 passed all 474 pruning assertions.

**Unexplained.** With seed 1, at load 700, two of 98 restarted nodes took 49 s to open their API ports, and did so within
0.1 s of each other. CPU starvation is a guess. It did not recur with seed 2.

## Not checked

| Promise | Reason |
|---|---|
| G1, G3 and G6 with malicious members; complaints, recovery and evidence of real offences; rate, frame and handshake limits | They need a peer that speaks the wire protocol |
| G1 with clock errors or added delay; clock skew reports | All nodes share one clock and loopback |
| G2, G5 and G7 across power loss; stopping on a full disk | SIGKILL on tmpfs loses no unsynced write |
| G3 with the 2.5 s burn; pacing; all performance figures | Too slow here. Every 15th node burns 1 ms and the others nothing |
| G4 when neither certificate forms | The split of epoch 3 ended in success with seeds 1, 2 and 4, and in failure with seed 5 |
| G5 for conflicting messages that no sampled transcript and no evidence holds | A client cannot see them |
| G8 in the kernel's socket table; one-way partitions; members that accept no connections | The check trusts `/v1/peers`, and partitions are symmetric |
| `schedule`, other thresholds, joining and leaving the registry, DNS, IPv6, refusal of private addresses, network file syntax | The scenario has one configuration |
| `doctor` verdicts, metric values, the status page's content, connection and subscriber limits, `standby` and `registry` events | Not written |
| The Go library, `drand-client`, `devnet`, `testnet`, deployment files, macOS | Outside a black-box run of `tuvara run` |

## Mistakes in the check

The first attempt, seed 1 at c913189, was abandoned in epoch 2. It ran as a background job, and the three nodes that were
paused when its shell exited died; the one exit status still readable was SIGHUP. Nodes paused later survived. Every
liveness goal that involved the three then failed. Run the program in the foreground. That record exposed three errors:

- The crash check accepted death by any signal. It now requires SIGKILL.
- G2 expected a signature from the deliberately invalid signing requests. Those now only have their own expected status.
- Two goals shared one deadline but were polled in sequence, so a miss of the first also failed the second.

A separate review found the first correction stricter and the third equally strict: both goals keep their deadline. The
second exempted every probe, also the read of the certificate after pruning, whose bytes were then not compared. Only probes
that expect a refusal are exempt now. Seeds 1 and 2 predate that; seed 4 includes it.

## Test reviews before seed 5

- d23dd62 makes `TestFullSeedTakesTheRecordOfEveryJoiner` stricter: it keeps the sequential case and adds simultaneous sends.
  It passed 3 of 3 runs, and failed 3 of 3 with the fix reverted.
- 5004ac2 keeps the exact event sequence of `TestHandlerErrorClosesConnection`, and also requires an immediate disconnect and a
  redial from each end. It no longer covers both ends redialing at once, where `Handler` documents a second `PeerConnected`.
  It passed 200 of 200 runs, and failed with the session's `conn.Close` removed.
