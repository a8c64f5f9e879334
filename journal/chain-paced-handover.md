# Chain-paced handover

## Problem

Rounds followed the wall clock, and the reference chain assigned them to blocks by block time, which a proposer influences. A
committee also waited for its ceremony's deadline although it had its key. Now the chain releases rounds, and a verified round
starts an epoch. `ComputePlan` gained one input, `HasVerifiedRound`, and no second path.

## Decisions

Only the chosen options were built, so the reasons are arguments unless they have a number.

| Question | Options | Choice |
|---|---|---|
| When does a start take effect? | When the round is verified; when its marker is on disk | On disk. The active epoch then never reverts after a crash, and the predecessor's rounds are synced before it retires. It costs two commits, which delay no round, because both committees already have a mesh. `/v1/beacon/latest` waits up to a second for them, so a client that saw round 1 does not then get the old epoch. |
| Where does a clock-paced epoch end before a chain-paced one? | At the time at which the node saw the start; at its highest verified round | The second. With the first, each node has another end, and one that returns after a month requests a month of rounds that never existed. |
| Does the own chain node's release start an epoch? | Yes, which would bound a replay; no | No: one mistaken call would prune. The model's `START_BY_RELEASE` is this option. |
| How does a release avoid the reconciler's durable writes? | First in each pass; its own loop | Both. A pass can wait a minute for a stalled disk, and only a pass knows to announce first. The newest release is sent twice per block, about 0.6 ms each. |
| How is the period pinned in a database of the second release? | Accept any value once; compare with the last stored epoch | The last epoch, or else the upgrade is itself a chance to change it. A first draft used the last uncancelled epoch, which would have locked a node out after a cancellation. |
| Which late shares are deferred? | All; version 2; chain-paced only | Version 2. In version 1 a returning member reaches `succeeded` in retired epochs, and programs may wait for that. |
| How does a replaying node know that an epoch has ended? | Its own plan; also its peers' health reports | Both. Each epoch is active on it while its blocks replay, which can take longer than the burns. One peer that still reports the epoch overrides the others; see the review below. |
| Is the need for a share permanent? | Yes; only while the round is missing | The second. A node that replays before it has peers misses every round for a few seconds. |
| What does a zero `Config.Burn` mean? | The default, with a sentinel for none; an error unless the value comes from `DefaultConfig` | The error. The first would give every existing test with `Burn = 0` a burn of 2.5 s without notice. |

## Measurements

- `spec/handover.pml` has 4.9 million states with chain-paced epochs, in which node 1 follows the chain without delay.
- One member of four replayed 1,500 chain-paced epochs with burn 0, on tmpfs, in 52 s. The first 250 took 3.9 s and the last
  13.2 s. It obtained 5 shares of the 28 that its peers could supply: without a burn, a ceremony can finish before the planner
  defers it. The cost grows because an epoch whose rounds are pruned everywhere never starts, and stays in memory until a
  later one does. That is a year of epochs; larger committees and longer histories were not measured.
- With the stepped clock and fixtures, three tests of the root package take 2 s instead of waiting out 10 to 15 s, and the test of
  `tuvara verify` takes 0.2 s instead of 27.

## Wrong guesses

- `testnet observe` validated its new flags and did not pass them on, so it announced version 1. Every check passed. Only the
  count of chain-paced rounds showed it; the test now reads the announced version.
- The replay test expected no verified dealing. Before the deadline, a member deals and checks its own dealing between the
  announcement and the certificate.
- Tests with a burn took three times as long beside a compiler, because the burn has idle priority. Those that need none use 0.

## Review

A model that wrote none of this code read the plan, the epoch manager, the beacon, the reconciler and the version 2 formats.

- **Fixed:** a majority of gossip peers could defer the share of an active or coming epoch without end (G3, G6). If a third of the
  validators lie, they are the majority of eight outbound peers at one node in eleven. That member would have begun its burns only
  after the beacon had stalled. Now one honest peer suffices, as for G7. In return, a malicious peer can make a replaying node burn for
  the eight epochs of its report, as the second release did for all; [K28](bugs/K28-one-peer-causes-burns.md) has since fixed that.
- **No fault found:** a partial signature above the release mark by a request, a relay or a standby change; a start or pruning by a
  release or a clock; a certificate with the other version's lists; records that the second release would misread before the format rises.
- **Left alone:** the history checker excuses `certified` on a member once a later epoch may have started, also if a round needs that
  share. G9's check and `TestReplayBurnsForEndedEpochOnlyWhenItsRoundNeedsTheShare` cover that case. It also checks that a
  chain-paced committee's connections close (G8) only in a history that reads as many rounds as were released.
