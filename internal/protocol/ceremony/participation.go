package ceremony

import "github.com/tuvara-chain/tuvara/internal/wire"

// selectParticipants returns the summary's bitmap of the authors of a kind, or nil if it keeps none.
func selectParticipants(summary *wire.StoredSummary, kind Kind) *[]byte {
	switch kind {
	case KindDealing:
		return &summary.Dealt
	case KindReport:
		return &summary.Reported
	case KindConfirmation:
		return &summary.Confirmed
	case KindAbort:
		return &summary.Aborted
	default:
		return nil
	}
}

// addParticipant records a message's author in the summary.
func (o *outcome) addParticipant(message *Message) {
	bitmap, index := selectParticipants(o.summary, message.Kind), message.Author-1
	if bitmap == nil || o.hasParticipant(message.Kind, message.Author) {
		return
	}
	*bitmap = append(*bitmap, make([]byte, max(0, index/8+1-len(*bitmap)))...)
	(*bitmap)[index/8] |= 1 << (index % 8)
	o.hasNewParticipants = true
}

func (o *outcome) hasParticipant(kind Kind, member int) bool {
	bitmap, index := *selectParticipants(o.summary, kind), member-1
	return index/8 < len(bitmap) && bitmap[index/8]&(1<<(index%8)) != 0
}
