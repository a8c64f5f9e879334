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

## Third pass: what 72,467 lines consist of

The count of product code grew from 45,815 lines at 32be1b4 to 72,467 at 2c0d2847. It is the second pass's command without its last two exclusions.
The guess was that generated code and the measuring tools explain much of that. It was wrong: the count contains neither.

| Part | 32be1b4 | 2c0d2847 |
|---|---|---|
| State machines | 18,624 | 26,180 |
| Services | 7,114 | 7,455 |
| Transport, storage and pacer | 6,973 | 10,609 |
| Cryptography and verifier | 1,755 | 5,323 |
| HTTP server, health and metrics | 3,321 | 4,824 |
| Root package, commands, `api`, `chain` and the rest | 7,163 | 8,821 |
| **The daemon** | **44,950** | **63,212** |
| Follower, `lightclient`, `chainstate`, `sidecar` | | 4,689 |
| Cosmos SDK module and its example | | 2,462 |
| Packages that only tests import | 865 | 2,104 |
| **Counted** | **45,815** | **72,467** |
| Not counted: generated Go, for the wire; for Cosmos | 3,337 | 4,003; 11,059 |
| Not counted: devnet and testnet; measured runs | 8,316; 223 | 9,340; 3,389 |
| Not counted: assembly; TypeScript and Solidity | | 430; 825 |

So the daemon itself grew by 18,262 lines. Among the state machines, `dissemination`, `lifecycle` and `attestation` are new, with 1,800 to 1,900 lines each,
and `ceremony` gained about 1,550. `beacon`, `gossip` and `standby` shrank.

**Duplicates.** The whole tree has about 670 pairs of six similar lines. The 200 largest are nearly all generated code, tests, imports and declarations. Without
those, the product and the testnet have 56 pairs of five lines, of which three are equal to the letter. A comparison of whole functions by their tokens found 28 similar
pairs in different files, the longest of 14 lines.

| Removed in 99dd61cd, 34 lines in all | Now |
|---|---|
| Eight non-blocking sends that coalesce wakeups. The second pass had kept five. | `wakeup.Signal`. `api` keeps a ninth, because it must not import `internal/system`. |
| The ceremony and the verifier each derived an announcement's `dkg.Session`. A difference would have made honest evidence invalid. | `sessions.New` |
| A second `diskio.SyncPath` in the measured runs | |
| `proof.NewTicketStatement`, which one test called | Inlined there |

| Kept | Why |
|---|---|
| `readFileMetadata` and `verifyReferences` in `store` | Both are the same three calls, but only the second prefetches between them. |
| The connection events and `runJob` of the beacon's and the attestations' services | Five lines each, on different machines and outputs |
| Formulas in `internal/testnet/reference` | The checkers must import nothing of the product. |
| Migrations, and the push to peers without `DealingStatus` | Every release's data must open, and 32be1b4 must hand over with this version. |

**Dead code.** `deadcode` 0.53.0 and 0.54.0 stop with type errors in Go 1.27.3's standard library, so reachability is unchecked. The linter's `unused` reports nothing, and
a count of references over all five modules found no internal function without a caller; it cannot judge methods that are called through an interface. Outside the testnet, only tests used `committee.NewEqual`,
`ceremony.ComputeDelayBound`, which states G12's bound, `gossip.MaxLinkCount` and `dissemination`'s `HasWantedHashes`. The first three stay.

**Input files.** Of 69 variants of an announcement, a certificate and a list of stakes, as people save or type them, 42 gave the original's result and 27 an error. None was misread.

**The root package** went from 1,203 to 1,043 lines in f850c076. Running and stopping the services moved to `supervisor`, and the reads of the beacon and the
events to `views`. That adds 144 lines in all, for the new types and their comments. What remains is `Config`, the documented methods of `Node`, and the wiring.

**The three traces** of `docs/architecture.md` were compared with the code:

| Finding | Change |
|---|---|
| After an announcement, the monitor called the root package for the epoch's view, which called the monitor for the members' problems. | The monitor builds the view. |
| A release with a ceremony ID fetched the announcement and hashed it in the root package, once per block. | `epochs` compares the stored ID. |
| The page said that the connection's goroutine runs the ceremony, and that an announcement's call returns before its effects. | Both were outdated, and are corrected. |
| A chain-paced epoch's first round goes from `beaconservice` to `epochs`, which calls back to wait for its sync. | Kept and documented. Both are in one layer, it happens once per epoch, and the wait keeps a start from being stored without its round. |
