# Whose clock decides

## Problem

Three faults had one cause: a verdict on the time used the median of whichever clocks were connected at that instant.

- With `f` members offline, one clock that was an hour ahead stopped its member, and so the key. The own clock could always veto.
- A member whose clock was behind lost its connections, and then confirmed a minute after the deadline: the median of one clock.
- A member that started two hours ahead signed 65 future rounds for its first connection: the median of two.

The simulator missed them because it counted a clock that stays wrong as a faulty member.

## Options

These were compared by reasoning; only the last two were built.

| Option | Fault |
|---|---|
| Always require `2f+1` clocks | `t` members must produce rounds, and on an incomplete mesh an honest member may have fewer links. |
| Always require `f+1` peers | With `n = 3f+1`, exactly `t` members have only `f` peers each. |
| Accept few clocks once the process is 20 s old | The first connection after a partition is as dangerous as the first after a start. |
| Latch "the deadline has passed" | A time server that is wrong for 12 s would fail the epoch. |
| **Ceremony: the own clock holds unless more than `f` peers, and a majority, contradict it; last readings are kept** | A member with at most `f` links cannot correct its clock. |
| **Rounds and pruning: a proven time runs on the monotonic clock, and jumps at once only for more than `f` peers** | Exactly `t` members of `3f+1`, with no other validator, resume 20 s after a restart. |

A wrong own clock with `f` malicious peers looks exactly like a right one with `f` honest peers, so no rule separates them for
ever. The 20 s are the time in which the honest peers connect, and `docs/design/guarantees.md` assumes that they then form the majority.

Kept readings only move the clock forward. A suspended machine's monotonic clock stops, so afterwards every kept reading looks
behind, and turning the clock back on their word would allow a late confirmation.

Aborts keep the median of the connected clocks: `f+1` members that meet must be able to abort, and they already wait 20 s.

## Review

A model that wrote none of this code found no way for `f` members to move a verdict, by offsets that overflow or by the order of connections.
Two cases were weaker than in the second release:

- A member whose clock is behind, and that has had links to at most `f` members, could confirm after the deadline. The median stops it
  again. Malicious members can abuse that only where they are most of such a member's peers, which the assumptions exclude.
- `beaconsim` allows 20 s more for a clock-paced round while only `f+1` signers run after a disturbance. At 150, `t` is `f+3`.

`ceremonysim`'s deadline check now follows the same majority rule as the code, so it cannot find a fault in that rule.

A later audit asked whether a member without any reading can confirm late. By reading, it cannot: each connection begins with a heartbeat, and a
restarted member signs only after a sync with `f+1` others. But the median applied only up to `f` readings. With `f` right clocks and one
false one, a slow member stayed uncorrected, although it was corrected without that liar. The median now always applies, and
`TestClockCorrection` expects the opposite for that case. It is the mirror image of `f` liars and one honest peer, which now stop a
member until it has known `f-1` honest clocks. The assumption that most peers have the right time selects the first reading.
