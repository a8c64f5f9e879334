package transport

import "time"

// Size limits in bytes. A queue limit counts each frame as its payload plus queueEntryOverhead.
const (
	MaxMeshFrameSize   = 4 << 20
	MaxMeshQueueSize   = 32 << 20
	MaxGossipFrameSize = 256 << 10
	MaxGossipQueueSize = 4 << 20
)

// Failure detection.
const (
	// HeartbeatInterval is the longest time for which a connection sends nothing. It trades idle packets against the
	// time to detect a broken idle connection.
	HeartbeatInterval = 30 * time.Second
	// AcknowledgementTimeout closes a connection whose data the peer's kernel does not acknowledge. It also bounds
	// TCP's retransmission backoff, which would otherwise outlast a partition by up to two minutes.
	AcknowledgementTimeout = 10 * time.Second
	// ReceiveTimeout closes a connection whose peer acknowledges data but sends none, such as a paused process.
	ReceiveTimeout = 60 * time.Second
	// HandshakeTimeout bounds a whole Dial or Probe, and an inbound handshake.
	HandshakeTimeout = 10 * time.Second

	monitorInterval = 5 * time.Second
	heartbeatTicks  = int32(HeartbeatInterval / monitorInterval)
	receiveTicks    = int32(ReceiveTimeout / monitorInterval)
	// A busy connection adds a heartbeat to a write after this many ticks, to refresh the peer's clock sample.
	clockSampleTicks = 12
	// A heartbeat is no clock sample if the caller spent longer than this outside Receive before it.
	maxClockSampleDelay = 50 * time.Millisecond
	flushTimeout        = 5 * time.Second
)

// Handshakes and buffers.
const (
	// Even a refusal costs CPU time, so connections above this rate wait in the kernel's backlog.
	acceptsPerSecond = 1024
	// Accepting in batches saves a timer for each connection at the limit.
	acceptBatchSize      = 64
	maxInboundHandshakes = 512
	// An inbound handshake occupies its slot for at least this long, which limits the handshake rate.
	minHandshakeSlotTime = time.Second
	// The budget of inbound connections, of all kinds, for each validator.
	connectionBurst      = 32
	connectionsPerSecond = 4
	// rateRefusalDelay slows a validator that redials as soon as it is refused. It is below minHandshakeSlotTime, so it
	// occupies no slot for longer.
	rateRefusalDelay = time.Second / connectionsPerSecond
	// A handshake receives about 1 KiB; crypto/tls alone would buffer up to 256 KiB for an unauthenticated peer.
	maxHandshakeBytes = 4 << 10
	acceptRetryDelay  = 100 * time.Millisecond
	dialStagger       = 300 * time.Millisecond
	maxIPsPerName     = 4

	queueEntryOverhead = 32
	// One full TLS record.
	writeBufferSize = 16 << 10
	// A larger payload buffer grows as the bytes arrive, so that a header alone cannot allocate a whole frame.
	initialPayloadSize = 64 << 10
)
