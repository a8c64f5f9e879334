// Package tuvara is a Cosmos SDK module that gives every block a random value from Tuvara's beacon. The rules are those of
// package chainstate. This package adds storage, the stakes of x/staking, messages, queries, and the delivery of values to
// other modules. docs/integrate/cosmos-sdk.md is the guide.
//
// Invariants:
//   - The state depends only on the genesis file and the blocks. No ABCI call waits for the sidecar.
//   - A block's round is released only after FinalizeBlock, so optimistic execution reveals nothing.
//   - A request names a block that is not final yet, and cannot be withdrawn. Its handler is called once.
//   - No staking event and no content of a proposal makes a block fail.
//
// The package imports none of the SDK's store and log packages, whose paths differ between its versions.
package tuvara
