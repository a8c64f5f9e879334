# When to stop waiting for dealings and reports

These are the rules of the second release; [lottery.md](lottery.md) says what replaced some of them.

## Problem

A member waited the whole dealing window for an offline dealer, and the whole complaint window for a connected member that
was paused or slow. One core's burns hid the first, but 16 cores' did not, and nothing hid the second.

## Four rules

The three that lost are patches in `bench/ceremony`.

- **Whole window:** the earlier rule.
- **Decide early:** 1 s after the `q`-th item, or while items keep arriving. No liveness checks.
- **All that answer:** wait while the workers have a backlog, then for every member that answers a liveness check.
- **Chosen:** that rule for dealers and for reporters that have complained; "decide early" for other reporters.

`TestExcessScenariosSucceed` with 49 members and one seed. Each cell is the worst excess in seconds, which includes the slow
members' own delay. Parentheses hold the healthy dealers and the complaints (of one) left out, if any.

| Scenario | Whole window | Decide early | All that answer | Chosen |
|---|---|---|---|---|
| One offline, burn 0 | 30.9 | 0.8 | 0.8 | 0.8 |
| One offline, 16 workers | 23.4 | 0.6 | 0.6 | 0.6 |
| One paused before its report, 16 workers | 9.3 | 1.4 | 3.8 | 1.4 |
| `f` disks with 3 s per commit, burn 0 | 18.4 | 11.4 (16, 1) | 17.8 | 18.4 |
| `f` members that stall for up to 2 s at a time, burn 0 | 11.3 | 7.2 (2, 1) | 10.2 | 5.5 (0, 1) |
| `f` announcements up to 5 s late, burn 0 | 5.7 | 5.2 (13, 1) | 5.7 | 5.7 |
| One announcement 5 s late, burn 0 | 5.7 | 5.2 (1, 1) | 5.7 | 5.7 |
| No lead time, burn 0 | 1.8 | 1.8 | 1.8 | 1.8 |
| 150 members, one worker, `f` up to 8% slower; no complaint in time | | 3.2 (0, 1) | 9.6 (0, 1) | 3.2 (0, 1) |
| The same, but the slowest has complained | | 2.8 (0, 1) | 9.6 (0, 1) | 9.6 (0, 1) |

A complaint that is left out still gives evidence, and its author recovers its share.

## Wrong guesses

- "All that answer" looked best while all simulated members were equally fast. On separate machines about three members
  finished per second for ten seconds, so the complaint window was always used up. A field in the liveness reply with the
  remaining burn time cannot help with such a spread, and was removed.
- The first version gave a connected dealer 1 s to answer. At burn 0 it left out 12 dealers whose announcements came over
  5 s, because they were connected through an earlier epoch and dropped the check. Hence the 10 s for a member that has not
  spoken yet, and 3 s for the others.

## From the last burn to the key

On one-core machines in three regions, with a burn of 2.5 s / 16 and 49 of 150 members offline, the key came 4.6 s after the
floor. The wait for dealers lasted until the last burn had started, so the first agreement ran on idle cores. Simulations with
16 workers had missed that: their last burns take 2.5 s, which hides an agreement.

Worst excess in seconds at 150 simulated members. Each row adds one change.

| Change | 49 offline, first proposers among them; one worker at 2.5 s / 16 | `f` up to 8% slower, first report proposer 10%; 16 workers |
|---|---|---|
| Before | 2.2 | |
| Failed dealers are awaited only until half of the burns have started | 1.4 | 3.5 |
| A proposer waits for locks only if one can exist, and skips its turn if it suspects itself | 0.9 | 3.0 |
| Reports without a complaint are awaited for 250 ms, and arriving reports do not extend that | | 1.1 |

- The last change has a price. With one worker at 2.5 s / 16, the complaint of a member that is 8% slower against the last
  dealer is now left out (excess 0.9 s instead of 2.5). With 16 workers it still counted, in one run. Within 10 s of the
  dealings the earlier rule stays, because a member that lags by a second may then have verified nothing.
- "Half of the burns" needs no estimate of a burn's duration, which is unknown until the first one ends.
- The first condition for a possible lock was `f+1` prevotes alone. `TestNextProposerLearnsLockWithoutSync` failed, because its
  proposer receives no prevote. The proposer's own prevote now counts too.
- About 1.5 s of the 4.6 s passed during the burn, 15 ms per dealing. The simulation has no such cost, and nothing here changes it.

## Other changes to the time to key

- The dealing is computed before `ceremony_start`. That moves 0.1 s per member at 150 off the critical path; it was not timed alone.
- During the burn a member syncs every 30 s instead of every 5 s.
- Committing verification results in batches would save about 110 of 150 commits, perhaps 0.3 s, but a crash would lose up to
  four burns. Not built.
- A profile at 150 members and burn 0 had 0.82 CPU-seconds per member: 0.35 for the DKG mathematics, 0.07 for signatures,
  0.05 for handshakes, 0.07 for the Go runtime's monitor thread, and the rest for frames, commits and garbage collection.
  `advance` itself took 0.01. A timer slack of 1 ms alone took 0.86 to 0.71 s.
- Median peak memory at 300 members: 79.6 MiB; 74.7 after messages began to share their records' memory and TLS records became
  smaller; 67.5 with commits of at most 1 MiB; 61.8 with `GOGC=50` as well. One run each.

## On real processes

150 members on eight cores, burn 0, one offline, three alternating runs: 35.9, 36.6 and 35.5 s to the key at 847ca2c, against
9.3, 9.7 and 9.5 s, which is the CPU time of the members divided by the cores. A member's median CPU time stayed the same, 0.65
to 0.78 s against 0.70 to 0.76 s, now with constant-time secrets and still without the timer slack.

## Review at 2a7483d

A model that wrote none of the code [read it once](handover.md#review-at-2a7483d). It judged a test that had changed:

| Test or rule | As strict? |
|---|---|
| `TestOnlyComplainersReportIsAwaitedForTheWindow` | No, and not restorable: the product leaves out a slow member's complaint against the last dealer that it verifies. That is the trade-off of this decision, not an error of the first test. |
