# Light clients

A consumer had to trust a node for each new key. The clients follow signed handovers from one key instead.

## Old committees

If every trusted epoch could add a successor, a contract would be exposed to its first committee for ever: `t` shares sold a year later would sign
"epoch 1,000,000". A recent trusted key would protect only a client that was also created recently. The options:

| Rule | Problem |
|---|---|
| Only the latest epoch signs | An epoch can have two successors, and the second may be the one that continues. |
| A trusting period on the clock | It needs a clock in each client, the chain's unbonding time, and a start for the first epoch, which a bare key lacks. |
| The caller prunes old epochs | A contract would need an owner. |
| **The 16 epochs that were added last sign** | A handover that is more than 16 epochs late is refused. |

Sixteen epochs of six hours are four days. The window counts additions, not epoch numbers, so failed epochs do not use it up.

## The first epoch's ceremony ID

A message's signature covers the ceremony ID, and `EPOCH:GROUP_KEY` has none. The first idea was to fetch the certificate, of up to 267 kB, which proves nothing
without the announcement. No proof is needed: a key belongs to one ceremony, so a signature under it authenticates whichever ID it covers. The message's reply
now carries the ID, and a client compares it where a handover or the trusted key gave one.

## Two values with the same signed bytes

Go's `UnixNano` wraps, so without a range check an `epoch_start` 584 years later would verify. `DataView.setBigUint64` and `JSON.parse` have the same kind of
fault; the TypeScript client quotes numbers before parsing, and checks each range when it encodes. A handover signs only the sign of the key's `y`, so the contract
must check that the relayer's `y` is on the curve, or one relayer could store an unusable key. Each has a vector or a test. Eight checks of the contract were
removed or inverted, one at a time, and a test failed for each.

## Gas

Execution gas on go-ethereum 1.17.12, Osaka (Prague is 1,200 less), with the whole transaction in parentheses. The precompiles cost 151,100: two maps, an addition and two pairs.

| Design | Round | Handover |
|---|---|---|
| The earlier trial (Prague) | 184,000 | 295,000 |
| Store the key: 5 slots (computed, not built) | 4,200 more | 48,000 more |
| Store its hash: 3 slots; plain Solidity (commit 2fd6b63e) | 179,444 (205,676) | 270,733 (299,449) |
| **The same, with precompile calls in place** | 167,953 (194,185) | 258,519 (287,235) |

The assembly gains 6%, and brings a handover's whole transaction below 295,000. A round's stays above 184,000: the precompiles for the curve and
the hash, one storage read and the transaction's own cost are 183,000. The subgroup check of a new key costs 12,000; an addition would check the curve for 375, but the three
clients would then disagree on a signed key outside the subgroup.

## Time

`bench/clients`, old and new alternately, on two cores of a busy Xeon machine. A round takes no longer than in drand's clients: 1.43 to 1.78 ms against 1.66 to 2.62 ms
in Go (the call that drand v2.1.8 makes), and 33 to 48 ms against 37 to 62 ms in Node.js 20 (drand-client 1.4.2). drand has no handover. The worst gap was TypeScript's catch-up:

| 1,000 handovers | One by one (2fd6b63e) | Batches of 16, and a timer between them |
|---|---|---|
| Node.js | 36.6, 40.7, 35.6 s | 22.0, 23.6, 21.7 s |
| Chromium | 15.8, 17.2, 15.1 s | 9.3, 10.8, 9.8 s |
| Chromium's longest pause | 4.0, 4.6, 4.0 s | 0.31, 0.53, 0.48 s |

Each handover has another key, so a batch saves only one of two Miller loops and the final exponentiation. A single round did not gain: in Chromium it took
15.4 to 15.8 ms before, and 16.0 to 18.0 ms after. Go needs 1.6 to 2.0 s for 250 days of epochs, and keeps the simple loop.

## Surprises

- An npm dependency of ESLint contains a Go package, which `./...` then matched. `go.mod` ignores `node_modules`.
- The registry refused `npm audit` with status 405, so only the Go module `clients/test` is in the vulnerability scan. The TypeScript client's run-time dependencies are
  `@noble/curves` and `@noble/hashes`, and the contracts have none.
