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
to handle both in one critical section, which `serveConnection` now does when the peer's budget covers the frame. A peer
over its budget still waits as an evictable link, because the link limits are what bounds such connections. The test now
also sends simultaneously, 8 times per run: it fails 10 of 10 runs without the fix and passes 40 of 40 with it.

## The cost of a small gossip frame

At one budget unit per frame, the flood test's pings cost 7.2 to 11.6 CPU-seconds in 20 s, against a limit of 8.0. A profile
showed the writes of the replies and scheduler wakeups. At four units per frame no pattern cost more than 3.5 in two runs.

## Independent review of two test changes

A model that wrote neither change reviewed both, with mutations in a separate clone.

**3540574, the full-seed test: less strict, and it hides the race above.** The assertion is the same, and the test fails
20 of 20 runs without the wait for the first frame. But the virtual clock finishes each joiner before the next one sends,
so the test can no longer reach the interleaving on which it failed. At 49ec83a it passes 20 of 20 runs, and fails 17 of 20
with simultaneous sends. The product needs the fix, and the test needs a case with simultaneous sends.

The cost is derived from the code, not measured. A node with 23 inbound links discards the evicted dialer's whole first
frame: its record, summary and outcomes, or a probe's challenge. The joiner has to publish through a referral or redial
the seed, and the probe counts as unanswered. No stored data is lost. The promise check at that commit spread the records
of 180 nodes in 1.6 s from a cold start, against the 60 s of G7.

**7fc6427, the budget test: equally strict, and it hides no fault.** Sequential dials would refill the budget during
each delayed refusal, so the change is needed to keep the exact expected count.

| Mutation | Old test | New test |
|---|---|---|
| None, 10 runs | passes | passes |
| No charge; charging the claimed identity; one budget for all; double rate; burst plus one | detects each | detects each |
| No `hasToken` check before the handshake | misses | misses; the new `TestRateRefusalIsDelayed` detects it |
| The result of `spendToken` is ignored | misses | misses |

The last row is a gap in both versions: neither covers concurrent handshakes that all pass `hasToken` for the last token.

## A mesh test that rejects crossed redials

`.ci/run` at 49ec83a passed the builds and linters, and failed in `go test ./...` on `TestHandlerErrorClosesConnection`
alone. It was not rerun, so the race detector and `.ci/steps` did not run in this check.

The test expects exactly one `connected` event after the disconnection. Both ends redial with unseeded jitter. If the
dials cross, the preferred dialer's connection can replace the other, and `Handler` documents a second `PeerConnected`
for that. The test fails 19 of 1,000 runs alone, and 22 of 1,000 before 7fc6427. In 1,000 instrumented runs, all 30 with
the extra event had a third dial, and every run ended with one connection at each end. The fault is in the test's
expectation. It was not corrected at that commit.
