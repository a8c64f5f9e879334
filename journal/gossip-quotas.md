# What one validator could take from gossip

| Fault | Cause | Fix |
|---|---|---|
| 798 MiB allocated per frame | protobuf copies a packed list for each chunk, and only top-level fields were counted | `wire.Unmarshal` checks the structure by the schema, for every protocol |
| 0.8 MB of requests returned 223 MB | duplicates were answered, and replies were free | one reply per key; the transport charges both directions |
| Standby never ended | four probe slots for all peers | four per link, cancelled with the link |
| Forged certificates could displace valid ones (read, not reproduced) | one queue of 64 | the link's reader runs its own checks |

Earlier tests missed them because the fuzzer checked no allocation, and the simulator had its own copy of the runtime,
without pools or budgets. It now runs `gossipservice.Runtime`.

A shared pool with a quota was the first plan for probes. Enough validators fill any such pool, whereas links are bounded
already. Only the connections that wait for their first frame use one, and a full pool there refuses nobody.

## Review before the second release

A model that wrote none of the code [read it](gossip-standby.md#review-before-the-second-release).

The quota of connections that wait for a first frame was right, and now has `TestSilentConnectionsHaveAQuota`. Left alone then:

- 64 malicious validators can fill the 256 waiting slots. Further probes then need an inbound slot, or are inconclusive.

Tests that their authors had changed:

| Test | Judgement |
|---|---|
| The discovery flood test, deleted | **Weaker; restored.** Its successor had no CPU or disk limit, twice the memory limit and no record delivery, and CI skipped it. `TestLastingFloodStaysWithinResourceLimits` has the old limits, though most patterns flood one protocol, not both. In one run of all 21: at most 4.4 of 8 CPU-seconds, 34 of 100 MiB, and 1 of 8 MiB of disk. |
| `TestSustainedEvictionPreservesG7` | Accepted: the attacker pauses only after a refusal, and for less time than its eviction tokens need to refill. One run each: 5.3 s with the pause, 3.5 s without. |
| Convergence checker | The three deleted cases need versions that are times. A record without a recorded call or restart now counts from its first sample, which is **weaker and stays so**. The check of the fault window has a test again. |

## Review of the fetch windows

A model that wrote none of this code asked what malicious validators can do with each rule.

- **Fixed.** A link's new offers entered its window before the deferred ones. Validators that changed their own records at a window per
  round trip could therefore postpone the fetch of a record that they had announced and withheld, for as long as they continued.
  Deferred offers now come first: `TestLaterOffersDoNotPostponeWithheldItem`.
- **Left alone.** An honest peer is charged for the deferred records that it relays. That limits itself, because the rate limits refill while
  its link is throttled. In a directed test of the machine, with 39 validators at their rate limit and no shared reserve, the link lagged by at most 0.6 s.
- **No fault.** A probe request can name any IP, but its sender could also publish that address, and each probe is charged.
