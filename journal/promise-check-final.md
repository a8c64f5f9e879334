# Promise check: the final code

This check is model-made, by a model that had written none of the code, and no person has reviewed it. It repeats [the earlier](promise-check.md)
[checks](promise-check-attestations.md) on 5830f1aa, which has the last product change, and adds the faults that they had not combined.

**It found no lost data, no second key and no invalid signature. One sentence of G4 was false for weighted committees, and is corrected.**

The drivers and checkers are Python programs outside this repository: those of the earlier checks, extended. They record every request and reply, and verify
signatures with `kilic/bls12-381`, which the node does not use. Each data directory had its own ext4 file system, and a power loss shut that down without a flush.
Safety is judged from the record afterwards; time limits and exit codes are judged by the driver.

## Promises

| Source | Promise | Checked as |
|---|---|---|
| Brief, G1, G2 | One key; a matching, durable share | All views agree. Partial signatures verify under the commitments. A success stays after a power loss, without peers |
| Brief, G3, G6 | A key with `f` faulty; no disqualification; a returning member gets its share | A deadline of 12 or 20 s, and 45 s after the return; 120 s on thin links |
| Brief, G4 | No key without a quorum; one outcome below `m-f` double signers | Every state that any node showed |
| Brief, G5 | No conflicting message after a restart | All transcripts; a node keeps its own messages |
| G6 | Members with parts finish their downloads | Within 90 s; then only they run, and an empty disk gets its share from them |
| Brief, G7 | A record never gets older, and spreads within 60 s | Each disk's versions, under four Zipf-distributed changes per second |
| Brief, G8 | One connection per pair within 3 minutes, and none to departed members | Each node's peers after each heal |
| G9 to G11 | Every validator gets every round; it verifies, stays and is never early | Signature, due time, and the release on weight `t` |
| G13, handover proofs | Only adopted, started epochs and released messages are signed, and every validator obtains them | Content, signer, signature and time |
| Follower, clients | They serve only what verifies, and follow from the first key | The same checks, with an upstream that corrupts replies; the Go and TypeScript clients |
| API | Acknowledged writes are durable; the schema and statuses | The registry's height and message releases after a power loss; `openapi.yaml` |
| Runbook, command line | A backup of a running node restores; a spare leaves standby; exit code 0 after SIGTERM and 1 after a failed write | As faults of the random runs |
| Monitoring | A silent member becomes `unreachable`, and a healthy one never | Every member's view, twice a second |
| Changelog | A network with 32be1b4 hands over, and upgrades | The same checks |

## The reworded manual

The guarantees were compared with 2c0d2847 and with the design, and so were the pages on the API, the beacon, handovers and their proofs, the follower, chain integration,
monitoring and the runbook. Thirteen sentences were corrected.

| Page | What had changed |
|---|---|
| Assumptions | Two processes seemed to vote only with a wrong clock or a new announcement, but a plain copy of the directory does too. A restored node adopts votes from the members that it syncs with, not from all that it reaches |
| G2, G6, G7 | G2 had lost the case of a lost disk, and G6 the limit on `t` and a version. A lag can be late, but need not be. G7's honest peer seemed to apply only to restored nodes |
| Beacon | "Its weight costs no time" omitted rounds in quick succession |
| Handover | "Whatever it lacks" included announcements, which peers never supply. Shares were missing from what a cancellation keeps |
| Handover proofs | The signing epoch was not said to be an earlier one |
| Runbook, chain integration | `failed` had lost its exception, and a claim about the listed attackers had become one about all |
| Monitoring | Members now ask only after 25 s without a frame; here the product had changed |

## Runs on 5830f1aa

| Scenario | Seeds | Epochs | Faults | Violations |
|---|---|---|---|---|
| Combined: 7 to 12 validators, weights 1 to 13, both kinds of dealers and pacings, two followers, changing addresses and registry | 501 to 503, 542 | 49 | Up to weight `f` at once, at the ceremony's start and at the handover: pause, partition, kill, SIGTERM, power loss, failed disk, empty disk, backup, old copy, new address, stopped chain node, a clock wrong by 15 s to 400 days, a spare or a copy across a partition. Also power losses of all | None |
| Mixed with 32be1b4, then upgraded | 504 | 10 | The earlier check's | None |
| The pause of the remainders: 40 members, about 1,000 shares, six at 2 Mbit/s | 521, 543 | 6 | While they held 784 parts: their power loss or pause, a power loss of all, and a late member that reaches only them | None |
| The same with 49 members and threshold dealers | 541 | 3 | No member fetched parts. With seed 474, on the same product code, two held 38 through a power loss | None |
| Health polls beside rounds, with the full burn: 7 members | 520 | 2 | Pauses before the ceremony; a pause and a partition during the burn | None. `unreachable` after 33 and 34 s, a quorum condition after 48 s |
| Power loss at chosen votes, damaged transcripts, late members, and upgrades inside a ceremony | 522 to 525 | 26 | 160 power losses, 43 damaged files, 19 upgrades | None. Two replies were the known 500 for a damaged dealing |
| Random faults beyond `f`, failovers, irregular epochs and a schedule | 511 to 515 | 46 | 116 | Two reports; see below |
| A partition until after the aborts, with 5 to 9 members | 516 to 519, 531, 532 | 60 | A copied or restored directory, or a spare or empty one for every member; power loss | Four ceremonies had both outcomes; see below |
| A resumed committee with three of four disks lost | 530 | 5 | The last holder is cut off for three more epochs | None |
| `test/promises` at committee 16, which has malicious members | 222276123 | | Its six scenarios | None in 4,208,577 assertions of 71 promises |

