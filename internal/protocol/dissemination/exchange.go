// Package dissemination moves the dealings of a ceremony between its members: in the first delivery, around missing links
// and after a restart. It knows dealings only by their dealers and hashes, and has no I/O or clock.
//
// Members tell each other whose dealings they hold, and each requests what it lacks from any holder. One window for each
// direction of a member's link bounds the bytes in flight.
//
// Invariants:
//   - A dealing that a connected honest peer holds is requested until it arrives, if it is its dealer's first or named by WantHashes.
//   - A dealing is requested from one peer at a time, until that request is late. One budget bounds the duplicates.
//   - A peer has at most one request and one upload in flight, and is served at a bounded rate.
//   - An event costs no work for each member, unless it concerns that many dealings or starts or frees a request.
package dissemination

import (
	"fmt"
	"math"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// MaxBatchSize bounds the bodies in one frame. It exceeds the largest dealing, which has 393 kB.
	MaxBatchSize = 500 << 10
	// maxBatchLength bounds the dealings in one request.
	maxBatchLength = 256
	// firstBatchSize bounds the first transfer between two members. Each next one may be twice as large.
	firstBatchSize = 64 << 10
	// maxPushedSize bounds the bytes that a member receives unasked. It covers 170 members.
	maxPushedSize = 2 << 20

	// firstRequestID separates these requests from the other fetches of a ceremony.
	firstRequestID = 1 << 63
	// minUnaskedInterval limits the greetings of one peer that are answered, and the samples that it contributes unasked.
	minUnaskedInterval = time.Second
)

// Form says which bytes of a dealing are transferred. The values are those of SignedMessage.body_form.
type Form uint32

// A part is all that its recipient needs for its key, and the remainder makes it whole. Only a whole dealing can be served.
const (
	FormWhole Form = iota
	FormPart
	FormRemainder
)

// Config describes a ceremony. Members are identified by positions, from 1.
type Config struct {
	Self int
	// PeerOrder is a secret permutation of all members.
	PeerOrder   []int
	DealingSize int
	// PartSize is the approximate size of a part, and DealingSize minus that of a remainder. It is 0 if there are no parts.
	PartSize int
	// AcceptsParts lets this member fetch parts first, if its download is much slower than its peers'.
	AcceptsParts bool
	// MayHaveLegacyPeers means that a peer may lack DealingStatus. It then pushes its dealing, and expects a push.
	MayHaveLegacyPeers bool
	// IsMissing reports whether the dealing with a hash is worth fetching.
	IsMissing func(chain.Hash) bool
	// IsBacklogged reports whether the send queue to a member is so long that its requests get no answer.
	IsBacklogged func(member int) bool
	// GetRoundTrip returns that of the connection to a member without queues, or 0 if it is unknown. It may be nil.
	GetRoundTrip func(member int) time.Duration
}

// Output lists what to send after one event, in this order.
type Output struct {
	// Frames carry timestamps, so they must not wait for a commit or behind dealings.
	Frames    []Frame
	Transfers []Transfer
}

// Frame is a small frame for one member. It lacks the ceremony's ID.
type Frame struct {
	Recipient int
	Frame     *wire.CeremonyFrame
}

// Transfer is a MessageBatch with one dealing of each of Dealers, which may be empty.
type Transfer struct {
	Recipients, Dealers []int
	FetchID             uint64
	Form                Form
}

// Batch describes a received MessageBatch.
type Batch struct {
	FetchID         uint64
	UnansweredCount int
	DealingCount    int
}

// Exchange is not safe for concurrent use. The caller calls SetTime before each event, and Advance after it.
type Exchange struct {
	table      *peerTable
	advertiser advertiser
	uploader   uploader
	downloader downloader
	isActive   bool
}

// New returns an Exchange without connections or dealings.
func New(config Config) *Exchange {
	memberCount := len(config.PeerOrder)
	table := &peerTable{Config: config, held: newDealerSet(memberCount), peers: make([]*peer, memberCount+1), orderIndexes: make([]int, memberCount+1)}
	for index, member := range config.PeerOrder {
		table.peers[member] = &peer{member: member}
		table.orderIndexes[member] = index
	}
	return &Exchange{table: table, advertiser: advertiser{peerTable: table}, uploader: uploader{peerTable: table, window: newWindow(table.DealingSize)}, downloader: newDownloader(table)}
}

