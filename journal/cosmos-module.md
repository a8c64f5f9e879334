# The Cosmos SDK module

## Problem

A trial on the SDK copied 1,185 lines, started CometBFT by hand, needed the consensus private key, and showed each round as a failed transaction.
The [rules were already a library](chain-library.md). What remained was how a proposer's data enters a block, and who signs for a validator.

## A round's way into the block

The first three options were ruled out by reading v0.53.9, not built.

| Option | Verdict |
|---|---|
| Raw bytes in the block, read by a `PreBlocker` | The SDK records `code 2` for each, and its transaction queries cannot decode them. |
| A real transaction that bypasses the ante handler | `runTx` removes it from the application's mempool, and a priority mempool returns an error for a transaction without signatures. The result would depend on each node's `app.toml`. The proposal handlers have no getters, so the module could not wrap them either. |
| Vote extensions | They need a consensus parameter and a shared format with the chain's other extensions. Every validator would send the round, which one proposer can supply. |
| **A wrapper around the application's ABCI** | Chosen. It adds one decodable transaction, takes it out again before the application sees the block, and adds a successful result. One line for the user. |

The wrapper's cost is a side channel to `BeginBlock`. It is keyed by block hash, because optimistic execution can run one proposal while the next arrives.
The transaction must equal its own re-encoding: it counts as successful, so a proposer could otherwise add a transfer that an indexer would believe.

The wrapper also gives the moments that no module hook has. `Info` follows a restart and a state sync, even on a halted chain. After `FinalizeBlock` the root store has the block, and
no optimistic execution ever writes there, so the release does not wait for the commit.

## Who signs a timeout vote

My first design took the block's proposer for the voter. CometBFT checks only that `ProposerAddress` is some validator's, so one proposer could have cast the votes of a third of the stake, and so chosen between values.

| Option | Verdict |
|---|---|
| The consensus key, as in the reference chain | A remote signer does not offer it. |
| A funded account key in the node | One more secret and balance for each operator, and a vote that the mempool spreads is not "in a block of its own". |
| **The sidecar's registered identity key** | Chosen: `POST /v1/node/sign`, and `chainstate.SignedVote`. A voter's sidecar is running by definition. |

A share proof authenticates itself, so a proposer includes its own. A member that proposes no block during a challenge sends it from any account.

## The registry

Anyone can create a validator with one token, and each registered key may connect to all sidecars. So registering needs voting power. A staking hook that ends the registration
at each jailing would make every downtime cost a second transaction. Instead, the block that freezes the stakes starts the leave of validators that are tombstoned, unbonded or removed.
It reads all accounts a second time, but there is no hook that could fail in another module's block.

## Cost

[The guide](../docs/integrate/cosmos-sdk.md#cost) has the table. A usual block costs 1.6 ms at any size, nearly all of it the pairing, while `x/staking` takes 27 to 30 ms at 4,000 validators.

The first `IncludeShareProof` read the committee twice. Reading it once lowered one seat's proof from 1,339,044 to 755,506 gas with 4,000 validators. Most of the rest is still that record.

Each further seat costs 2.4 ms. The batched check of package `beacon` needs one pairing for all, but draws random weights, and consensus code has no randomness. Weights from a hash of
the proof would remove that objection; it is the next step if members with a hundred seats are common.

## Packaging

One Go module has the SDK module and the example, so there is one required commit to keep current. Its `replace` is in `cosmos/go.work`, which only commands in that directory read, and
which importers and `go install` ignore. `go mod tidy` ignores it too, and so needs the required commit. To require `HEAD`, which must be on main:

```console
$ scripts/with-checkout-as-origin go get -C cosmos github.com/tuvara-chain/tuvara@$(git rev-parse HEAD)
$ scripts/with-checkout-as-origin go mod tidy -C cosmos
```

The module requires v0.53.9, because a higher version would upgrade its importers. It avoids the store and log packages, which moved in later versions. CI builds it with v0.55.2 too.
With the example ported to that version, the unit tests and the fault scenario passed once, and the module needed no change.

Without the SDK's own `replace` of goleveldb, the example ran but answered every query with "version does not exist". That version returns nil for an empty value, which is the root of
an empty store, and the dice module had one. It now stores one record at genesis.

`govulncheck` reports GO-2026-5932 for the SDK's import of `x/crypto/openpgp/armor`, which v0.55.2 still has. The "fixed" `x/crypto` only moves the package to a module that has the same advisory. The scan accepts exactly that finding in this module.
