# Handover

## Cause

Commit 847ca2c called the last epoch, by number, whose `epoch_start` had passed "active". The manager, the beacon and gossip each
derived their own ranges from that. So a failed ceremony ended the beacon, a stale announcement ended an epoch retroactively, and a
stray number ended every later one. The tests missed it because each multi-epoch test announced ascending numbers with ascending
times, and none read the beacon after a failed epoch.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What counts for retention? | All started epochs, with exemptions for the active epoch and its predecessor; or only eligible ones for an epoch with a key | The second. The first is a special case of it, and changes what `--retain-epochs 1` means without any failure. At worst twice as many transcripts are kept. |
| Does a node without peers prune? | The median of one clock is that clock; or no | No. A wrong clock at boot is exactly the case without peers. |
| Which clock follows the schedule? | The confirmed time; the node's own | Its own. Two slow peers among three would otherwise delay a reversible step. Epochs that a wrong clock derived stay on disk, without a role until the schedule announces them. |
| Who may connect for a late share? | Every member of a retained epoch, for all protocols; or for mesh connections only | Mesh only, and only to fellow members. Otherwise a removed validator would keep gossiping for a week. |
| How many retired transcripts may peers keep in memory? | All, as before; four with eviction on demand; four in rotation | Rotation. With eviction on demand, alternating requests force one load per frame. |

These were decided by argument; only the chosen options were built.

## Found while building

- An empty disk receives the active epoch's announcement, then those of the failed epochs, and the certificate last. In between, the
  active epoch looks like an old one without a key, and pruning it would lose the share. An epoch without any certificate is now
  pruned only behind an active one.
- Computing the plan and then listing the epochs to prune would prune one that is announced in between. Both now come from one pass.
- Two cancellations can make an epoch active whose rounds are marked as pruned. The marker is removed again.
- A cheated member could not recover its share of a retired epoch: members that had restarted must catch up with `f+1` others before
  they reveal, and had no connection to them. They now request connections too. Without that,
  `TestCheatedMemberRecoversShareOverRequestedConnections` stays in `recovering`.
- The model's `DISK_LOSS_AND_PERIOD_CHANGE` shows a limit that remains: the period is not part of the signed announcement, so a node
  that loses its disk after a change of `beacon_period` freezes the new one. Closing it needs a new protocol version.

## Wrong guesses in the tests

- The first test of a returning member gave it only the missed epoch's certificate. That epoch was then active on it, so it dialed its
  members as expected peers, and they held those connections unread. A chain node supplies the current certificate too.
- The first test of a clock that is behind at boot erased three disks before the deadline. The members ran the ceremony again
  and succeeded, so nobody reached the abort rule.

## Review at c913189

A model that wrote none of the code [read it briefly](agreement.md#review-at-c913189).
Open at that commit, from reading and not reproduced:

- A mesh peer can keep every retained epoch in memory by sending frames for it.

## Review at 2a7483d

A model that wrote none of this code read the production code of `internal/service/{epochs,registry,beaconservice,ceremonyrunner,commitqueue}`,
`internal/protocol/{handover,beacon,ceremony,transcriptsync,agreement}`, `internal/system/{store,pacer,selfexec,cgroup}` and the root
package's epoch and beacon wiring, at 2a7483d. It was one reading with directed tests, not a proof. Later changes to the agreement and
the readiness rules are not covered. The same model wrote the fixes, and [another](wasted-burns.md#review-at-cc3fbd4) reviewed them. The audit found no way to two keys,
to a conflicting signature or to a lost share. Its other findings are in the entries of their decisions, under this heading.
Each test here failed before its fix.

| Finding | Why the tests missed it | Test |
|---|---|---|
| A node whose clock alone was ahead answered 410 for the newest round of an epoch that it still held (G10). The promise check found this; the reading had passed over that path as harmless. | The test asked for a stored round by number only. | `TestRoundsStopAtTheNextEpochAndArePruned` |
| After `Close`, `GetBeaconInfo` returned the store's error for an epoch that is not in memory. | The call was not in the test. | `TestClosedNodeSignsAndStoresNothing` |

No simulator runs `epochs.Manager`. `TestConcurrentCallsLeaveTheActiveEpochWithItsShare` now calls it concurrently with
certificates, cancellations, reads, standby and clock steps. It found nothing in 150 seeds, nor in 20 with the race detector.

Left alone at that commit, from reading and not reproduced:

- With a `schedule`, a clock that is ahead stores a future epoch, and so freezes its `beacon_period`. If the period changes before that
  epoch, this node keeps the old one. Waiting for the median clock would delay every start.
- The first start after an upgrade refuses a longer `beacon_period`, but cannot detect a shorter one.

The period can no longer change, which removes the first. An audit by another model reproduced the second, which any empty disk shares: two
of four members with 1 s in place of an hour produced round 1,801 while round 1 was due (`TestWrongPeriodOnEmptyDiskRevealsNoFutureRound`).
Only the last option was built.

| Option | Fault |
|---|---|
| Sign nothing during `network_mismatch` | That takes a third of eight gossip peers, so malicious validators could stop many honest signers. |
| Sign at most one round above the highest verified one | `f` malicious members and the mistaken one advance that mark by themselves. |
| **A peer that reports a longer period counts as a clock at which only its rounds are due** | Members of 1fc052b report no period on the mesh, and the node still serves wrong due times. Peers gain nothing, because they can already report any clock. |

Tests that their authors had changed:

| Test or rule | As strict? |
|---|---|
| `TestPrunedTranscriptIsGone` | Yes. Its old setup contradicts the rule that pruning needs the peers' clocks. |
| The three corrected setups in this entry and [epoch-index.md](epoch-index.md) | Judged from their descriptions. Two had not reached the behaviour under test. The third shows a real limit: a late share needs the current epoch's certificate too. |
| The process test that also cancels the failed epoch | Judged from its description. It follows the rule that an uncancelled epoch keeps its mesh until a later one starts. |
| A spare inherits its member's protocol version | Narrower: a change of version during a ceremony is left to `test/upgrade`. |
