# network-2: mostly outbound-only validators caused a reconnect storm

**Found by** a model that tested the network. With 5 reachable validators of 80, there were 270 connections per second, and up to 15 nodes got no round.

**Cause.** Every node kept dialing for 8 links, and used up its evictions for surplus ones. A node without a link was then refused too.

**Fix.** `gossip/refusals.go`: a backoff per full peer, and in a shortage few dials and the flag `is_optional`, with which a dialer offers its
surplus slots. Evicting such a link needs no token.

Two attempts still left nodes without a link in the simulator. With a flag that only kept new links from evicting, the early links stayed. With
eviction of optional links of unassigned dialers only, assigned ones held 90 of 115 slots. Assigned links stay protected in general, because
malicious peers could otherwise feign a shortage and then evict all honest links but one. The listener lifts that only if few validators [accept connections](links-6-shortage-with-records.md).

**Cost.** A new status field, which earlier releases ignore. An outbound-only node in a shortage may have one link, and finds a parent more slowly.

**Test.** `TestShortageOfInboundSlotsLeavesEveryNodeALinkAndFewDials`.
