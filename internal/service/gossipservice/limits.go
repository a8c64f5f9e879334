// Package gossipservice runs the gossip state machine on the transport and the store.
package gossipservice

import "time"

// Limits of the Service. A cost unit is about the CPU time of one signature verification.
const (
	peerCostPerSecond = 1000
	peerCostBurst     = 20000
	certificateCost   = 250
	probeCost         = 500
	connectionCost    = 50
	// frameCost covers the wakeups and the write of a reply, which dominate the cost of a small frame.
	frameCost = 4
	// lookupsPerCostUnit is the number of stamps, requests or hashed table entries that cost one unit.
	lookupsPerCostUnit = 32
	bytesPerCostUnit   = 1024

	maxConcurrentProbes  = 4
	probeTimeout         = 8 * time.Second
	certificateQueueSize = 64
	// maxProbeFrames bounds the frames that a probe reads before the proof.
	maxProbeFrames = 32
	// At most maxWaitingConnections inbound connections wait for their first frame, each for firstFrameTimeout.
	maxWaitingConnections = 256
	firstFrameTimeout     = 10 * time.Second
)
