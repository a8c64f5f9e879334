// Package attestation tests handovers and released messages on real nodes: in this process, and as processes with the e2e tag.
package attestation
