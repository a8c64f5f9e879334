# Design pass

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
| `closeGracefully` waited for a mutex that `Receive` holds across a socket read, which stops the clock of `testing/synctest`. | A channel guards the reader. `TestCloseAfterFlushEndsPendingReceive` hangs without it. |
| The beacon had its own default for `--retain-epochs`, which no caller could reach. | Removed. |
| `devnet` and `testnet` repeated five defaults and the minimum committee size as literals. The values agreed. | They use the constants of `chain`. |
| Tests had nine copies of an error assertion and three of a polling loop. | `internal/require`; each package keeps its interval and timeout. |
| Under the race detector `gossipsim` had not finished after five minutes. | A simulation has one goroutine, so CI runs the simulators only without the detector. |

`deadcode -test ./...` reported nothing. Without `-test` it reported only the simulators and the test support packages.

## Kept

| Similar code | Why it stays separate |
|---|---|
| Per-peer rate limiters in gossip, epochs and the beacon | Their units differ, and so do the rules for when a limiter may be dropped. They share five lines. |
| Backoff in gossip, mesh and the beacon | Each is a few lines with its own policy: gossip retries with another peer, the mesh with the same one. |
| Range checks in `Config.validate` and `pacer.New` | The first names the flag and rejects a zero duty cycle. Both use the pacer's constants. |
| Formulas in `test/promises` | That check must import nothing of the product. |

## A flaky test that found a race

`TestFullSeedTakesTheRecordOfEveryJoiner` failed under the race detector on an overloaded machine. It sends 39 records
10 ms apart, and used the real clock because of the mutex above. On the virtual clock it passes 100 of 100 runs, and fails
10 of 10 if the seed does not wait for a joiner's first frame.

With all records sent at one instant it fails 22 of 30 runs, so the race is in the product. `serveConnection` opens the link
and handles its first frame in two critical sections, and another joiner can evict the link between them. The evicted
joiner still gets its referrals and pushes its record on each new link, so this costs time and not the record. The fix is
to handle both in one critical section, after the wait for the peer's budget. It is not done.

## The cost of a small gossip frame

At one budget unit per frame, the flood test's pings cost 7.2 to 11.6 CPU-seconds in 20 s, against a limit of 8.0. A profile
showed the writes of the replies and scheduler wakeups. At four units per frame no pattern cost more than 3.5 in two runs.
