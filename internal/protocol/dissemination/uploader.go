package dissemination

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// maxUploadWait is how long a request waits for the window. It is then refused, so that its sender asks another holder.
	maxUploadWait = 150 * time.Millisecond
	// A peer gets the bytes of one transcript in each transcriptInterval, and those of maxServedAhead at once. An honest
	// peer needs more than one transcript only if replies are lost.
	transcriptInterval = 30 * time.Second
	maxServedAhead     = 2 * transcriptInterval
)

// recipientState is the part of a peer that the uploader owns.
type recipientState struct {
	// queuedUpload waits for the window, and sentUpload for its acknowledgement. Either may be nil.
	queuedUpload, sentUpload *upload
	acknowledgedSize         int
	// servedUntil is when the peer's allowance is full again. It outlasts the connection.
	servedUntil time.Duration
	// owesAcknowledgement outlasts the timeout of sentUpload.
	owesAcknowledgement bool
	hasPendingPush      bool
}

// upload is the answer to a request, or with the fetchID 0 a push.
type upload struct {
	peer    *peer
	dealers []int
	fetchID uint64
	form    Form
	// startedAt is when the upload was queued, and later when it was sent.
	startedAt time.Duration
}

// uploader sends dealings under one window. The peers that were served least go first, so none can starve another.
type uploader struct {
	*peerTable
	window window
	// Both lists ascend by startedAt.
	queued, sent []*upload
	timer        timing.Deadline
}

// publish pushes this member's dealing to the peers that expect that, and announces it to some others. A push does not wait for
// the window, which would need round trips to grow, but holds up the other uploads.
func (u *uploader) publish() {
	push := Transfer{Dealers: []int{u.Self}}
	for _, member := range u.PeerOrder {
		p := u.peers[member]
		switch {
		case !p.isConnected || p.holds(u.Self):
		case u.isLegacy(p) || u.isPushCommittee():
			push.Recipients = append(push.Recipients, member)
			p.hasPendingPush = true
			if p.held != nil {
				u.addSent(&upload{peer: p, dealers: push.Dealers})
			}
		case len(u.addressed) < announcementFanout:
			u.queueStatus(p)
		}
	}
	if len(push.Recipients) > 0 {
		u.output.Transfers = append(u.output.Transfers, push)
	}
}

// queueUpload replaces what is queued for a peer.
func (u *uploader) queueUpload(next *upload) {
	u.removeQueued(next.peer)
	if next.peer.owesAcknowledgement && 2*u.window.usedSize >= u.window.size {
		// Such a peer holds its part of the window until the timeout.
		u.refuseUpload(next)
		return
	}
	next.startedAt = u.now
	next.peer.queuedUpload = next
	u.queued = append(u.queued, next)
}

func (u *uploader) removeQueued(p *peer) {
	if p.queuedUpload != nil {
		u.queued = removeElement(u.queued, p.queuedUpload)
		p.queuedUpload = nil
	}
}

func (u *uploader) handleAcknowledgement(p *peer) {
	p.hasPendingPush = false
	p.owesAcknowledgement = false
	if sent := p.sentUpload; sent != nil {
		p.acknowledgedSize += u.getSize(sent)
		u.window.adjust(u.getSize(sent), u.now-sent.startedAt)
		u.removeSent(p)
	}
}

func (u *uploader) removeSent(p *peer) {
	if p.sentUpload != nil {
		u.window.usedSize -= u.getSize(p.sentUpload)
		u.sent = removeElement(u.sent, p.sentUpload)
		p.sentUpload = nil
	}
}

func (u *uploader) getSize(sent *upload) int { return len(sent.dealers) * u.getBodySize(sent.form) }

func (u *uploader) getServedAhead(p *peer) time.Duration { return max(0, p.servedUntil-u.now) }

// computeAllowanceTime returns the time in which a peer's allowance grows by one dealing.
func (u *uploader) computeAllowanceTime(form Form) time.Duration {
	return transcriptInterval * time.Duration(u.getBodySize(form)) / time.Duration(len(u.PeerOrder)*u.DealingSize)
}