// SetTime sets the monotonic time.
func (e *Exchange) SetTime(now time.Duration) {
	if len(e.downloader.waiting) > 0 && e.downloader.timer.IsDue(now-idleQueueDelay) {
		e.table.stall = interval{e.table.now, now}
	}
	e.table.now = now
	e.downloader.admittedCount = 0
}

// SetConnection reports that the connection to another member opened or was replaced, or that it closed.
func (e *Exchange) SetConnection(member int, isConnected bool) {
	old := e.table.peers[member]
	if old.isConnected {
		old.isConnected = false
		e.downloader.removeSource(old)
		e.uploader.removeQueued(old)
		e.uploader.removeSent(old)
		e.advertiser.ungreeted = removeElement(e.advertiser.ungreeted, old)
	}
	e.table.peers[member] = &peer{member: member, isConnected: isConnected, recipientState: recipientState{servedUntil: old.servedUntil}}
	if isConnected {
		e.advertiser.ungreeted = append(e.advertiser.ungreeted, e.table.peers[member])
	}
}

// AddDealing reports that this member holds a further whole dealing of dealer.
func (e *Exchange) AddDealing(dealer int) {
	e.downloader.admittedCount++
	if !e.table.held.contains(dealer) {
		e.downloader.addHeld(dealer)
		e.advertiser.scheduleOffers()
	}
}

// AddPart reports that this member holds its part of a dealing of dealer.
func (e *Exchange) AddPart(dealer int) {
	e.downloader.admittedCount++
	e.downloader.addPart(dealer)
}

// DeferRemainder reports that this member can reach its key with its part of dealer's dealing. The remainder then takes neither
// its link nor its CPU from the votes.
func (e *Exchange) DeferRemainder(dealer int) { e.downloader.deferRemainder(dealer) }

// DeferAllRemainders reports that no vote needs a whole dealing any more. It also covers the parts that arrive later, but only
// DeferRemainder renews the pause.
func (e *Exchange) DeferAllRemainders() { e.downloader.deferAllRemainders() }

// StopOffers reports that the dealings are agreed. A peer that lacks one then knows its holders from their votes, or from the
// greeting of a new connection.
func (e *Exchange) StopOffers() {
	e.advertiser.isStopped = true
	e.advertiser.nextOffer.Stop()
}

// HasParts reports whether this member holds only a part of some dealer's dealing.
func (e *Exchange) HasParts() bool { return e.downloader.partCount > 0 }

// Publish starts the delivery of this member's own dealing, after AddDealing.
func (e *Exchange) Publish() { e.uploader.publish() }

// WantHashes names dealings that a connected member holds. A hash may be any key that a FetchRequest accepts.
func (e *Exchange) WantHashes(holder int, hashes []chain.Hash) {
	if p := e.table.peers[holder]; p.isConnected {
		e.downloader.hashes.addHashes(p, hashes, wantedPerMember*len(e.table.PeerOrder), e.table.IsMissing)
	}
}

// HandleStatus takes another member's status. An honest member never causes an error.
func (e *Exchange) HandleStatus(sender int, status *wire.DealingStatus) error {
	table, p := e.table, e.table.peers[sender]
	claimed, isValid := decodeDealerSet(status.GetHeldDealers(), len(table.PeerOrder))
	if !isValid {
		return fmt.Errorf("held_dealers of %d bytes names a position above %d", len(status.GetHeldDealers()), len(table.PeerOrder))
	}
	requested, err := e.decodeRequest(status)
	if err != nil || !p.isConnected {
		return err
	}
	e.measureDelays(p, status)
	if status.GetIsGreeting() {
		e.advertiser.answerGreeting(p)
	}
	if p.held == nil {
		e.advertiser.scheduleOffers()
	}
	e.downloader.handleStatus(p, claimed, status)
	e.advertiser.answerOffer(p)
	if status.GetIsAcknowledgement() {
		e.uploader.handleAcknowledgement(p)
	}
	if len(requested) > 0 && !table.IsBacklogged(sender) {
		e.uploader.queueUpload(&upload{peer: p, dealers: requested, fetchID: status.GetRequestId(), form: Form(status.GetRequestedForm())})
	}
	return nil
}