That is 207 epochs without the last row, and over 418,000 calls. Counted per process, the first five rows and the resumed committee had 621 kills, 291 power losses, 45 partitions, 27 pauses,
33 empty disks, 21 backups or old copies, 25 wrong clocks, 20 duplicates and 15 failed disks. The checker verified 45 distinct handovers, 1,600 messages, 3,008 rounds and 1,738
partial signatures in them, and 9,978 served items survived a power loss.

The same scenarios ran first with other seeds, on e1753741 to c293a379. The unmapping of the database has no scenario of its own: every commit does it, beside
the readers and the 43 backups.

## Findings

**One heavy validator can cause `succeeded` beside `failed`.** G4 gave the bound of `m-f` double signers, which counts weight, and concluded that one duplicated validator
never reaches it. That follows only for equal weights: `m-f` is about a sixth of the total, and a member may weigh a third. The sentence was older than the rewording, and
the design already allowed for large validators. With seed 456, a plain copy of a directory of weight 60 of 190 ran on the other side of a partition, and `m-f` was 33.

In the final runs, the copy reached `m-f` in 13 of 30 ceremonies, and 4 of those had both outcomes. None of the other 17 had, nor any of the 30 with a spare, an empty disk or
a restored directory. Each had one key; after the heal every node showed the success, and the evidence named the validator. The code keeps the bound, so G4 and the changelog
were corrected. The driver now permits both outcomes only above the bound, and then requires the evidence and that the success spreads.

**Large dealings are slow on a thin link with a short queue.** With threshold dealers and 2,033 shares, a dealing has 130 kB. Late members behind 2 Mbit/s and a 100 kB tail-drop
queue needed 24 and 65 s for about 11 dealings, which the link carries in 6 s. One had up to 12 requests open with a window of 260 kB. That breaks no guarantee, and was not traced.
The queue was on the members' own host, as in the known issue network-13.

### Reports that were no violation

| Report | Cause |
|---|---|
| `handover_missing` stayed, with seed 512 | The warning was true. Cancellations resumed an old committee, five of whose six members had lost their disks. The sixth was cut off until 5 s before `--retain-epochs 3` pruned the transcript. With the default retention, seed 530, the handover came about a second after the heal |
| A node lost its own message, with seed 513 | Its view change was replaced by one for a later view. The checker now allows exactly that |
| A handover had the wrong signer, with seed 530 | The checker ignored that the active epoch had been cancelled |
| Two address records had one version | Two copies of one directory signed them; the hash breaks that tie |
| Paused nodes died | The driver's shell had ended, and they got SIGHUP. Reproduced, and gone in a separate session |
| Several of the setup | An unbuilt TypeScript client, the wrong verifier program, clashing indexes and ports, and a size limit that took parts for whole dealings. The runs were repeated, seed 503 unchanged |

## The checks can fail

- The extended checker reported 18 of 18 falsified entries of a real record, each under the expected promise.
- A build without `fdatasync` lost served items and an own prevote at the first power loss.
- A build whose remainders wait five hours failed the check of the parts. A first seeded bug there had no effect, because the nodes still fetched all remainders.

Nothing was added to CI: the new scenarios need root, loop devices and minutes, and their faults are not deterministic.

## Not checked

- G12, and malicious members together with weights, parts or attestations. Only the simulators have those.
- Network delay, reordering and duplicated packets: the kernel lacks `netem`.
- More than 49 members; the full burn with more than 7; a gossip table of 2,000 records under faults.
- A retirement or a failover during the pause of the remainders; torn sectors; `auto` addresses in a failover.
- `chainstate`, the Cosmos SDK module, the Solidity client and the follower's capacity.
