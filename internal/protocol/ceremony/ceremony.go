// Package ceremony is one node's state machine for one epoch's distributed key generation. It has no I/O, clock,
// randomness or goroutine: each event returns what to store, send and compute.
//
// Its state is a transcript of signed messages, the results of verification jobs, a summary and the certificates.
// Everything else is derived from those, so a restart replays the stored records and continues.
//
// A Ceremony passes each event to its parts, which own the state: publisher what to sign, substitution whether to deal
// for a missing dealer, signingGuard whether signing is safe,
// admission what enters the transcript, a stageState when to agree and on what, verification the burns, outcome the
// key and the certificates, peerTable who answers, relayTable the detours around missing links,
// package dissemination the transfer of dealings, and package transcriptsync the repair of missed messages.
//
// Invariants, if the caller follows the contract of Output:
//   - The member never signs two conflicting messages, and never both a confirmation and an abort.
//   - The qualified set is a function of the two agreements' decisions alone.
//   - The state is succeeded only with a success certificate and a share that matches it.
package ceremony

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/dissemination"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/timing"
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
	// Burn is the CPU time that the caller adds to each job.
	Burn time.Duration
	// StartedAt is the monotonic time at which this process started or last left standby.
	StartedAt time.Duration
	// GetClockOffset returns a connected member's wall clock minus this node's as of now, if it is known. It must not take a
	// late heartbeat for a clock that is behind. It may be nil.
	GetClockOffset func(member int) (time.Duration, bool)
	// IsBacklogged reports whether the send queue to a member is so long that its requests get no answer. It may be nil.
	IsBacklogged func(member int) bool
	// GetRoundTrip returns that of the connection to a member without queues, or 0 if it is unknown. It may be nil.
	GetRoundTrip func(member int) time.Duration
	// ReportsMissingAnnouncement reports whether a connected member would answer a liveness check even without this
	// ceremony's announcement. It may be nil.
	ReportsMissingAnnouncement func(member int) bool
	// GetTenure returns what this data directory was to its validator at announcedAt. If it is nil, it was the active one.
	GetTenure func(announcedAt time.Time) standby.Tenure
	// IsArchived means that the epoch is pruned or cancelled, or that the caller only reads it. The records then
	// need not include the transcript. The ceremony reports its result and adopts certificates, but never signs,
	// verifies or sends.
	IsArchived bool
	// VerifySignature defaults to a check with the verdicts of ed25519.Verify. A simulation of many members passes a memoized version.
	VerifySignature func(publicKey ed25519.PublicKey, message, signature []byte) bool
	// RunCheck defaults to VerifyJob.Run, and can be memoized likewise.
	RunCheck func(VerifyJob) VerifyResult
	// Dealing is the body of this member's dealing, which is deterministic. If it is nil, the ceremony computes it.
	Dealing []byte
}

// Output lists the effects of one event. The caller writes the Records of all outputs in order, and those of one
// output atomically, except that a crash may keep only those with IsInTranscript.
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
	// WakeAt is when to call HandleTimer. It replaces the previous value.
	WakeAt timing.Deadline
	// Cost is the estimated CPU time that a frame caused after decoding, for the sender's budget.
	Cost time.Duration
}

// Envelope is a frame for some connected members.
type Envelope struct {
	Recipients []int
	// Frame is nil for a transfer of dealings.
	Frame *wire.CeremonyFrame
	// IsBulk lets other frames overtake this one.
	IsBulk bool
	// IsImmediate marks a frame without a signature of this member, which need not wait for a sync.
	IsImmediate bool

	// segments is the result of Encode for a transfer.
	segments [][]byte
}

// Encode returns the bytes of the MeshFrame as at least one segment. The caller must not modify them.
func (e Envelope) Encode() [][]byte {
	if e.segments != nil {
		return e.segments
	}
	return [][]byte{wire.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Ceremony{Ceremony: e.Frame}})}
}

// Ceremony is not safe for concurrent use. Members are identified by their positions in the announcement, from 1.
type Ceremony struct {
	parameters *parameters
	config     Config

	clock             clockState
	guard             *signingGuard
	publisher         *publisher
	relays            *relayTable
	quorums           *quorumFetcher
	peers             *peerTable
	transcript        *transcript
	admission         *admission
	sync              *transcriptsync.Syncer
	bodies            *dissemination.Exchange
	dealings, reports *stageState
	availability      *availability
	verification      *verification
	outcome           *outcome
	outbox            outbox
	residency         residency
	signatures        signatureChecker

	isShareDeferred bool
	isRetired       bool
	stored          storedState
}

