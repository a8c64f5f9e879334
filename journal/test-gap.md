# Why 130,000 seeds missed the faults

## Problem

The release passed 130,000 seeds of the ceremony simulator. Afterwards, malicious members within `f` prevented the key, a
12 s clock error failed an epoch, and a failover by the runbook left evidence. Ten deliberate bugs also passed the tests of
their packages. More seeds would have found none of these: each lay outside what the simulator could generate or check.

| Kind | Why the simulator missed it | Now |
|---|---|---|
| Order of store, sync, send and publish | It had its own, correct copy of that order. Its seeded bug "send before sync" was seeded into the copy. | It runs `ceremonyrunner` and `commitqueue`. |
| Bounded lists | A flood was 24 batches of 16 random messages, which got its author blocked at once. The limit was 8,192 hashes at every committee size, and reaching it takes messages that block nobody. | `dependent_messages`, `distinct_violations` and long false inventories. Page sizes follow the committee size. |
| Budgets | It ignored `Output.Cost`, and floods ended after 6 s, long before the check. | It reads frames through `budget.Table`. Ten floods never end. |
| Wrong clocks | A clock past the deadline was classed as Byzantine, so it hit at most `f` members and excused their signatures. No clock was wrong for a moment. The check of an abort repeated the product's rule: the own clock. | Any number of clocks step and return. Each abort is checked against the whole rule, and against the true age of the disk. |
| Failover | A member with two instances or an empty disk was Byzantine, and evidence against it was expected. | Such a member can follow the runbook, and must then leave no evidence. |
| Pause across the deadline | Both certificates were permitted whenever a Byzantine member had signed twice. Nothing asked whether the honest abort was avoidable. | A directed test forbids it. |
| Order of burns | There was one epoch, and each job had its own timer instead of a worker. | Epochs share the production worker pool, and each job's start is checked. |

The common cause: the simulator's fault model and checks were written from the design, so they shared its assumptions.
Classing a fault as Byzantine silenced exactly the cases that operators meet.

## Running the runtime on one goroutine

| Option | Result |
|---|---|
| The real goroutines under `testing/synctest` | Not built: the order of runnable goroutines is not a function of the seed, so a failure would not replay. |
| Blocking `write` and `Pacer.Run` inside coroutines (`iter.Pull`) | The runtime was first written for this (commit 5a44c52). Every simulation would have had to stop its suspended coroutines, also after a simulated crash. |
| Completion callbacks: `Queue.StartFlush` and `Verifier.StartJob` | Chosen. Only the two blocking wrappers stay outside the simulator, and unit tests cover them. |

The release kept one job queued in the pacer so that a worker had no gap. That chose each dealing one burn early, and a
priority queue in the pacer alone would still hand a freed worker to an old epoch. The worker pool instead takes its next
job after the previous result has been handled.

Results waited 200 ms for a commit to share, which during the burn meant one commit per result. They now wait for a
fiftieth of the verification, 7.5 s at the default burn on one core, so a crash repeats at most 2% of it.

## Malicious members against real processes

Moving the strategies behind an interface would have touched all of them, and copying them would let the two sets
diverge. `ceremonysim.Coalition` is instead a simulation of only the malicious members, whose scheduler follows the real
time and whose frames to honest members go to real connections.

## What the new tests showed

On the release's protocol, with the new runtime:

| Test | Result |
|---|---|
| `TestClocksAheadBeforeCeremonyCostNothing` | 6 of 6 runs abort before the ceremony. |
| Random scenarios, seeds 0 to 59 | 16 break the abort rule. |
| `TestDependentMessagesDoNotPreventLateShare`, 150 members | The returning member has synced with 0 of 50 after 11 minutes. |

In the new code:

- With an announcement after `ceremony_start`, a member dealt before the runtime had reported its connections, and pushed
  the dealing to nobody. It now pushes it on a first connection.
