// Package meshsim tests the production mesh.Machine in a seeded simulation. It contains only tests.
//
// The simulation models TCP connections with the transport's timeouts, and address gossip as a delay. It checks every
// output of every Machine, and requires one stable connection per mutually reachable pair of members within three
// minutes of the last announcement or fault.
package meshsim