func (e *Exchange) decodeRequest(status *wire.DealingStatus) (dealers []int, _ error) {
	requested, memberCount := status.GetRequestedDealers(), len(e.table.PeerOrder)
	if len(requested) > 0 && (len(requested) > maxBatchLength || status.GetRequestId() == 0) {
		return nil, fmt.Errorf("request %d names %d dealers, expected an id and at most %d", status.GetRequestId(), len(requested), maxBatchLength)
	}
	if form := Form(status.GetRequestedForm()); form > FormRemainder || (form != FormWhole && e.table.PartSize == 0) {
		return nil, fmt.Errorf("requested_form %d does not exist in this ceremony", form)
	}
	for _, dealer := range requested {
		if dealer == 0 || dealer > uint32(memberCount) {
			return nil, fmt.Errorf("requested dealer is %d, expected 1 to %d", dealer, memberCount)
		}
		dealers = append(dealers, int(dealer))
	}
	return dealers, nil
}

func (e *Exchange) measureDelays(p *peer, status *wire.DealingStatus) {
	// The limit keeps differences of timestamps from overflowing.
	const maxTimestamp = math.MaxInt64 / 4 / uint64(time.Microsecond)
	sentAt := time.Duration(min(status.GetSentAt(), maxTimestamp)) * time.Microsecond
	table := e.table
	p.unreportedDelay, p.hasUnreportedDelay = p.delay.measureQueueDelay(sentAt, table.now)
	p.unreportedDelay -= table.stall.computeOverlap(table.now - p.unreportedDelay)
	isAnswer := (p.request != nil && !p.request.isAccepted) || (p.sentUpload != nil && status.GetIsAcknowledgement())
	if !p.hasUnreportedDelay || (!isAnswer && table.now < p.nextSampleAt) {
		return
	}
	p.nextSampleAt = table.now + minUnaskedInterval
	addSample := func(w *window, delay time.Duration) {
		delay = min(delay, maxDelaySample)
		w.queueDelays.add(delay)
		table.congestion.addSample(delay, table.now)
	}
	addSample(&e.downloader.window, p.unreportedDelay)
	if status.QueueDelay != nil {
		addSample(&e.uploader.window, time.Duration(status.GetQueueDelay())*time.Microsecond)
	}
}

// HandleBatch takes every batch of another member, after AddDealing or AddPart for what was admitted.
func (e *Exchange) HandleBatch(sender int, batch Batch) {
	if p := e.table.peers[sender]; p.isConnected {
		e.downloader.handleBatch(p, batch)
	}
}

// Advance returns what is due. Unless isActive, this member only answers its peers and fetches the hashes of WantHashes.
func (e *Exchange) Advance(isActive bool) Output {
	e.isActive = isActive
	e.downloader.advance(isActive)
	e.uploader.advance()
	if isActive {
		e.advertiser.sendGreetings()
		e.advertiser.sendOffers(e.uploader.isBusy())
	}
	return e.table.takeOutput()
}

// AddDeadlines adds the times at which Advance has work without another event.
func (e *Exchange) AddDeadlines(wake *timing.Deadline) {
	e.downloader.addDeadlines(wake)
	e.uploader.addDeadlines(wake)
	if e.isActive {
		wake.Merge(e.advertiser.nextOffer)
	}
}

// CountSources returns the number of connected peers that claim to hold a missing dealing of dealer, without those that have
// failed to deliver. The claims are not signed, so they may only delay a step.
func (e *Exchange) CountSources(dealer int) int {
	if !e.downloader.isObtainable(dealer) {
		return 0
	}
	return e.downloader.dealings[dealer].claimCount
}

// CountObtainable returns the number of dealers with a source.
func (e *Exchange) CountObtainable() int { return e.downloader.obtainableCount }

// DescribeDownload returns the state of the requests for an operator, or "" if no peer offers a missing dealing.
func (e *Exchange) DescribeDownload() string { return e.downloader.describe() }

// GetProgressTime returns the monotonic time at which the last new dealing arrived.
func (e *Exchange) GetProgressTime() time.Duration { return e.downloader.progressAt }
