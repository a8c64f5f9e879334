# Which similar code the first release kept

The packages were written in parallel, so the expected defects were detours between them and logic that exists twice.
A model that wrote none of the code followed two paths through it, and searched for duplicated and unreachable code.

## The two paths

**A dealing, from socket to disk.** One goroutine runs `transport.Conn.Receive`, `mesh`'s session, `meshRouter`,
`epochs.Manager.HandleFrame` and `ceremony.HandleFrame`. A second one, that of `commitQueue`, calls `store.Write`.

**An address change, from the API to a dial.** `Node.PutAddresses` calls `gossip.Publish`, which signs, commits and then
pushes. On each receiver, `OnAddressChange` calls `mesh.NotifyAddressChange` before the commit, and the dial reads
`gossip.DialAddresses`. The mesh keeps no copy of an address.

Two steps looked like detours and are not. `AdmitFrame` is separate from `HandleFrame` because the rate limit must precede
decoding. `ceremony.Record` is copied into `store.Record` so that the state machine does not import the database.

## Changed

| Finding | Change |
|---|---|
| The beacon had its own default for `--retain-epochs`, which no caller could reach. | Removed. |
| `devnet` and `testnet` repeated five defaults and the minimum committee size as literals. The values agreed. | They use the constants of `chain`. |
| Tests had nine copies of an error assertion and three of a polling loop. | `internal/require`; each package keeps its interval and timeout. |

`deadcode -test ./...` reported nothing. Without `-test` it reported only the simulators and the test support packages.

## Kept

| Similar code | Why it stays separate |
|---|---|
| Per-peer rate limiters in gossip, epochs and the beacon | Their units differ, and so do the rules for when a limiter may be dropped. They share five lines. |
| Backoff in gossip, mesh and the beacon | Each is a few lines with its own policy: gossip retries with another peer, the mesh with the same one. |
| Range checks in `Config.validate` and `pacer.New` | The first names the flag and rejects a zero duty cycle. Both use the pacer's constants. |
| Formulas in `test/promises` | That check must import nothing of the product. |

The rate limiters later became [one budget](peer-budget.md), and the backoffs one function in `internal/protocol/timing`.
