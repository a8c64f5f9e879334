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

// addParticipant records a message's author in the summary, and reports whether that changed it.
func addParticipant(summary *wire.StoredSummary, message *Message) bool {
	bitmap, index := selectParticipants(summary, message.Kind), message.Author-1
	if bitmap == nil || hasParticipant(summary, message.Kind, message.Author) {
		return false
	}
	*bitmap = append(*bitmap, make([]byte, max(0, index/8+1-len(*bitmap)))...)
	(*bitmap)[index/8] |= 1 << (index % 8)
	return true
}

func hasParticipant(summary *wire.StoredSummary, kind Kind, member int) bool {
	bitmap, index := *selectParticipants(summary, kind), member-1
	return index/8 < len(bitmap) && bitmap[index/8]&(1<<(index%8)) != 0
}
