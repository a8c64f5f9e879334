package main

import "time"

type config struct {
	hasClockQueries          bool
	memberCount              int
	seed                     uint64
	costFactor, budgetFactor float64
	storedFraction           float64
	startSpread              time.Duration
	receiveWindow            int
}

// newMeasuredConfig describes the runs on 125 machines. Their power failed after 5.5 s, of which the last 0.5 s were not
// committed, and the median member needed 7.6 s for all dealings. They started again 3 to 5 s later.
// costFactor is the one fitted parameter: with it, the run without queries takes the real one's time and CPU time.
func newMeasuredConfig() config {
	return config{
		hasClockQueries: true, memberCount: 1000, costFactor: 2, budgetFactor: 1,
		storedFraction: 2.0 / 3, startSpread: 2 * time.Second, receiveWindow: 128 << 10, // Linux's default
	}
}

// The machines of those runs. Steal time is exponential: 7% on the median machine, and 50% on the worst.
const (
	membersPerMachine = 8
	tunnelShare       = 0.22
	meanStealShare    = 0.10
	maxStealShare     = 0.55
	// segmentSize is what a reader must free before TCP reopens its window.
	segmentSize = 60_000
	// timeSlice is the time after which Go's scheduler preempts a goroutine.
	timeSlice = 10 * time.Millisecond
)

// delays holds the one-way delays between the regions.
var delays = [3][3]time.Duration{
	{0, 45 * time.Millisecond, 120 * time.Millisecond},
	{45 * time.Millisecond, 0, 80 * time.Millisecond},
	{120 * time.Millisecond, 80 * time.Millisecond, 0},
}

// CPU time, as in test/sim/ceremonysim/resource_cpu.go. The check of a dealing is from the profile of 1,000 members.
const (
	actionTime          = 5 * time.Microsecond
	actionTimePerMember = 25 * time.Nanosecond
	receivedFrameTime   = 40 * time.Microsecond
	receivedByteTime    = 8 * time.Nanosecond
	sentFrameTime       = 25 * time.Microsecond
	sentByteTime        = 3 * time.Nanosecond
	committedByteTime   = 5 * time.Nanosecond
	signatureCheckTime  = 80 * time.Microsecond
	signingTime         = signatureCheckTime / 2
	handshakeTime       = time.Millisecond
	checkTimePerMember  = 3800 * time.Nanosecond
	// A charge to the release's budget table takes 3.1 µs while 1,000 peers are throttled.
	chargeTimePerThrottled = 3 * time.Nanosecond
)

// Sizes in bytes.
const (
	frameOverhead        = 50
	hashSize             = 32
	querySize            = 40
	readingSize          = 180
	voteSize             = 110
	digestsSize          = 14 * 16
	dealingSizePerMember = 65
)

// The remaining constants are those of commit 32be1b4. These are from internal/system/budget and ceremony/admission.go.
const (
	peerBurst          = 100 * time.Millisecond
	peerRate           = 3 * time.Millisecond
	sharedBurst        = 4 * time.Second
	sharedRate         = 100 * time.Millisecond
	frameCost          = 25 * time.Microsecond
	byteCost           = 8 * time.Nanosecond
	recordCost         = 10 * time.Microsecond
	connectionCost     = 5 * time.Millisecond
	eventCost          = 5 * time.Microsecond
	hashCost           = 200 * time.Nanosecond
	messageCost        = 3 * time.Microsecond
	decodingCost       = 10 * time.Microsecond
	signatureCheckCost = 100 * time.Microsecond
)

// From internal/system/transport and internal/protocol/mesh.
const (
	recordSize             = 4 << 10
	acknowledgementTimeout = 10 * time.Second
	dialBurst              = 1000
	dialsPerSecond         = 32
	maxConcurrentDials     = 96
	minDialSlotTime        = 500 * time.Millisecond
	initialDialTime        = 500 * time.Millisecond
	maxDialTime            = 10 * time.Second
	dialSampleCount        = 9
	minFallbackDelay       = 100 * time.Millisecond
	fallbackDelay          = 8 * time.Second
	minBackoff             = 500 * time.Millisecond
	backoffFactor          = 4
	backoffPerLostPeer     = 15 * time.Second
	maxBackoff             = 2 * time.Minute
	maxProbeCycle          = 150 * time.Second
	probeInterval          = 3 * time.Second
	maxRetriedPeers        = 16
	minStableDuration      = 30 * time.Second
)

// From internal/protocol/transcriptsync and internal/protocol/ceremony.
const (
	queuedPassBurst       = 8
	queuedPassInterval    = 500 * time.Millisecond
	minPeriodicInterval   = 500 * time.Millisecond
	maxPeriodicInterval   = 4 * time.Second
	periodicPeerCount     = 2
	backoffDivisor        = 8
	claimTimeout          = 500 * time.Millisecond
	requestTimeout        = 2 * time.Second
	maxRetryCount         = 4
	fetchLength           = 64
	maxFetchReplySize     = 500 << 10
	relayCount            = 8
	minHopTime            = 300 * time.Millisecond
	hopTimePerMember      = 250 * time.Microsecond
	minQueryInterval      = 2 * time.Second
	maxQueryInterval      = 16 * time.Second
	maxQueryJitter        = 4 * time.Second
	readingDelayTolerance = time.Second
	ownQueryTime          = 4 * time.Second
	maxProxyLimit         = 3
)