// New restores a ceremony from the records that earlier outputs stored, if any. The caller then calls HandleTimer,
// and HandleConnection for each connected member.
func New(config Config, records []Record) (*Ceremony, error) {
	parameters, err := newParameters(config)
	if err != nil {
		return nil, err
	}
	c := &Ceremony{parameters: parameters, config: config, outbox: outbox{ceremonyID: parameters.id}}
	c.transcript = newTranscript(parameters)
	c.peers = newPeerTable(parameters, config, &c.clock, &c.outbox)
	c.quorums = &quorumFetcher{parameters: parameters, transcript: c.transcript, peers: c.peers}
	c.relays = newRelayTable(c.peers, &c.outbox)
	c.verification = newVerification(parameters, config)
	c.bodies = c.newExchange()
	c.availability = newAvailability(parameters, c.bodies)
	lottery := newLottery(parameters, config.Key)
	c.dealings = newStageState(StageDealings, dealingRules{c.transcript, c.verification, c.availability}, config.DealingWindow, c.transcript, c.peers, lottery)
	c.reports = newStageState(StageReports, selectReportRules(c.dealings), config.ComplaintWindow, c.transcript, c.peers, lottery)
	c.outcome = newOutcome(parameters, c.transcript, config.Key.Validator())
	verifySignature := config.VerifySignature
	if verifySignature == nil {
		verifySignature = c.signatures.verifySignature
	}
	c.admission = newAdmission(c.dealings, c.reports, verifySignature, c.acceptMessage)
	c.transcript.isRemainderObtainable = func(dealer int) bool { return c.bodies.CountSources(dealer) > 0 }
	c.admission.wantDealing = func(holder int, hash chain.Hash) { c.bodies.WantHashes(holder, []chain.Hash{hash}) }
	c.sync = c.newSyncer()
	c.guard = &signingGuard{
		parameters: parameters, clock: &c.clock, peers: c.peers, transcript: c.transcript, sync: c.sync, outcome: c.outcome,
		dealings: c.dealings, reports: c.reports,
		memberClocks: newMemberClocks(c.peers, config.GetClockOffset), getTenure: config.GetTenure, startedAt: config.StartedAt,
	}
	c.publisher = &publisher{
		parameters: parameters, key: config.Key, clock: &c.clock, guard: c.guard, transcript: c.transcript,
		dealings: c.dealings, reports: c.reports, verification: c.verification, outcome: c.outcome, outbox: &c.outbox,
		accept: c.acceptOwnMessage, preparedDealing: config.Dealing,
		substitution: &substitution{parameters: parameters, peers: c.peers, dealings: c.dealings},
	}
	if err := c.restore(records); err != nil {
		return nil, fmt.Errorf("restore epoch %d: %w", config.Announcement.Epoch, err)
	}
	return c, nil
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
	c.guard.setStandby(isStandby)
	return c.advance()
}

// HandleResult takes the result of a job from Output.Jobs.
func (c *Ceremony) HandleResult(now timing.Instant, result VerifyResult) Output {
	c.setClock(now)
	wasRunning := c.verification.finishJob(result)
	if wasRunning {
		c.outbox.storeResult(result)
		c.outcome.addJobResult(result)
		c.verification.screenDealing(result)
	}
	return c.advance()
}

// HandleCertificate adopts a certificate that the caller has verified against the announcement.
func (c *Ceremony) HandleCertificate(now timing.Instant, certificate *chain.Certificate) Output {
	c.setClock(now)
	if c.config.IsArchived && c.parameters.self != 0 && c.computeProgressRecordTime() != never {
		// Clients have seen the progress without this certificate's aborts.
		c.recordProgressAtEnd()
	}
	isNew := c.adoptCertificate(certificate)
	if isNew {
		c.outbox.storeCertificate(certificate)
	}
	return c.advance()
}

// HandleCancellation archives the ceremony for good. The caller stops all jobs, and sets IsArchived from then on.
func (c *Ceremony) HandleCancellation(now timing.Instant) Output {
	c.setClock(now)
	if c.outcome.success == nil && !c.HasProgressAtEnd() && c.hasObservedEnd() {
		c.recordProgressAtEnd()
	}
	c.config.IsArchived = true
	c.outcome.isDirty = true
	return c.advance()
}

// SetCommitLatency reports the duration of a recent disk commit, which extends the timeouts.
func (c *Ceremony) SetCommitLatency(latency time.Duration) {
	c.clock.commitLatency = latency
}

// SetRetired says whether a later epoch has replaced this one. A member of a retired epoch still answers its peers, but
// starts a sync only if it lacks a certificate or its share, or must catch up to sign a reveal.
func (c *Ceremony) SetRetired(isRetired bool) {
	c.isRetired = isRetired
}

// SetShareDeferred says whether this member does without its missing share. It then answers its peers, but burns nothing.
func (c *Ceremony) SetShareDeferred(isDeferred bool) {
	c.isShareDeferred = isDeferred
}

