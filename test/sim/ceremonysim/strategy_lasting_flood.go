package ceremonysim

import (
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/transcriptsync"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// floodRate bounds what one lasting flood sends, and with that the CPU time of a run. The victim's budget usually
// binds first.
type floodRate struct {
	interval time.Duration
	// frameCount frames, of up to frameSize bytes, are sent in each interval.
	frameCount, frameSize int
}

var defaultFloodRate = floodRate{interval: time.Second, frameCount: 4, frameSize: 8 << 10}

const (
	// floodFetchLength is within the limit of a fetch request at 150 members.
	floodFetchLength = 48
	// floodSignatureCount is the largest number of new signatures in each interval.
	floodSignatureCount = 16
)

// lastingFloods begin before the ceremony and never end. All attackers aim at one victim.
var lastingFloods = []strategy{
	newFlood("inventory_request_flood", func(a attack) packet {
		request := &wire.InventoryRequest{GroupDigests: a.drawBytes(hashSize), NeedsShare: true, WantsSummary: a.DrawBool(0.5)}
		return a.buildFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_InventoryRequest{InventoryRequest: request}})
	}),
	newFlood("inventory_flood", func(a attack) packet {
		inventory := &wire.Inventory{Hashes: a.drawBytes(min(a.drawFrameSize()/hashSize, transcriptsync.ComputePageLength(a.memberCount)) * hashSize)}
		return a.buildFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Inventory{Inventory: inventory}})
	}),
	newFlood("fetch_request_flood", func(a attack) packet {
		request := &wire.FetchRequest{Id: a.Rand.Uint64()}
		for _, dealing := range a.repeatDealings(floodFetchLength) {
			request.Hashes = append(request.Hashes, dealing.Hash[:]...)
		}
		return a.buildFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_FetchRequest{FetchRequest: request}})
	}),
	newFlood("author_fetch_flood", func(a attack) packet {
		request := &wire.FetchRequest{Id: a.Rand.Uint64(), AuthorSets: a.buildFullAuthorSets()}
		return a.buildFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_FetchRequest{FetchRequest: request}})
	}),
	newFlood("liveness_check_flood", func(a attack) packet {
		return a.buildFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_LivenessCheck{LivenessCheck: &wire.LivenessCheck{}}})
	}),
	newFlood("duplicate_dealing_flood", func(a attack) packet {
		return a.buildPacket(a.repeatDealings(min(a.drawFrameSize()/a.session.DealingSize(), ceremony.MaxBatchLength)), 0)
	}),
	newFlood("invalid_signature_flood", func(a attack) packet {
		return a.buildPacket([]*ceremony.Message{{Kind: ceremony.KindConfirmation, Author: a.drawMember(), Subject: a.drawHash()}}, 0)
	}),
	newFlood("view_change_flood", attack.forgeViewChanges),
	relayedFlood, repeatedFrames, reconnectFlood,
}

// relayedFlood sends ever newer view changes to members other than the victim, which then fetches them from those.
var relayedFlood = strategy{"relayed_view_change_flood", func(a attack) {
	a.repeatForever(func() {
		if relay := a.drawMember(); relay != a.getVictim() && !a.process.isBacklogged(relay) {
			a.process.sendPacket(relay, a.forgeViewChanges())
		}
	})
}}

// repeatedFrames repeats the frames of the member's state machine, so it covers every valid kind of frame.
var repeatedFrames = strategy{"repeated_frame_flood", func(a attack) {
	const maxKeptCount = 64
	frames := []*wire.CeremonyFrame{a.buildPacket(nil, 0).frame}
	a.frameRewriters = append(a.frameRewriters, func(frame *wire.CeremonyFrame) *wire.CeremonyFrame {
		if !slices.Contains(frames, frame) {
			frames = append(frames[max(0, len(frames)+1-maxKeptCount):], frame)
		}
		return frame
	})
	a.floodVictim(func(attack) packet { return packet{frame: drawElement(a.Scheduler, frames...)} })
}}

// reconnectFlood makes the victim repeat the work that follows a new connection.
var reconnectFlood = strategy{"reconnect_flood", func(a attack) {
	a.repeatForever(func() {
		a.markReached(a.path)
		a.process.replaceConnection(a.getVictim())
	})
}}

func newFlood(name string, buildPacket func(attack) packet) strategy {
	return strategy{name, func(a attack) { a.floodVictim(buildPacket) }}
}

// floodVictim sends more frames whenever the victim has read the previous ones.
func (a attack) floodVictim(buildPacket func(attack) packet) {
	a.repeatForever(func() {
		p, victim := a.process, a.getVictim()
		if !p.connections[victim].isOpen || p.countUnreadBytes(victim) > 0 || p.isBacklogged(victim) {
			return
		}
		a.markReached(a.path)
		outgoing := buildPacket(a)
		for count := 0; count < a.floodRate.frameCount && !p.isBacklogged(victim); count++ {
			p.sendPacket(victim, outgoing)
		}
	})
}

// repeatForever calls step in each interval in which the member's process runs, except while the run lags the real time.
func (a attack) repeatForever(step func()) {
	a.After(a.floodRate.interval, func() {
		if a.process != nil && !a.realTime.After(a.Now().Add(a.floodRate.interval)) {
			step()
		}
		a.repeatForever(step)
	})
}

// getVictim draws the victim on its first call, which must come after all members were made malicious.
func (s *simulation) getVictim() int {
	if s.victim == 0 {
		s.victim = drawElement(s.Scheduler, s.selectNodes((*node).isHonest)...).member
	}
	return s.victim
}

func (a attack) drawFrameSize() int {
	return a.floodRate.frameSize / drawElement(a.Scheduler, 1, 8, 64)
}

// repeatDealings returns count honest dealings, with repetitions, or none before the first was sent.
func (a attack) repeatDealings(count int) []*ceremony.Message {
	var dealings []*ceremony.Message
	for member := 1; member <= a.memberCount; member++ {
		if dealing := a.ledger.sentBySlot[slot{statement{kind: ceremony.KindDealing}, member}]; dealing != nil {
			dealings = append(dealings, dealing)
		}
	}
	if len(dealings) == 0 {
		return nil
	}
	return slices.Repeat(dealings, count/len(dealings)+1)[:count]
}

// forgeViewChanges returns messages that each replace the member's previous one, so none of them proves misbehaviour.
func (a attack) forgeViewChanges() packet {
	var messages []*ceremony.Message
	for range min(floodSignatureCount, a.floodRate.frameCount) {
		a.floodedViewCount++
		view := inflatedView + a.floodedViewCount
		messages = append(messages, a.forgeMessage(ceremony.Message{Kind: ceremony.KindViewChange, Stage: a.drawStage(), View: view}))
	}
	return a.buildPacket(messages, 0)
}
