package ceremony

import (
	"encoding/binary"
	"time"
)

// historySize holds a counter for each sync group, for each stage's prevote quorum, and for the confirmation quorum.
const historySize = 4 * (len(syncGroups) + 3)

// encodeHistory summarizes what a catch-up of author would take from this member. No counter falls as a transcript grows.
func (g *signingGuard) encodeHistory(author int) []byte {
	history := make([]byte, 0, historySize)
	for _, count := range g.transcript.roundCounts[author] {
		history = binary.BigEndian.AppendUint32(history, count)
	}
	history = binary.BigEndian.AppendUint32(history, g.dealings.agreement.CountRoundsToHighestQuorum())
	history = binary.BigEndian.AppendUint32(history, g.reports.agreement.CountRoundsToHighestQuorum())
	var successCount uint32
	if g.outcome.success != nil || g.outcome.hasConfirmationQuorum() {
		successCount = 1
	}
	return binary.BigEndian.AppendUint32(history, successCount)
}

// recordHistory takes a witness's encodeHistory of this member, which was requested at requestedAt. It replaces a sync with
// the witness if no counter exceeds the own one.
func (g *signingGuard) recordHistory(witness int, history []byte, requestedAt time.Duration) {
	own := g.encodeHistory(g.self)
	for offset := 0; offset < historySize; offset += 4 {
		if binary.BigEndian.Uint32(history[offset:]) > binary.BigEndian.Uint32(own[offset:]) {
			return
		}
	}
	if requestedAt >= g.startedAt {
		g.witnesses.add(witness)
	}
}

// countCatchUpSources returns the number of members that are known to hold no message of this one that it lacks. A history
// names only the last message of each group, which implies the earlier ones only on a disk that has lacked none.
func (g *signingGuard) countCatchUpSources() int {
	if g.witnesses == nil || g.hasIncompleteDisk {
		return g.sync.GetSyncedCount()
	}
	return len(g.selectMembers(g.isCatchUpSource))
}

func (g *signingGuard) isCatchUpSource(member int) bool {
	return g.sync.IsSynced(member) || (g.witnesses.contains(member) && !g.hasIncompleteDisk)
}

// needsWitnesses reports whether histories can end this member's catch-up.
func (g *signingGuard) needsWitnesses() bool {
	return g.isStarted() && g.isCatchingUp() && !g.hasIncompleteDisk && g.peers.connectedCount < g.memberCount-1
}