func (u *uploader) isBusy() bool { return !u.window.hasRoom() }

func (u *uploader) advance() {
	if u.timer.IsDue(u.now) {
		u.expireUploads()
	}
	for len(u.queued) > 0 && u.window.hasRoom() {
		u.startUpload(slices.MinFunc(u.queued, func(a, b *upload) int { return cmp.Compare(u.getServedAhead(a.peer), u.getServedAhead(b.peer)) }))
	}
	for len(u.queued) > 0 && u.now >= u.getRefusalTime() {
		u.refuseUpload(u.queued[0])
	}
}

func (u *uploader) refuseUpload(refused *upload) {
	refused.dealers = nil
	u.startUpload(refused)
}

func (u *uploader) getRefusalTime() time.Duration {
	return u.queued[0].startedAt + maxUploadWait
}

// expireUploads treats an upload without an acknowledgement as complete, so that silent peers cannot hold an idle link's window.
func (u *uploader) expireUploads() {
	u.timer.Stop()
	for _, sent := range slices.Clone(u.sent) {
		if deadline := u.computeDeadline(sent); u.now < deadline {
			u.timer.ArmBy(deadline)
			continue
		}
		u.window.adjust(u.getSize(sent), u.now-sent.startedAt)
		u.removeSent(sent.peer)
	}
}

func (u *uploader) computeDeadline(sent *upload) time.Duration {
	return sent.startedAt + computeTransferTimeout(u.getSize(sent)) + u.getExtraTime()
}

// startUpload sends a status before the dealings. It is a sample of the delay, and shows the peer that this member is running.
func (u *uploader) startUpload(next *upload) {
	p := next.peer
	u.removeQueued(p)
	// A peer that acknowledges nothing gets little of the window.
	limit := u.countPerBatch(min(u.window.size/2, firstBatchSize+2*p.acknowledgedSize), next.form)
	limit = min(limit, int((maxServedAhead-u.getServedAhead(p))/u.computeAllowanceTime(next.form)))
	if p.hasPendingPush && slices.Contains(next.dealers, u.Self) {
		// The push is ahead of this reply. Only if it was dropped does the peer ask again.
		next.dealers = removeElement(next.dealers, u.Self)
		p.hasPendingPush = false
	}
	next.dealers = slices.DeleteFunc(next.dealers, func(dealer int) bool { return !u.held.contains(dealer) || p.holds(dealer) })
	next.dealers = next.dealers[:min(len(next.dealers), max(0, limit))]
	u.output.Transfers = append(u.output.Transfers, Transfer{Recipients: []int{p.member}, Dealers: next.dealers, FetchID: next.fetchID, Form: next.form})
	if len(next.dealers) > 0 {
		u.queueStatus(p)
		u.addSent(next)
	}
}

// addSent replaces what is in flight to a peer.
func (u *uploader) addSent(next *upload) {
	p := next.peer
	u.removeSent(p)
	next.startedAt = u.now
	p.sentUpload = next
	p.owesAcknowledgement = next.fetchID != 0
	u.totalServedCount += len(next.dealers)
	p.servedUntil = max(p.servedUntil, u.now) + time.Duration(len(next.dealers))*u.computeAllowanceTime(next.form)
	u.sent = append(u.sent, next)
	u.window.usedSize += u.getSize(next)
	u.timer.ArmBy(u.computeDeadline(next))
}

func (u *uploader) addDeadlines(wake *timing.Deadline) {
	// An expiry matters only while it holds up an upload or an offer, and any event makes up for it.
	if u.isBusy() {
		wake.Merge(u.timer)
	}
	if len(u.queued) > 0 {
		wake.ArmBy(u.getRefusalTime())
	}
}

func removeElement[Element comparable](list []Element, removed Element) []Element {
	if index := slices.Index(list, removed); index >= 0 {
		return slices.Delete(list, index, index+1)
	}
	return list
}
