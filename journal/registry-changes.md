# Changing the registry by delta

## Problem

Replacing one validator of 20,000 took 160 to 200 ms of CPU time and wrote 3.8 MB. Most of the time was JSON: the request, and the one stored value.
A chain whose set changes in every block filled a core at five blocks a second.

## Design

| Part | Choice | Not chosen |
|---|---|---|
| Request | `PATCH` with the previous height. A change that does not fit is 409, because it proves that the node and the chain differ. | Treating an add of a present ID as a new key, which would hide that. |
| Disk | One record per validator, so `PUT` writes only the difference too. | A snapshot and a log of changes: about two pages fewer of nine, by arithmetic, but it needs compaction. |
| Memory | Sorted slices, copied in blocks. Gossip addresses validators by rank, and readers share the slices without a lock. | A tree. It would save the copies, about a tenth of the profile. |
| `registry_hash` | Unchanged, and computed at most once per registry, when it is first read. | An incremental hash. Clients compare it with `ComputeHash`, so its definition is fixed. |
| Reconciler | Keeps the registry that it last saw on the node, and sends a change only while the node's hash is that one's. Any refusal leads to `PUT`. | A new method in `EmbeddedNode`, which would break its other implementations. |

## Measurements

The node's CPU time per change, through the reconciler, in three runs each. It includes the reconciler's other calls and 100 ms of idling.

| Step | Node, ms | Reconciler, ms |
|---|---|---|
| Release | 158 to 201 | 32 to 38 |
| `PATCH`, records, merged admission and tables | 10.2 to 13.0 | 13 to 16 |
| Tables move in place, the hash skips its copy, and the sort moves 16-byte keys | 9.5 to 11.0 | 11 to 12.5 |

The target of 10 ms is met in two of three runs. So the cost is in proportion to the change on the wire and on disk, but not in CPU time.
In a profile of the second step, the hash of 1.6 MB took 22%, gossip's tables 16%, the garbage collector 16%, and the commit 7%.
The hash is linear by definition. The reconciler is linear too, because a chain hands it the whole registry.

In the process that first wrote all validators, `/proc` accounts for 62 kB per change in place of 37. That is not traced; the device sees 38 kB in both cases.

## The hash in buckets

The table above kept `registry_hash` because clients compare it. But that comparison only saves a `PUT`, so two definitions cost time and never a wrong registry. The hash now covers
256 buckets by the first byte of the ID, and `chain.RegistrySnapshot` keeps them, on the node and in the reconciler. A change copies and hashes 78 validators and 8 kB of bucket hashes.
The reconciler finds the change by one comparison per validator in the chain's own order, and sorts nothing.

| Three runs, alternating with the release | Node, ms | Reconciler, ms |
|---|---|---|
| Release | 168 to 177 | 25 to 28 |
| Buckets | 5.8 to 6.2 | 2.8 to 3.1 |
| The same with 200 validators, for the fixed part | 2.5 to 3.0 | 2.0 to 2.1 |

Still linear: the copy of the admitted IDs and gossip's tables, which are addressed by rank; and the reconciler's comparison and copy, because a chain hands it the whole registry.
Validators that choose IDs with one first byte make the hash as slow as it was, and no slower.

Not chosen: a sum or XOR of the validators' hashes, which is constant in time, but lets whoever registers many keys find two registries with one hash.
