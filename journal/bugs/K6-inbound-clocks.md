# K6: inbound peers confirmed a clock that was ahead

**Found by** a model that audited the clock rules, by reading.

**Symptom.** A node with fewer than four dialed or mesh peers, whose own clock was ahead, pruned early if four validators dialed it and claimed the same time for 20 s.

**Cause.** Inbound gossip peers then counted like peers that the node had chosen. They also did so beside any number of chosen peers if they opened a second connection as `mesh`:
that one stayed unread, but it made the clock of their gossip link count.

**Fix.** A peer counts as chosen only with the estimate of a chosen connection. Inbound peers count only up to the time that more than a third of all validators report.

**Cost.** In a large network, a node that can dial nobody and is in no committee prunes only behind chain-paced epochs.

**Test.** `TestInboundPeersDoNotConfirmClockThatIsAhead`.
