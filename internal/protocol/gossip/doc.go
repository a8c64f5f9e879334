// Package gossip spreads address records and epoch certificates to all validators.
//
// [Machine] is the protocol: a deterministic state machine without sockets, clocks, disks or goroutines. Records are
// pushed along a spanning tree, announced on random links and repaired by anti-entropy. The tree only saves time and
// packets: delivery does not depend on it. A node that lacks much of the table requests it by key. The
// node's own record belongs to packages standby and addressvote.
//
// The Machine routes each event to its parts. A part owns its state and its effects, and reads the clock and the table
// through the references that its type lists.
//
// Invariants:
//   - A record is visible only after it is synced, and is never replaced with a lower one.
//   - The node's own record is synced before it is sent.
//   - A record is verified at most once, and only if it supersedes every known record of its validator.
//   - Links, dials, probes and queues are bounded by constants or by the size of the registry, and no validator can use
//     up another one's share of them.
package gossip
