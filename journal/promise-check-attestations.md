# Promise check: handovers, messages, followers and backups

This check is model-made, by a model that had written none of the code, and no person has reviewed it. It continues [the earlier checks](promise-check.md),
for what is new since b7c8c32d. The promises come from the brief, the README and `docs/`.

A Python driver outside this repository acted as the chain, ran six readers and four event streams, and recorded every request and reply. A second program judged
the record, with the documented bytes and `kilic/bls12-381`, which the node does not use. Each data directory had its own ext4 file system, and a power loss shut
that down without a flush. One of the second follower's two upstreams was a proxy that changed signatures, numbers, times, keys and statuses at random.

## Promises

| Source | Promise | Checked as |
|---|---|---|
| Brief, G1, G2, G5 | One key; the share survives a restart; no conflicting message. Also with the second agreement's new rule, the new start order and direct I/O | Every view agrees; no evidence; after a power loss a node without peers still has each message that it had sent |
| Brief, G3, G4, G6 | A key with `f` of the weight faulty; none without a quorum; a returning member gets its share | Deadlines of 12 s, and 45 s after the return |
| G9 to G11 | Every validator gets every round; it verifies, stays and is never early | Signature, due time, and the release on weight `t` |
| G13 | A handover names only an adopted epoch that has started, and is signed by the one that it replaced | Content, signature and time, on validators, followers and in events |
| | It is signed with `f` of the old committee down, after restarts, and behind failed and cancelled epochs | On every fault-free validator within 45 s |
| | A failed epoch, and one that is cancelled before its start, get none | No reply has one |
| | A message is signed only after its release, and only for its ceremony and index | Signature; the release on weight `t`, because no member is malicious |
| | A release is durable; a served handover or message stays | After a power loss of all, without peers: 409 for another message, and 200 for each item that was served |
| | A validator that was away, or has an old or empty disk, obtains them | All handovers, and a sample of the retained messages, within 45 s |
| Follower | It serves only what verifies, survives dead and lying upstreams, and resumes from its disk | The same checks as for a validator |
| Clients | They follow from the first key | `tuvara calldata` and the TypeScript client, after each handover |
| Runbook | A backup of a running node is consistent, and safe to restore | It serves, without peers, what the node had served; restores during ceremonies |
| Changelog | A network with 32be1b4 hands over in versions 1 and 2 | The same checks; then an upgrade and version 3 |

The brief's promises on addresses and the mesh (G7, G8) are checked only by `test/promises`.

## Random runs

Each epoch drew its committee, weights from 1 to 13, dealers, pacing and fate. Members of up to weight `f` of both committees failed at the start of the ceremony, and stayed down
for the handover, or failed again within 150 ms of it. In other epochs all nodes lost power at the handover, or a restored backup ran beside its original across a partition.

| Commit | Seeds | Validators | Burns | Epochs | Calls | Violations |
|---|---|---|---|---|---|---|
| b651b888 | 1 to 3; 3 is mixed with 32be1b4 | 8, 9, 9 | 0, 20 and 1 ms | 38 | 74,373 | None |
| 61e4c985 | 4 | 7 | 150 ms | 20 | 47,289 | None |
| c8596fb3 | 5 to 7; 6 is mixed | 24, 9, 6 | 0, 50 ms and 0 | 45 | 117,378 | None |
| 9a6cc727 | 8 to 10; 10 is mixed | 8, 9, 9 | 0, 100 and 1 ms | 38 | 91,261 | None |

Of the 141 epochs, 19 failed, and 22 were cancelled with a key. The faults, counted per process, were 692 kills, 539 power losses, 87 partitions, 59 pauses, 66 empty disks, 39 restored backups,
14 old copies, 19 duplicates and 39 stopped chain nodes. The checker verified 80 distinct handovers, 2,338 messages and 4,349 rounds, in 34,467 replies of followers and those of the validators.
17,900 served items and 5,650 releases survived a power loss. The Go client followed 160 times, and the TypeScript client, from seed 5 on, 46 times.

