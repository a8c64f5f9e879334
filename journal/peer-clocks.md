# Estimating the peers' clocks

## Problem

The transport stored "local wall clock minus the peer's" at each heartbeat, for display. After a step at either end that value
was wrong for up to a minute, and a paused process read old heartbeats as clocks that were behind. No test stepped a clock.
Aborts, beacon rounds and pruning now rest on these offsets. For them an estimate that is too late is dangerous, and one that is
too early only delays.

## Options

Only the last one was built.

| Option | Fault |
|---|---|
| Take every heartbeat, relative to the monotonic clock | After a pause or under load, all peers look behind until their next heartbeat. |
| Ignore heartbeats while the reader is late | A loaded node misses a peer's step back, which is the dangerous direction. |
| Also send the monotonic time, and keep the smallest delay seen | A suspended machine's monotonic clock stops, so it then looks ahead by the suspension. |
| Request and reply for every sample | It doubles the heartbeats. |
| **Move forward at once, and back only after a request and its reply** | A step back takes one more round trip. |

A slow reply that is consistent with the old estimate keeps it. So an overloaded node does not repeat its requests.

The first heartbeat of a connection is used before any confirmation, because a node whose own clock is ahead needs it before
it signs. Under a CPU quota that raised a false `clock_skew` condition, so the displayed skew uses only confirmed estimates.

## Review before the second release

A model that wrote none of the code [read it](gossip-standby.md#review-before-the-second-release). Left alone then:

- Inbound gossip links count in the median of the peers' clocks, so many malicious dialers can move it.

A later audit reproduced it: nine dialers moved the median of a node with four honest peers by an hour
(`TestInboundGossipPeersDoNotOutvoteDialedOnes`). Ignoring inbound links always would leave a seed of a small network with few clocks or none,
so they count only below four other peers, as for health reports. Just after a start that holds everywhere, and pruning accepted the
word of more peers than the committee's `f`, although they need not be members. It now uses the fault limit of all validators, so a
node of a large network prunes 20 s after its start at the earliest.
