package lifecycle

import (
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

// RequestKey identifies a request. Concurrent requests with one key are one request with one reply, so their number stays
// bounded while the disk stalls.
type RequestKey struct {
	Epoch  uint64
	Change Change
}

// Request asks for a change of an epoch. It is idempotent.
type Request struct {
	RequestKey
	// Announcement is normalized, or nil. It is stored if the epoch's number is unknown, and otherwise ignored.
	Announcement *chain.Announcement
	// Certificate belongs to ChangeSuccess and ChangeFailure. The caller has verified it.
	Certificate *chain.Certificate
}

// Reply means that the requested change is on disk and in effect, unless the epoch IsUnknown.
type Reply struct {
	Key       RequestKey
	IsUnknown bool
}

// adoptionState is the progress of a requested certificate.
type adoptionState int

const (
	adoptionNone adoptionState = iota
	adoptionWaiting
	adoptionSent
)

type pendingRequest struct {
	Request
	adoption adoptionState
}

// requestSet holds one epoch's requests that have no reply yet, oldest first.
type requestSet []*pendingRequest

func (s requestSet) findRequest(change Change) *pendingRequest {
	if index := slices.IndexFunc(s, func(request *pendingRequest) bool { return request.Change == change }); index >= 0 {
		return s[index]
	}
	return nil
}

func (s requestSet) findAnnouncement() *chain.Announcement {
	for _, request := range s {
		if request.Announcement != nil {
			return request.Announcement
		}
	}
	return nil
}

// HandleRequest takes a call of the chain node, a peer's certificate, or the first verified round of a chain-paced epoch.
func (m *Machine) HandleRequest(now timing.Instant, request Request) Output {
	m.addRequest(request)
	return m.advance(now)
}

func (m *Machine) addRequest(request Request) {
	requests := m.loadEpoch(request.Epoch)
	if requests.findRequest(request.Change) != nil {
		return
	}
	pending := &pendingRequest{Request: request}
	if request.Certificate != nil {
		pending.adoption = adoptionWaiting
	}
	*requests = append(*requests, pending)
}

// HandleAdopted completes a CommandAdopt.
func (m *Machine) HandleAdopted(now timing.Instant, certificate *chain.Certificate) Output {
	e := m.window.findEntry(certificate.Epoch)
	e.storage.requests.findRequest(GetOutcomeChange(certificate.Outcome)).adoption = adoptionNone
	return m.advance(now)
}

// needsAdoption also holds for a failure certificate beside a success certificate, because the two are evidence.
func (e *entry) needsAdoption(request *pendingRequest) bool {
	return request.adoption == adoptionWaiting && request.Certificate.Outcome != e.record.Outcome
}

func (e *entry) isFulfilled(request *pendingRequest) bool {
	switch request.Change {
	case ChangeCancellation:
		return e.record.IsCancelled && !e.runner.canSign()
	case ChangeStart:
		return e.record.HasVerifiedRound
	case ChangeInclusion:
		return e.record.IsIncluded
	case ChangeSuccess, ChangeFailure:
		// Without the index, a restart could omit the epoch from the plan, and never read its certificate.
		return request.adoption != adoptionSent && !e.needsAdoption(request) && e.storage.indexed.Outcome == e.record.Outcome
	default:
		return true
	}
}

func (m *Machine) replyToRequests(e *entry) {
	e.storage.requests = slices.DeleteFunc(e.storage.requests, func(request *pendingRequest) bool {
		if !e.isFulfilled(request) {
			return false
		}
		m.output.Replies = append(m.output.Replies, Reply{Key: request.RequestKey})
		return true
	})
}
