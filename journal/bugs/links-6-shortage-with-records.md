# links-6: a shortage of slots still left nodes without a link

**Found by** a model that tested the fix of [network-2](network-2-outbound-only-storm.md). With 5 reachable validators of 80, and addresses in all
records, 1 to 7 nodes had no link at a time, and got rounds up to 35 s late.

**Cause.** A listener counted records to decide whether few validators listen, so optional links of assigned dialers stayed protected.

**Fix.** `gossip/dial_history.go` estimates the share from the node's own random dials of 32 different peers. Malicious validators can lower that
only by their own share. With this alone, a simulated node was still without a link for up to 69 s, because it kept dialing dead addresses, and the network made 115 dials
per second. So with few listeners a node without a link prefers peers that have answered, and a shortage also slows the dials of assigned peers that have failed.

That passed the test with 7 of 10 seeds, and with 3 of 10 after an unrelated change. Nodes knew only the full listeners, and those that were rarely refused never offered their
surplus links. Now a full listener refers to peers that have answered it (16 of 20 seeds), and a node that finds few listeners marks its links as optional at once (30 of 30).

**Cost.** After a partition, a node of the small side can count few listeners until its dials have replaced those results. Until then it does not protect optional links.

**Test.** `TestShortageAmongValidatorsWithRecordsLeavesEveryNodeALink`.