func (c *Ceremony) isObtainingShare() bool { return c.NeedsShare() && !c.isShareDeferred }

func (c *Ceremony) setClock(now timing.Instant) {
	isFirstEvent := c.clock.Wall.IsZero()
	c.clock.setTime(now)
	if isFirstEvent {
		c.peers.extendRedialGrace()
	}
	c.sync.SetTime(now.Monotonic, c.peers.getLatency())
	c.bodies.SetTime(now.Monotonic)
}

func (c *Ceremony) takeOutput() Output {
	c.storeChanges()
	output := c.outbox.takeOutput(c.peers.listConnected)
	output.WakeAt = c.computeWakeTime()
	c.clock.wakeAt = output.WakeAt
	return output
}

func (c *Ceremony) computeWakeTime() timing.Deadline {
	var wake timing.Deadline
	if c.Certificate() == nil {
		deadline := c.parameters.announcement.CeremonyDeadline
		c.clock.addWallDeadlines(&wake, c.parameters.announcement.AnnouncementTime(), c.parameters.announcement.CeremonyStart,
			deadline, deadline.Add(-c.GetClockCorrection()))
	}
	if c.isParticipant() {
		c.sync.AddDeadlines(&wake)
		c.relays.addDeadlines(&wake)
		c.quorums.addDeadlines(&wake)
		c.bodies.AddDeadlines(&wake)
		c.dealings.addDeadlines(&wake)
		c.reports.addDeadlines(&wake)
		wake.ArmByNext(c.clock.Monotonic, c.guard.abortCheck.waitEnd, c.publisher.substitution.wakeAt, c.computeProgressRecordTime())
		if c.guard.isCatchingUp() {
			wake.ArmByNext(c.clock.Monotonic, c.clock.getRedialEnd())
		}
	}
	if c.outcome.hasNewParticipants {
		wake.ArmByNext(c.clock.Monotonic, c.stored.participantsAt)
	}
	if wake.GetTime() == never {
		wake.Stop()
	}
	return wake
}

func (c *Ceremony) isParticipant() bool {
	return c.parameters.self != 0 && !c.config.IsArchived
}

// acceptMessage takes a message that admission has authenticated.
func (c *Ceremony) acceptMessage(message *Message) {
	c.outbox.storeMessage(messagePrefix, message)
	c.adopt(message)
	if message.Author == c.parameters.self {
		c.guard.recordForeignSignature(message)
	}
	c.relays.queueMessages(c.admission.listRelayable(message))
	switch message.Kind {
	case KindProposal:
		c.sync.ResetBackoff()
		c.sync.ReportProgress()
	case KindDealing, KindReport, KindPrevote, KindPrecommit, KindConfirmation:
		c.sync.ReportProgress()
	}
}

func (c *Ceremony) acceptOwnMessage(message *Message) {
	c.insert(message)
	if message.Kind == KindDealing {
		c.bodies.Publish()
	}
	c.sync.ResetBackoff()
}

// adopt inserts a message that this process did not sign.
func (c *Ceremony) adopt(message *Message) {
	if message.Author == c.parameters.self {
		c.guard.recordEarlierSignature()
	}
	c.insert(message)
}

// insert adds an authenticated message that the transcript lacks, and passes it to the parts that depend on it.
func (c *Ceremony) insert(message *Message) {
	if message.Form == FormPart {
		c.insertPart(message)
		return
	}
	c.transcript.add(message)
	c.outcome.addParticipant(message)
	c.dealings.observeMessage(message)
	c.reports.observeMessage(message)
	if message.Kind == KindDealing {
		c.verification.offerDealing(message)
		c.bodies.AddDealing(message.Author)
	}
	if message.verdict == verdictValid {
		c.reports.collectHeldItems()
	}
	c.invalidateSyncGroups(message)
	c.quorums.observeMessage(message)
}

// adoptCertificate keeps the first certificate of each outcome. Its signatures join the transcript, which relays them
// to other members and exposes double signers.
func (c *Ceremony) adoptCertificate(certificate *chain.Certificate) bool {
	template, isNew := c.outcome.addCertificate(certificate)
	if !isNew {
		return false
	}
	if c.outcome.success == nil {
		c.signatures = signatureChecker{}
	}
	for _, signature := range certificate.Signatures {
		signer := c.parameters.getHolder(signature.ShareIndex)
		if template.Kind == KindAbort && signer == c.parameters.self {
			// An own abort that the summary lacks is that of another data directory.
			c.outcome.summary.MayAbort = c.outcome.hasSyncedForAbort()
		}
		message := template
		message.Author = signer
		message.Signature = signature.Signature
		message.Hash = sha256.Sum256(c.parameters.buildSigningBytes(&message))
		if c.transcript.byKey[message.Hash] == nil {
			c.adopt(&message)
		}
	}
	return true
}
