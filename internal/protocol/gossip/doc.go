// Package gossip spreads address records and epoch certificates to all validators, and detects a second running
// instance of the node's own identity.
//
// [Machine] is the protocol: a deterministic state machine without sockets, clocks, disks or goroutines. [Service]
// runs it on the transport and the store. Records are pushed along a spanning tree, announced on random links and
// repaired by anti-entropy. The tree only saves time and packets: delivery does not depend on it.
//
// Invariants:
//   - A record is visible only after it is synced, and is never replaced with a lower one.
//   - The node's own record is synced before it is sent.
//   - A record is verified at most once, and only if it supersedes every known record of its validator.
//   - Links, dials and queues are bounded by constants or by the size of the registry.
//   - The node enters standby only on cryptographic proof that another process holds its key.
package gossip