- Under a mixed flood from 49 peers, a one-core member needed 64 s for its key instead of 22 s, with 20 s of burn and 12 s
  of other CPU time. The core was idle for the rest: the burn took the node's own work for a co-tenant's, and paused.
  [Ceremony performance](../docs/performance/ceremony.md#floods) has the figures after the fix.

Of the first 42 seeded bugs, the tests of their own package detected 25. These had no detecting test in their package or
simulator, and got one: results that are not stored; a useless burn that continues; no lock after catch-up, in either
stage; no forwarded lock; replies to a backlogged peer; standby that does not reach the ceremonies or the share; and an
isolated instance that leaves standby.

## Wrong guesses

- The first `dependent_messages` passed on the release's protocol. Four malformed dealings beside the real one blocked
  their author, whose messages were then not advertised. Three reproduce the fault.
- The first test of the lock after catch-up never caught up: its drop rule also broke the fetches. The test of an empty
  disk with a wrong clock had the same flaw, and would have passed on any code. After that repair the lock test still
  missed its bug in the first stage, where the member refused the second value as wasteful.
- Double signers that abort at `ceremony_start` fetch their own abort and stop voting, so the honest aborts in that test
  were right. They now abort after confirming.
- The abort check counted a clock step that returned between two readings, which no process can notice.
- Flooding members first took part in the ceremony. Whether their dealings were agreed then depended on the test's load,
  so the flooded run burned for 101 dealings and the unflooded one for 150.
- Three flood networks at once, on five cores besides the victims', were meant to save time. The first agreement then took
  up to 40 s, and two patterns exceeded the limit: `alternating_oneof` 62.0 s against 26.2 s unflooded, and
  `signed_records` 56.3 s against 25.4 s. With seven cores for one network, at a later commit, they took 23.0 and 30.4 s
  against 22.0 s.

## Every strategy at 150

At eadc522 each strategy ran against 101 honest processes, on 8-core machines. All ceremonies gave one key, but the test of `late_proposer` failed: the
coalition, which computes on one goroutine, was not ready before its only round ended, so the strategy never acted. The test now selects an epoch in which
malicious members are the first two proposers of both agreements.

## Earlier flood runs

These preceded the published table, on a busy 32-core machine with a burn of 200 ms. The rows without "shared cores" had eight
cores of their own, at commit 9eec6cd. In the others, three networks ran on five cores besides their victims', and the
unflooded runs took 25 to 39 s.

| Pattern | Time to key, s | Ratio to unflooded | CPU time without the burn, s | Peak RSS, MiB |
|---|---|---|---|---|
| `unflooded` | 22.0 | 1.00 | 1.0 | 33 |
| `alternating_oneof` | 23.0 | 1.05 | 3.3 | 77 |
| `signed_records` | 30.4 | 1.38 | 11.9 | 38 |
| `inventory_flood` | 23.6 | 1.07 | 3.2 | 90 |
| `round_change_flood` | 27.5 | 1.25 | 10.7 | 38 |
| `relayed_round_change_flood` | 34.4 | 1.56 | 1.6 | 35 |
| `reconnect_flood` | 24.6 | 1.12 | 4.5 | 35 |
| `unflooded` | 23.1 | 1.00 | 1.0 | 35 |
| `pings` | 23.9 | 1.03 | 4.4 | 37 |
| `duplicate_record_requests` | 24.0 | 1.04 | 4.6 | 37 |
| `unread_records` | 25.9 | 1.12 | 5.9 | 43 |
| `heartbeats` | 22.6 | 0.98 | 1.7 | 36 |
| `inventory_request_flood` | 24.7 | 1.07 | 5.1 | 40 |
| `repeated_frame_flood` | 24.1 | 1.04 | 4.6 | 38 |
| `mixed`, shared cores | 42.2 | 1.61 | 5.3 | 70 |
| `unread_fetch_replies`, shared cores | 43.7 | 1.67 | 3.5 | 36 |
| `chunked_packed_field`, shared cores | 35.8 | 1.37 | 4.7 | 44 |
| `false_stamps`, shared cores | 45.4 | 1.79 | 5.5 | 40 |
| `probes_of_silent_address`, shared cores | 28.1 | 1.11 | 2.9 | 42 |
| `gossip_reconnects`, shared cores | 36.9 | 1.45 | 3.8 | 37 |
| `fetch_request_flood`, shared cores | 47.0 | 1.19 | 7.0 | 48 |
| `liveness_check_flood`, shared cores | 44.6 | 1.13 | 3.0 | 36 |
| `duplicate_dealing_flood`, shared cores | 33.6 | 0.85 | 5.0 | 103 |
| `invalid_signature_flood`, shared cores | 46.9 | 1.19 | 1.5 | 37 |

## Review at 2a7483d

A model that wrote none of the code [read it once](handover.md#review-at-2a7483d). It judged a test that had changed:

| Test or rule | As strict? |
|---|---|
| `findAnnouncement`, 4f1fc0b | Yes: malicious members lead four rounds instead of one, and no assertion changed. |
