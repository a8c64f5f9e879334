# A wrong clock is a fault

## Problem

To keep a member with a wrong clock and few links in the ceremony, members relayed signed clock readings, through proxies, with histories for the catch-up.
A member that was catching up queried up to all peers, and each charged it `n` times 100 µs: at 1,000 members a whole budget. After a power loss of 1,000 members there was no
key in 343 s, and with those queries disabled there was one in 33 s. The mechanism also caused four known issues.

## What was deleted

| Mechanism | Lines | Gain | Cost |
|---|---|---|---|
| Relayed readings | 228 | No query exhausts a budget. False clocks several links away stop no confirmation. | A member whose clock is ahead, with mostly false clocks among its peers, stops early. Beside `f` faulty members that is one fault too many. |
| Proxies | 83 | No delayed reading ends voting up to 16 s early. | None beyond the readings'. |
| Histories | 56, and 13 elsewhere | One link suffices at any distance; before, `f+1` members had to be within five links. | With fewer than `f+1` links the catch-up takes 20 s instead of about 2 s, and a connected member that never syncs blocks it. A backup whose links are all malicious may sign twice. |
| Remembered clocks, the corrected clock, and the dating of the voting right | 158 | One fast clock takes no vote away. No sort per connection. | A member whose clock is behind can confirm late, and plans its burns by that clock. |
| Wire versions 2 and 3, deletion of surplus proposals, `missing` after an earlier release's abort | about 70 | Less state. | An epoch that failed under the third release, and was never resumed, names no missing members. |

Lines are product lines. The messages took 227 more generated ones.

`BenchmarkRestart` gives a restarted member of 1,000 its 999 connections. Alternating, on four shared cores: 11.9, 11.1 and 9.1 ms before, and 1.8, 3.1 and 1.7 ms after.
The old code sorted the clocks at each of the first `f+1` connections. That is small beside the queries, which this benchmark does not reach.

## Options for the median

| Option | Verdict |
|---|---|
| The heartbeats' lower bound of each offset | A late heartbeat looks like a slow clock, so an overloaded member with a right clock would confirm late. |
| Two medians, a lower bound for aborts and a proven offset for confirmations | Two verdicts on one deadline. |
| **Only offsets that no delay explains** | With right clocks the deadline is exact. A wrong clock is corrected one round trip after a connection opens. |

The clocks are read only once the own one has passed the deadline, and for the permission to abort. A reading lasts 250 ms.

## What the simulator found

- **The cached median was too old for a confirmation** (1 of 4,000 runs). A confirmation and an abort now read the clocks again, once each.
- **"Every connected member that answers" was too weak for the catch-up** (1 of 9,000 runs). It came from the prototype and the abort rule. Honest peers whose replies were lost
  counted as silent, so a member on a rolled-back disk signed after one sync with a malicious peer. The exception bought nothing, because a malicious peer can also answer without end.
  `spec/restore.pml` had the strict rule from the start, and the code had departed from it.
