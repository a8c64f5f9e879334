// Package malicious runs malicious committee members against `tuvara run` processes that its tests start on loopback.
// The members are a ceremonysim.Coalition on real connections, so they use the simulator's strategies unchanged.
// docs/test/testing.md describes the main flags.
package malicious
