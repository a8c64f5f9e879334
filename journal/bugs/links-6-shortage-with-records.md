# links-6: a shortage of slots still leaves nodes without a link (open)

**Found by** a model that tested the fix of [network-2](network-2-outbound-only-storm.md). With 5 reachable validators of 80, and addresses in all
records, 1 to 7 nodes have no link at a time, and get rounds up to 35 s late. There is no storm.

**Cause.** A listener counts records to decide whether few validators listen, so optional links of assigned dialers stay protected.

**No fix was tried.** Lifting that protection everywhere would let malicious peers feign a shortage and evict honest links. The listener needs
evidence of the share of reachable validators that peers cannot forge.

**Expected failure.** `TestShortageAmongValidatorsWithRecordsLeavesEveryNodeALink`.
