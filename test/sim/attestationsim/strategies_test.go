package attestationsim

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/attestation"
)

// strategy replaces each frame that a malicious node's honest machine would send.
type strategy func(p *process, envelope attestation.Envelope)

var strategies = []strategy{staySilent, corruptPartials, signOtherContent, relabelSignatures, forgeHandovers, withholdPages, padPages, floodPartials}

func staySilent(*process, attestation.Envelope) {}

func (p *process) listMeshRoutes() (routes []attestation.Route) {
	for _, other := range p.world.nodes {
		if p.isConnected[other.index] {
			routes = append(routes, attestation.Route{Peer: other.id, IsMesh: true})
		}
	}
	return routes
}

func (p *process) listAllRoutes() []attestation.Route {
	routes := p.listMeshRoutes()
	for _, link := range p.links {
		routes = append(routes, link.GetRoute())
	}
	return routes
}

// corruptPartials sends an invalid partial signature of the right length to every member, so also to all later collectors.
func corruptPartials(p *process, envelope attestation.Envelope) {
	if partial := envelope.Frame.Partial; partial != nil {
		corrupt := bytes.Clone(partial.Encoded)
		corrupt[len(corrupt)-1]++
		p.sendFrame(attestation.Frame{Partial: &attestation.Partial{Claim: partial.Claim, Encoded: corrupt}}, p.listMeshRoutes()...)
	}
}

// signOtherContent sends a valid partial signature of another claim with the same key, and one that is too short.
func signOtherContent(p *process, envelope attestation.Envelope) {
	if partial := envelope.Frame.Partial; partial != nil {
		claim, e := partial.Claim, p.world.findEpoch(partial.GetSigningEpoch())
		claim.Content = "\xff\xff" + claim.Content[2:]
		encoded := e.computePartial(e.positions[p.node], sha256.Sum256(p.world.buildSigningBytes(claim)))
		p.sendFrame(attestation.Frame{Partial: &attestation.Partial{Claim: claim, Encoded: encoded}}, envelope.Routes...)
		p.sendFrame(attestation.Frame{Partial: &attestation.Partial{Claim: partial.Claim, Encoded: partial.Encoded[:1]}}, envelope.Routes...)
	}
}

// relabelSignatures offers true signatures for the next index and for the next epoch.
func relabelSignatures(p *process, envelope attestation.Envelope) {
	for _, original := range envelope.Frame.Attestations[:min(1, len(envelope.Frame.Attestations))] {
		otherIndex, otherEpoch := original, original
		otherIndex.Index++
		otherEpoch.Epoch++
		p.sendFrame(attestation.Frame{Attestations: []attestation.Attestation{otherIndex, otherEpoch}}, p.listAllRoutes()...)
	}
}

// buildForgedHandovers returns handovers under a key of the attacker, which each of them also names.
func (p *process) buildForgedHandovers(firstPrevious uint64, count int) (forged []attestation.Attestation) {
	for offset := range uint64(count) {
		key := attestation.Key{Kind: attestation.KindHandover, Epoch: firstPrevious + offset + 1, Index: firstPrevious + offset}
		handover := attestation.Attestation{Claim: attestation.Claim{Key: key, Content: string(bytes.Repeat([]byte{1}, 96))}}
		handover.Signature = computeSignature(chain.Point(bytes.Repeat([]byte{1}, 48)), 0, sha256.Sum256(handover.ToHandover().SigningBytes()))
		forged = append(forged, handover)
	}
	return forged
}

// forgeHandovers names a successor of the newest epoch.
func forgeHandovers(p *process, envelope attestation.Envelope) {
	if len(envelope.Frame.Inventories) > 0 {
		p.sendFrame(attestation.Frame{Attestations: p.buildForgedHandovers(uint64(len(p.world.epochs)), 2)}, p.listAllRoutes()...)
	}
}

// withholdPages claims that a sweeping peer lacks nothing.
func withholdPages(p *process, envelope attestation.Envelope) {
	if envelope.Frame.IsSweepReply {
		p.world.counters["page withheld"]++
		p.sendFrame(attestation.Frame{IsSweepReply: true}, envelope.Routes...)
	}
}

// padPages fills each page with the lowest keys, which no node can verify, to keep the sweep from advancing.
func padPages(p *process, envelope attestation.Envelope) {
	if envelope.Frame.IsSweepReply {
		padding := p.buildForgedHandovers(1<<32, 64)
		for index := range padding {
			padding[index].Epoch = 0
			padding[index].Index += uint64(p.world.Elapsed())
		}
		p.world.counters["page padded"]++
		p.sendFrame(attestation.Frame{IsSweepReply: true, Attestations: padding}, envelope.Routes...)
	}
}

// floodPartials signs messages that nobody has released, more than a collector keeps.
func floodPartials(p *process, envelope attestation.Envelope) {
	if partial := envelope.Frame.Partial; partial != nil && partial.Kind == attestation.KindHandover {
		for index := range uint64(140) {
			claim := attestation.NewMessageClaim(partial.GetSigningEpoch(), index, chain.Hash{1})
			p.sendFrame(attestation.Frame{Partial: &attestation.Partial{Claim: claim, Encoded: partial.Encoded}}, envelope.Routes[0])
		}
	}
}

// floodHandovers makes a malicious node offer each peer, once per interval, a full frame of handovers whose key is unknown, and one
// that is forged for each epoch that it has.
func (n *node) floodHandovers(interval time.Duration) {
	p := n.process
	forged := p.buildForgedHandovers(1<<32, 32)
	for _, number := range slices.Sorted(maps.Keys(n.epochs)) {
		forged = append(forged, p.buildForgedHandovers(number, 1)...)
	}
	p.sendFrame(attestation.Frame{Attestations: forged}, p.listAllRoutes()...)
	p.after(interval, func() { n.floodHandovers(interval) })
}
