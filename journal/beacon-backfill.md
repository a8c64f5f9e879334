# Backfill copies ranges from one link

## Problem

A node that returned obtained 32 missed rounds per second, whatever its peers held: 19 minutes for an hour of 100 ms blocks. The limit
was a constant, 8 rounds per 250 ms. It was that low because each request goes to four links, and the next attempt has all members sign.

`TestStalledBackfillFindsRoundsAboveItsHighest` showed a second case once members no longer waited 3 s after a start. They left twice as
many scattered rounds, and the comparison of gaps finds only one round per gap and 500 ms, so the minute of that test no longer sufficed.

## Options

Budgets are by arithmetic from `internal/system/budget`, at 800 rounds per second. All peers share a reserve of 100 ms per second.

| Option | Result |
|---|---|
| Larger windows | Not built. Four replies per round, and a silent link would turn a window of 512 into signing work. |
| One request per round to one link | Built first, and it repaired that test. But it takes about 90 ms per second of the source's budget: almost its whole reserve, which fast beacons need. |
| **One request per range to one link** | About 37 ms per second. The fourth release ignores the new field and sends one round, so it is dropped as a source, and the windows continue. |
| A sliding window instead of whole batches | Not built. A source that sends one round per timeout would keep its role for ever. A whole batch per deadline makes it deliver at least 450 per second at the full size. |

The source is the link that supplied a round of a window, or of a comparison. That needs no list of good or bad peers.

## Verification

One verification takes 1.4 ms, so 800 per second would need more than a core of idle time. `beacon.VerifyRounds` takes about 0.45 ms per round at 32
rounds. A job of 32 takes about 15 ms; larger ones gain little, and delay a round of theirs that a client asks for.

A batch holds the rounds of one sender. If it fails, that sender is excluded for the epoch, as after any invalid signature. So nothing
searches for the invalid round, and `f` liars cost at most `f` jobs.

## Measurements

`TestReturningNodeCopiesEveryMissedRound` with `-beacon.copied-rounds 2000`: six processes on two shared cores over loopback, in alternation.

| Build | Rounds per second |
|---|---|
| 32be1b4 | 33, 32, 33 |
| Ranges and batched verification | 872, 884, 922 |

With 6,000 rounds it was 839. The figures exceed the limit of 800 because the windows add 32, and the last batch does not wait.

`beaconsim`, 6,000 rounds, nine links across three regions, with the peers' budgets:

| Case | Rounds per second |
|---|---|
| All peers honest | 842, with no throttled sender and no signature |
| The three nearest peers answer windows, and no batch | 642; three timeouts |
| They answer batches with invalid rounds | 760; one failed verification |
| All honest, with one verification per round | 739, with the core busy |
