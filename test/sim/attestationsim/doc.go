// Package attestationsim runs the attestation state machine of many validators on a simulated chain, network, disk and CPU, with
// uneven weights, crashes, partitions and malicious members. It checks G13, and the machine's limits on CPU time and frames.
package attestationsim
