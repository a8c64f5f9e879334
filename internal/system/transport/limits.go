package transport

import "time"

// Size limits in bytes. A queue limit counts each frame as its payload plus queueEntryOverhead.
const (
	MaxMeshFrameSize = 4 << 20
	MaxMeshQueueSize = 8 << 20
	// MaxGossipFrameSize holds the largest certificate, and the proxied partial signatures of the heaviest member.
	MaxGossipFrameSize = 288 << 10
	MaxGossipQueueSize = 4 << 20

	// LargeFrameSize is the payload size above which a received frame needs one of largeFrameSlotCount slots.
	LargeFrameSize      = 512 << 10
	largeFrameSlotCount = 4
	// BacklogSize is the unsent size above which a connection is backlogged.
	BacklogSize = 128 << 10
	// maxTotalExcess limits the unsent bytes above BacklogSize over all connections. It holds about 100 of the largest replies.
	maxTotalExcess = 48 << 20
)

// Failure detection.
const (
	// HeartbeatInterval is the longest time for which a connection sends nothing. It trades idle packets against the
	// time to detect a broken idle connection.
	HeartbeatInterval = 30 * time.Second
	// AcknowledgementTimeout closes a connection whose data the peer's kernel does not acknowledge, unless the path is
	// congested. It also bounds TCP's retransmission backoff, which would otherwise outlast a partition by up to two minutes.
	AcknowledgementTimeout = 10 * time.Second
	// ReceiveTimeout closes a connection whose peer acknowledges data but sends none, such as a paused process.
	ReceiveTimeout = 60 * time.Second
	// SuspensionDuration is how long a busy node's heartbeat postpones HeartbeatInterval and ReceiveTimeout at both ends.
	SuspensionDuration = 2 * time.Minute
	// closedWindowTimeout closes a connection whose peer reads nothing.
	closedWindowTimeout = 5 * time.Minute
	// maxRetransmissionTimeout limits TCP's backoff. At this interval 1,000 stalled connections send 4 Mbit/s.
	maxRetransmissionTimeout = 3 * time.Second
	// congestedQueueDelay exceeds the delay of an acknowledgement, which is 40 ms on Linux.
	congestedQueueDelay = 100 * time.Millisecond

	monitorInterval = 5 * time.Second
	heartbeatTicks  = int32(HeartbeatInterval / monitorInterval)
	suspensionTicks = int32(SuspensionDuration / monitorInterval)
	silentTicks     = heartbeatTicks + 2
	receiveTicks    = int32(ReceiveTimeout / monitorInterval)
	// A busy connection adds a heartbeat to a write after this many ticks, to refresh the peer's clock sample.
	clockSampleTicks = 12
	// While no slot is free, a large frame must arrive within this many ticks.
	largeFrameTicks = 2
	// clockTolerance is the smallest change of a clock that counts as a step.
	clockTolerance = 100 * time.Millisecond
	// maxClockOffset keeps sums of a peer's claimed offset and other durations from overflowing.
	maxClockOffset = 100 * 365 * 24 * time.Hour
	flushTimeout   = 5 * time.Second
)

// The steps of a dial. Each has its own timeout, which grows by lagFactor times the lag of the process's timers.
const (
	// LookupTimeout lets the resolver pass two dead name servers, at its default of 5 s each, for two names.
	LookupTimeout = 30 * time.Second
	// ConnectTimeout bounds the TCP handshake, which needs no CPU time of the peer's process.
	ConnectTimeout = 10 * time.Second
	// HandshakeTimeout bounds the TLS handshake at either end. It is long because the peer may be the overloaded end.
	HandshakeTimeout = 30 * time.Second

	lagFactor = 8
)

// Handshakes and buffers.
const (
	// Even a refusal costs CPU time, so connections above this rate wait in the kernel's backlog.
	acceptsPerSecond = 1024
	// Accepting in batches saves a timer for each connection at the limit.
	acceptBatchSize = 64
	// maxInboundHandshakes applies to a node with fewer mesh peers than that.
	maxInboundHandshakes = 512
	// An inbound handshake that fails occupies its slot for at least this long, which limits the rate of those.
	minHandshakeSlotTime = time.Second
	// rateRefusalDelay slows a validator that redials as soon as it is refused. It is below minHandshakeSlotTime, so it
	// occupies no slot for longer.
	rateRefusalDelay = 250 * time.Millisecond
	// A handshake receives about 1 KiB; crypto/tls alone would buffer up to 256 KiB for an unauthenticated peer.
	maxHandshakeBytes = 4 << 10
	acceptRetryDelay  = 100 * time.Millisecond
	dialStagger       = 250 * time.Millisecond // RFC 8305, section 5
	maxIPsPerFamily   = 4

	// maxDeferral covers the time from an announcement or a connection until the ceremony's first frame.
	maxDeferral = 500 * time.Millisecond

	queueEntryOverhead = 48
	// crypto/tls keeps, for each connection, a buffer for the largest record that it has received.
	recordSize = 4 << 10
	// lookaheadSize lets one read return a small frame, or the rest of a record and the next header.
	lookaheadSize  = 512
	writeBatchSize = 32 << 10
	// maxUnsentSize is the most that a control frame finds in the kernel's buffer, beside one bulk frame.
	maxUnsentSize = 16 << 10
)