For the transcripts' direct I/O, the driver of the earlier check ran 32 more ceremonies, at 61e4c985 and c8596fb3: 166 power losses at chosen votes, and 50 damaged transcripts.
All 842 checks of a node's own messages held, no member signed twice, and every one got its share.

## Directed runs

Each ran once, on nine validators, at b651b888, 61e4c985 or 885f49b7.

| Case | Result |
|---|---|
| The whole old committee is down for four epochs | It signs its handover on its return, and a follower that had stopped at its key continues |
| The same with `--retain-epochs 1` | **It never signs.** The successor's rounds are pruned, so it cannot learn that the successor started. The manual promised 32 epochs, and now names this limit |
| Three of four old members return on empty disks | Handover and message after 8 s, from recovered shares |
| The old committee has left the registry, and all nodes restart | Handover and message on every validator |
| The old committee still runs 32be1b4 when an epoch of version 3 starts | It signs after its upgrade. Until then a follower reports such an upstream as unreachable; the changelog now says so |
| A schedule; seven of nine are down for two epochs, and one returns empty | Handovers 1, 2, 3, 6 and on, equal on all nodes. Only the Go client verified these |
| The active epoch is cancelled | Two successors, and the client follows. A follower's latest round is the cancelled epoch's for 10 s, and then 503 until the next handover |
| A chain-paced epoch starts before its included, clock-paced predecessor | The predecessor, which never has a round, gets a handover at its `epoch_start` and signs one. That is the documented rule, and all three are valid |
| Five backups during ceremonies | All 66 served items are in them |
| Indexes up to 2^64-1, an empty and a 1 MB message, invalid input; 1,100 releases on one member | The documented statuses; 1,024 are accepted. An empty disk and a follower have the samples of all 1,100 after 9 s |

## What the author had left open

| Item | Without a malicious member | The manual |
|---|---|---|
| A clock-paced epoch that is cancelled before its start gets a handover | Yes. Members of weight `t` were down at the cancellation, and started before their chain nodes. With weight `t-1` there was none. Followers then reply 503 for the latest round until the next handover | It named one honest member, and not the effect. Corrected |
| A new validator obtains handovers only after its oldest certificate | Yes, and also after a lost disk, since the runbook replays only the active and announced epochs. A client with an older key fails on that node. It had all of them 15 s after the chain node had sent the earlier epochs | Stated; the remedy is added |
| Partial signatures are not relayed | Yes. With all links between the members cut, rounds continued, and the handover and a message were 503. Both arrived 7 s after the heal | Stated |
| 503 instead of 404 for an epoch that starts before an active one | No: it is 404 on all nine nodes. Such an announcement also breaks the rule for `epoch_start` | |
| Rounds take three times as long during a burst of messages | Yes, less: 31 to 35 ms instead of 22 to 23, in three alternating runs with 8 members on 3 cores. The times include the driver's own | It named the quarter of a core; the factor is added |

## In CI

The scenario `attestations` of `test/promises` has eight new promises. It is also the first there with weights and threshold dealers, so the checks that counted members now
count weight, which is the same in the other scenarios. It takes about 130 s, beside the longer ones. `TestOneCorruptedAttestationViolatesItsPromise` shows that its checks can fail.

| Seed | Violations |
|---|---|
| 3249016105 | The checker's mistakes: it lacked version 3's coefficient tag and a dealing's signed bytes, and took a cancellation in the backup for one that nobody had sent. The backup now precedes it |
| 34389637, 1762417307 | The checker's mistake in the first: the restored backup refused to sign in standby, as the runbook says. That node may now, and must leave standby within 30 s |
| 2824943473, 2377869909 | None |
| 3518870891, all six scenarios on 3 cores, at c8596fb3 | None, in 4,093,354 assertions of 71 promises. It took 223 s, and `attestations` ended 81 s before the last |
| 1298033341, 2249435206, 2149406936, and 4131058197 at committee 40 | None |
| 1272744299, at 9a6cc727 | None |

## Not checked

Malicious members or wrong clocks together with attestations, more than 48 validators, the full burn, network delay, the Solidity client, a browser, and the follower's capacity.
The Python checker was not given planted errors, but it reported each of the three directed cases whose handovers differ from the usual succession.
