// Package ceremony is one node's state machine for one epoch's distributed key generation. It has no I/O, clock,
// randomness or goroutine: each event returns what to store, send and compute.
//
// Its state is a transcript of signed messages, the results of verification jobs, a summary and the certificates.
// Everything else is derived from those, so a restart replays the stored records and continues.
//
// Invariants, if the caller follows the contract of Output:
//   - The member never signs two conflicting messages, and never both a confirmation and an abort.
//   - The qualified set is a function of the two agreements' decisions alone.
//   - The state is succeeded only with a success certificate and a share that matches it.
package ceremony

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// Key is this node's long-term secrets.
type Key interface {
	Validator() chain.Validator
	Identity() ed25519.PrivateKey
	EncryptionSecret() *dkg.EncryptionSecret
	DealingSeed() [32]byte
}

// Config fixes a ceremony and this node's part in it.
type Config struct {
	ChainID string
	// Announcement must be normalized. If Key is not among its members, the ceremony only follows certificates.
	Announcement    *chain.Announcement
	Key             Key
	DealingWindow   time.Duration
	ComplaintWindow time.Duration
	// JobLimit is the largest number of verification jobs in flight.
	JobLimit int
	// StartedAt is the monotonic time at which this process started or last left standby.
	StartedAt time.Duration
	// GetClockOffset returns a connected member's wall clock minus this node's as of now, if it is known. It may be nil.
	GetClockOffset func(member int) (time.Duration, bool)
	// IsBacklogged reports whether the send queue to a member is so long that its requests get no answer. It may be nil.
	IsBacklogged func(member int) bool
	// IsArchived means that the epoch is pruned or cancelled, or that the caller only reads it. The records then
	// need not include the transcript. The ceremony reports its result and adopts certificates, but never signs,
	// verifies or sends.
	IsArchived bool
	// VerifySignature defaults to ed25519.Verify. A simulation of many members passes a memoized version.
	VerifySignature func(publicKey ed25519.PublicKey, message, signature []byte) bool
}

// Output lists the effects of one event. The caller writes the Records of all outputs in order, and those of one
// output atomically.
type Output struct {
	Records []Record
	// MustSync means that these and all earlier Records must be synced before any of these or later Envelopes is
	// sent, and before a later State is reported.
	MustSync  bool
	Envelopes []Envelope
	// Jobs may start at once. Each costs one full burn, and ends with a call of HandleResult.
	Jobs []VerifyJob
	// CancelledJobs holds the DealingHash of running jobs that the key does not use. The caller stops them.
	CancelledJobs []chain.Hash
	// WakeAt is the monotonic time at which to call HandleTimer. It replaces the previous value; zero means never.
	WakeAt time.Duration
	// Cost is the estimated CPU time that a frame caused after decoding, for the sender's budget.
	Cost time.Duration
}

// Envelope is a frame for some connected members.
type Envelope struct {
	Recipients []int
	Frame      *wire.CeremonyFrame
	// IsBulk lets other frames overtake this one.
	IsBulk bool
	// IsImmediate marks a frame without content, which need not wait for a sync.
	IsImmediate bool
}

// Ceremony is not safe for concurrent use. Members are identified by share indexes, from 1.
type Ceremony struct {
	config  Config
	id      chain.Hash
	self    int
	session *dkg.Session

	// now is the wall clock, for the announcement's times. elapsed never decreases, and drives all other timers.
	now           time.Time
	elapsed       time.Duration
	commitLatency time.Duration

	transcript          transcript
	dealings            *broadcastRound
	reports             *broadcastRound
	verification        verificationState
	delivery            deliveryState
	summary             *wire.StoredSummary
	isSummaryDirty      bool
	storedEvidenceCount int
	// success and failure are the certificates held. Both exist only if more than f members are faulty.
	success, failure *chain.Certificate
	successDigest    chain.Hash
	// keyError says why this member cannot obtain a share.
	keyError error

	isStarted    bool
	isStandby    bool
	isRetired    bool
	needsCatchUp bool
	isCaughtUp   bool
	// hasUnsignedReveal means that another member waits for a reveal which this member may not sign yet.
	hasUnsignedReveal bool

	output         Output
	signedMessages []*Message
}

// New restores a ceremony from the records that earlier outputs stored, if any. The caller then calls HandleTimer,
// and HandleConnection for each connected member.
func New(config Config, records []Record) (*Ceremony, error) {
	if config.VerifySignature == nil {
		config.VerifySignature = ed25519.Verify
	}
	announcement := config.Announcement
	c := &Ceremony{
		config:         config,
		id:             announcement.CeremonyID(config.ChainID),
		self:           announcement.ShareIndex(config.Key.Validator().ID),
		transcript:     newTranscript(),
		verification:   newVerificationState(),
		delivery:       newDeliveryState(len(announcement.Members)),
		summary:        &wire.StoredSummary{},
		isSummaryDirty: true,
	}
	encryptionKeys := make([][48]byte, len(announcement.Members))
	for index, member := range announcement.Members {
		encryptionKeys[index] = member.EncryptionKey
	}
	var err error
	if c.session, err = dkg.NewSession(c.id, announcement.Threshold, encryptionKeys); err != nil {
		return nil, err
	}
	if c.self != 0 {
		if announced, own := announcement.Members[c.self-1], config.Key.Validator(); announced != own {
			c.keyError = fmt.Errorf("the announcement lists encryption_key %s for this validator, but the key file has %s",
				announced.EncryptionKey, own.EncryptionKey)
		}
	}
	c.dealings, c.reports = c.newDealingRound(), c.newReportRound()
	if err := c.restore(records); err != nil {
		return nil, fmt.Errorf("restore epoch %d: %w", announcement.Epoch, err)
	}
	return c, nil
}

