// Package connectivity tests dialing, reconnection and the transport's limits on `tuvara run` processes. It contains
// only tests and benchmarks.
package connectivity
