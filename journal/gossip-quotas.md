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
