// Package tuvara runs one validator's node inside a Go program: address gossip, the committee mesh, each epoch's
// key ceremony and the beacon.
//
// [Open] validates a [Config], binds the sockets and locks the data directory; [Node.Run] runs the node until its
// context ends. The other methods of [Node] correspond to the calls of the HTTP API, use the types of package api
// and return errors that match its error kinds. Before Run, the chain's calls are stored but no ceremony starts. After
// the node has stopped, calls that concern an epoch return [api.ErrUnavailable].
//
// Invalid input changes nothing on disk. A write that fails stops the node, because a node that cannot store
// what it signs must not sign.
package tuvara
