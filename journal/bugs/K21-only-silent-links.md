# K21: a node can have only silent links for about 10 minutes

**Found by** a model, from the design: 1 node in 2,187 if a third of the validators forward nothing. The simulator shows it with chosen peers.

**Cause.** A peer that answers pings and withholds records cannot be recognized, and random links rotate slowly.

**Partial fix.** A node that peers do not reach, or whose inbound slots are all held by assigned dialers, runs anti-entropy with a new peer about
every 16 s. Each sample divides the probability by three. **Test.** `TestNodeWithOnlySilentLinksGetsRecordWithinG7`.

**Open.** A reachable node whose inbound links are silent too does not sample. Sampling on every node with few or full inbound slots was tried, and
failed `TestSeedsAdmitEveryoneWithinLinkBound`, which requires that a settled network makes no dials.
`TestReachableNodeWithOnlySilentLinksGetsRecordWithinG7` is its expected failure.

A second attempt let every idle node sample for 50 s after each new record, so that informed nodes dial the uninformed one and a settled network
dials nobody. The node then got the record in time with 19 of 20 seeds. But a dialer cannot know who is verifying dealings: a quiet node sent 169 frames where
`TestQuietNodeSendsAndCommitsOncePerTick` allows 57. The attempt was undone.

No rule can close the rest without new connections. Peers that withhold a record can send exactly what honest peers send when nothing has changed.

**Cost.** One handshake per 16 s for such a node.
