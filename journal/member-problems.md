# Members' problems, and readiness

**Problem.** With two members offline, one without the announcement, one with a wrong key and one with too little CPU, the other
five said OK until the epoch failed. Paused members counted as connected for a minute, and for longer during the burn.

## Where the reports travel

| Option | Result |
|---|---|
| The report on gossip links | Not built: two members are rarely gossip neighbours, so it would need signed, relayed reports. |
| A frame of the ceremony | Not built: a member without the announcement has no ceremony that could answer. |
| **A mesh frame of its own** | Sent on connection, on change and on request. |

A member without the announcement holds an inbound connection unread for 20 s and then closes it, so the dialer saw it alternate
between connected and offline. It now writes one report on that connection, and the dialer keeps it across the redial. The first
version kept every such report. One scenario then took 93 s instead of 53: it killed members just after they had got the
announcement, which probably left their held reports in force. Only a connection that was held until its timeout now leaves a report.

Such a member never dials, so half of its links wait for the fallback dial, whose delay grows with slow handshakes. That is the likely
reason why, in one of four runs on two overloaded cores, a restarted node showed two of them as `unreachable` for 41 s.

## Finding silent members

Asking all 149 members every 10 s would, by calculation, send six times the heartbeats that the burn suspends. Instead three are asked
per 5 s, and all once a reply is late. If a third is silent, four such ticks miss it with probability 0.8%. Malicious members can
cause one check of all members per 30 s, and so delay a genuine one by as much.

30 processes on two cores, an epoch announced an hour ahead, then 10 members paused. One run each, side by side:

| Binaries | Bytes sent per node and second | Pending after | `quorum_unreachable` after |
|---|---|---|---|
| 1fc052b | 70 | no such state | 42 s |
| New | 103 | 16 s | 31 s |
| Half of each; the paused ones run 1fc052b | 77 | 30 s | 45 s |

The mixed network showed no problem on any member before the pause. With suspended heartbeats, 4 of 10 burning members that were
paused or cut off raised the condition after 34 s.

An audit by another model replaced that sampling. One silent member of 150 was asked every 250 s on average, and it can be the one that
decides `quorum_at_risk`, which is promised within a minute. Now each pair exchanges reports every 25 s, which needs neither a queue nor a limit on
full checks. By calculation, a member of 150 sends 6 to 7 frames per second instead of 1.2, as many as the [heartbeats](heartbeats.md) that cost
0.08% of a core, and a mass outage shows after at most 35 s instead of about 16. On separate machines those frames were a quarter of a burning member's, which [three rules](round-cost.md#the-second-attempt-fewer-frames) corrected.

Median of 41 reads on a member without peers:

| Members | Epoch: Go, HTTP, CLI | Health: Go, HTTP; `tuvara status` |
|---|---|---|
| 4 | 0.003, 0.14, 18 ms | 0.01, 0.06; 15 ms |
| 150 | 0.03, 1.0, 20 ms | 0.03, 0.11; 18 ms |
| 1,000 | 0.18, 8.2, 32 ms | 0.23, 0.87; 20 ms |

## Readiness

`catching_up` made a node unready, and needs inbound connections to end. Behind a proxy that routes by `/readyz`, four restarted
members of 1fc052b had no key after a minute. It no longer affects readiness. Standby ends through outbound links, which a second test
shows behind the same proxy. `not_registered` waits for the chain node. It stays, because the chain node cannot use such a proxy
anyway: a process in standby is unready too, and needs its calls.

## The healthy network's 6 s timeout

It runs on tmpfs now, and its first two runs failed.

1. A member that restarted just before a deadline had "witnessed" the timeout, and raised `epoch_without_key` at once, although the
   certificate was on its way. The 18 s timeout had hidden that. The delay is now skipped only if the process has known the epoch
   for as long as the delay, or for half of the timeout.
2. An epoch really failed while 30 other networks shared its two cores: single steps took 0.7 s. The test now also raises its
   nodes' CPU priority where it may.

## The page

Replacing only the changed sections lost a selection whenever any member of that list changed. The page now patches nodes by key.
The first version did not remove attributes; a screenshot at 150 members showed a quorum marker that stayed hidden.