// ID returns the ceremony ID.
func (c *Ceremony) ID() chain.Hash {
	return c.id
}

// HandleTimer advances the clock. It may be called at any time.
func (c *Ceremony) HandleTimer(now timing.Instant) Output {
	c.setClock(now)
	return c.advance()
}

// HandleStandby enters or leaves standby, in which the member signs nothing. After standby it catches up, because
// another instance has signed under its identity.
func (c *Ceremony) HandleStandby(now timing.Instant, isStandby bool) Output {
	c.setClock(now)
	if c.isStandby && !isStandby {
		c.needsCatchUp = c.needsCatchUp || c.isStarted || !now.Wall.Before(c.config.Announcement.CeremonyStart)
		c.isCaughtUp = false
		c.resetSyncs()
	}
	c.isStandby = isStandby
	return c.advance()
}

// HandleCancellation archives the ceremony for good. The caller stops all jobs, and sets IsArchived from then on.
func (c *Ceremony) HandleCancellation(now timing.Instant) Output {
	c.setClock(now)
	c.config.IsArchived, c.isSummaryDirty = true, true
	return c.advance()
}

// SetCommitLatency reports the duration of a recent disk commit, which extends the timeouts.
func (c *Ceremony) SetCommitLatency(latency time.Duration) {
	c.commitLatency = latency
}

// SetRetired says whether a later epoch has replaced this one. A member of a retired epoch still answers its peers, but
// starts a sync only if it lacks a certificate or its share, or must catch up to sign a reveal.
func (c *Ceremony) SetRetired(isRetired bool) {
	c.isRetired = isRetired
}

func (c *Ceremony) setClock(now timing.Instant) {
	if c.now.IsZero() {
		isEarlyProcess := now.ConvertToWall(c.config.StartedAt).Before(c.config.Announcement.CeremonyStart)
		c.needsCatchUp = c.needsCatchUp || !isEarlyProcess
		// A later process may run on an empty disk, and this member may have confirmed before.
		c.summary.MayAbort = c.summary.MayAbort || (c.isSummaryDirty && isEarlyProcess)
	}
	c.now, c.elapsed = now.Wall, now.Monotonic
}

// advance takes every step that the current state permits, in protocol order, and returns the event's effects.
func (c *Ceremony) advance() Output {
	if c.isParticipant() {
		c.updateStart()
		c.updateCatchUp()
		c.deal()
		c.advanceBroadcast(c.dealings)
		c.updateVerifiedCount()
		c.complain()
		c.report()
		c.advanceBroadcast(c.reports)
		c.deriveGroupKey()
		c.revealShares()
		c.deriveShare()
		c.confirmOrAbort()
		c.assembleCertificates()
		c.scheduleJobs()
		c.advanceDelivery()
	}
	return c.takeOutput()
}

func (c *Ceremony) takeOutput() Output {
	for messages := range slices.Chunk(c.signedMessages, MaxBatchLength) {
		c.sendMessages(c.listConnectedMembers(), messages, 0)
	}
	c.storeNewEvidence()
	if c.isSummaryDirty {
		c.storeRecord(summaryKey, mustMarshal(c.summary))
	}
	output := c.output
	output.WakeAt = c.computeWakeTime()
	c.output, c.signedMessages, c.isSummaryDirty = Output{}, nil, false
	return output
}

func (c *Ceremony) computeWakeTime() time.Duration {
	announcement := c.config.Announcement
	delays := []time.Duration{announcement.CeremonyStart.Sub(c.now), announcement.CeremonyDeadline.Sub(c.now)}
	if c.isParticipant() {
		delays = append(delays, c.delivery.livenessDeadline-c.elapsed)
		if interval, _ := c.selectSyncRate(); interval > 0 {
			delays = append(delays, c.delivery.lastSyncAt+interval-c.elapsed)
		}
		for _, round := range []*broadcastRound{c.dealings, c.reports} {
			if wakeAt, ok := round.agreement.WakeAt(c.elapsed); ok {
				delays = append(delays, wakeAt-c.elapsed)
			}
			delays = append(delays, round.windowEnd-c.elapsed)
		}
	}
	delays = slices.DeleteFunc(delays, func(delay time.Duration) bool { return delay <= 0 })
	if len(delays) == 0 {
		return 0
	}
	return c.elapsed + slices.Min(delays)
}

func (c *Ceremony) isParticipant() bool {
	return c.self != 0 && !c.config.IsArchived
}

func (c *Ceremony) memberCount() int {
	return len(c.config.Announcement.Members)
}

func (c *Ceremony) isMember(shareIndex int) bool {
	return shareIndex >= 1 && shareIndex <= c.memberCount()
}

func (c *Ceremony) memberID(member int) chain.ValidatorID {
	return c.config.Announcement.Members[member-1].ID
}

// selectMembers returns the ascending share indexes that satisfy a condition.
func (c *Ceremony) selectMembers(condition func(member int) bool) []int {
	var members []int
	for member := 1; member <= c.memberCount(); member++ {
		if condition(member) {
			members = append(members, member)
		}
	}
	return members
}
