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

## Second pass: can the code return to the release's size?

With protocol version 2 and the chain-paced beacon, production code had grown from 30,448 lines (1fc052b) to 36,116 (446ead3):

```sh
git grep -c '' COMMIT -- '*.go' ':!*_test.go' ':!*.pb.go' ':!bench' ':!examples' ':!test' \
  ':!internal/testnet' ':!internal/require' ':!*test/*' | awk -F: '{n+=$NF} END{print n}'
```

The guess was that much of that was dead or repeated. It was wrong. `deadcode` found one unreachable function in the internal
product packages. The 60 largest repeats of four or more lines were imports, declarations, the opening lines of three commands, one
loop, and the ceremony's states. A model then read about two thirds of the code: everything but the ceremony, the agreement, the
transcript sync, the gossip machine and the key mathematics. The growth is in the protocols: the ceremony and the beacon machine
gained about 1,000 lines each, gossip and the health conditions 500 each.

| Change | Lines |
|---|---|
| `timing.Deadline` replaces `WakeTime`, the beacon's `wakeBy` and the mesh's zero `time.Time`. `clock.WakeTimer` replaces each service's code to re-arm a timer. | +21 |
| One effect per statement; the commit queue on `WakeTimer` | +72 |
| The error kinds and transcript types of `api` in all layers; one frame encoder; one sorted set of validators; JSON fields decoded under one `cmp.Or` | -206 |
| The states, phases and member progress of `api` in the ceremony | -51 |

The last two make `api` a bottom layer. The cost is that a state machine imports a package which also holds an HTTP client.
Aliases in `api` for types of a lower package would have avoided that, but they repeat every constant and hide the fields from the
public documentation.

Considered and not done:

| Candidate | Why not |
|---|---|
| One type for the five non-blocking sends that coalesce wakeups | Its package would be about as long as the copies. |
| One link type for gossip's topics and the beacon | It saves about 25 lines, and makes the beacon machine depend on the transport's version numbers. |
| Dropping the pacer's validation, which `Config` repeats | The pacer's guards the package; `Config`'s names the flag. |
| Splitting `if err := f(); err != nil` where `f` changes state | It is Go's form for a call that can fail, and hides no effect. |

A `go/types` script looked for predicates, conditions and `if` initializers that write through a receiver or a parameter, directly
or in a callee. Apart from error checks, what remains brings a cache or a token bucket up to date: the beacon service's epochs, the
curve's addition chains, the session's checks and `budget.Table.GetDelay`. The script does not follow interfaces or function values.
