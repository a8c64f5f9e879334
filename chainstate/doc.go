// Package chainstate holds the rules of a chain that takes a random value for each block from Tuvara: registration,
// selection, announcements, adoption and cancellation, values, and credits. It works with any consensus engine that has
// finality. The chain supplies a [Store] and its [Staking], authenticates operators, and calls a [Machine] for each
// block and transaction. Package sidecar connects the result to the validator's Tuvara node.
//
// Invariants:
//   - The state depends only on the calls and on the two interfaces. There is no I/O, clock or randomness.
//   - Each block gets one value, in order. Its round is released only when the block is final.
//   - A committee is drawn from stakes that were frozen before the seed was known. The exception is the seed of
//     [Machine.ResetSelection], which the first committee needs.
//   - A call that is rejected changes nothing. After [ErrStorage], the block must not be committed.
//   - A block reads and writes the same few records whatever the number of validators, unless it freezes stakes, draws a
//     committee, ends a vote or completes leaves.
//
// Error texts may change between versions, so consensus must depend only on whether there is an error.
package chainstate
