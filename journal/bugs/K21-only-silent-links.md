# K21: a node can have only silent links for about 10 minutes

**Found by** a model, from the design: 1 node in 2,187 if a third of the validators forward nothing. The simulator shows it with chosen peers.

**Cause.** A peer that answers pings and withholds records cannot be recognized, and random links rotate slowly.

**Partial fix.** A node that peers do not reach, or whose inbound slots are all held by assigned dialers, runs anti-entropy with a new peer about
every 16 s. Each sample divides the probability by three. **Test.** `TestNodeWithOnlySilentLinksGetsRecordWithinG7`.

**Open.** A reachable node whose inbound links are silent too does not sample. Sampling on every node with few or full inbound slots was tried, and
failed `TestSeedsAdmitEveryoneWithinLinkBound`, which requires that a settled network makes no dials.
`TestReachableNodeWithOnlySilentLinksGetsRecordWithinG7` is its expected failure.

**Cost.** One handshake per 16 s for such a node.
