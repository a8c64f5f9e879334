package gossip

import "github.com/tuvara-chain/tuvara/internal/protocol/addresstable"

// A new data directory looks up its validator's record. Each of its pings requests that record, so a pong without it shows that
// the peer has none.

// addLookupRequests ends each step.
func (i *identity) addLookupRequests() {
	if !i.detector.NeedsLookup() {
		return
	}
	for _, envelope := range i.links.envelopes {
		if message := envelope.Message; message.Ping {
			message.Requests = append(message.Requests, addresstable.Key(i.self))
		}
	}
}

// receiveLookupAnswer follows the records of message. The table drops the record of a validator that is not in the registry.
func (i *identity) receiveLookupAnswer(message *Message) {
	if message.Pong && i.detector.NeedsLookup() && i.table.Registry().Contains(i.self) {
		i.detector.HandleEmptyLookup(i.clock.instant)
	}
}
