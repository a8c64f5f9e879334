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
	// maxPushWait applies to a push on an idle link, where the window needs one or two round trips to grow.
	maxPushWait = 400 * time.Millisecond
	// pushIdleGain lets the acknowledgements of the first window release most of the other pushes.
	pushIdleGain = 4
	// A connection gets at most servedPerMember dealings for each member.
	servedPerMember = 2
)

// recipientState is the part of a peer that the uploader owns.
type recipientState struct {
	// queuedUpload waits for the window, and sentUpload for its acknowledgement. Either may be nil.
	queuedUpload, sentUpload      *upload
	servedCount, acknowledgedSize int
	hasPendingPush                bool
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

func newUploader(table *peerTable) uploader {
	idleGain := 1
	if table.isPushCommittee() {
		idleGain = pushIdleGain
	}
	return uploader{peerTable: table, window: newWindow(table.DealingSize, idleGain)}
}

// publish sends this member's dealing to the peers that expect a push, and announces it to the others.
func (u *uploader) publish() {
	var legacyMembers []int
	for _, member := range u.PeerOrder {
		switch p := u.peers[member]; {
		case !p.isConnected || p.holds(u.Self):
		case u.isLegacy(p):
			// It would neither ask for the dealing nor acknowledge it.
			legacyMembers = append(legacyMembers, member)
			p.hasPendingPush = true
		case u.isPushCommittee() && p.queuedUpload == nil:
			u.queueUpload(&upload{peer: p, dealers: []int{u.Self}})
			p.hasPendingPush = true
		default:
			u.queueStatus(p)
		}
	}
	if len(legacyMembers) > 0 {
		u.output.Transfers = append(u.output.Transfers, Transfer{Recipients: legacyMembers, Dealers: []int{u.Self}})
	}
}

// queueUpload replaces what is queued for a peer.
func (u *uploader) queueUpload(next *upload) {
	u.removeQueued(next.peer)
	next.startedAt = u.now
	next.peer.queuedUpload = next
	u.queued = append(u.queued, next)
}

func (u *uploader) removeQueued(p *peer) {
	if p.queuedUpload == nil {
		return
	}
	if p.queuedUpload.fetchID == 0 {
		p.hasPendingPush = false
	}
	u.queued = removeElement(u.queued, p.queuedUpload)
	p.queuedUpload = nil
}

func (u *uploader) handleAcknowledgement(p *peer) {
	if p.queuedUpload == nil {
		p.hasPendingPush = false
	}
	if sent := p.sentUpload; sent != nil {
		p.acknowledgedSize += u.getSize(sent)
		u.window.latencies.add(u.now - sent.startedAt)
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

func (u *uploader) isBusy() bool { return !u.window.hasRoom() }

func (u *uploader) advance() {
	if u.timer.IsDue(u.now) {
		u.expireUploads()
	}
	for len(u.queued) > 0 && u.window.hasRoom() {
		u.startUpload(slices.MinFunc(u.queued, func(a, b *upload) int { return cmp.Compare(a.peer.servedCount, b.peer.servedCount) }))
	}
	for len(u.queued) > 0 && u.now >= u.getRefusalTime() {
		refused := u.queued[0]
		refused.dealers = nil
		u.startUpload(refused)
	}
}

func (u *uploader) getRefusalTime() time.Duration {
	first := u.queued[0]
	if first.fetchID == 0 && !u.window.isCongested() {
		return first.startedAt + maxPushWait + u.localLatency
	}
	return first.startedAt + maxUploadWait + u.localLatency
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
	return sent.startedAt + u.window.computeTimeout(u.getSize(sent)) + u.localLatency
}

// startUpload sends a status before the dealings. It is a sample of the delay, and shows the peer that this member is running.
func (u *uploader) startUpload(next *upload) {
	p := next.peer
	u.removeQueued(p)
	u.removeSent(p)
	u.queueStatus(p)
	// A peer that acknowledges nothing gets little of the window.
	limit := u.countPerBatch(min(u.window.size/2, firstBatchSize+2*p.acknowledgedSize), next.form)
	limit = min(limit, servedPerMember*len(u.PeerOrder)-p.servedCount)
	next.dealers = slices.DeleteFunc(next.dealers, func(dealer int) bool { return !u.held.contains(dealer) || p.holds(dealer) })
	next.dealers = next.dealers[:min(len(next.dealers), limit)]
	if next.fetchID != 0 || len(next.dealers) > 0 {
		u.output.Transfers = append(u.output.Transfers, Transfer{Recipients: []int{p.member}, Dealers: next.dealers, FetchID: next.fetchID, Form: next.form})
	}
	if len(next.dealers) == 0 {
		return
	}
	next.startedAt = u.now
	p.sentUpload = next
	u.totalServedCount += len(next.dealers)
	p.servedCount += len(next.dealers)
	p.hasPendingPush = p.hasPendingPush || next.fetchID == 0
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
