package beaconservice

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// PeerConnected asks a newly connected member for the rounds that this node is missing. It does not block.
func (s *Service) PeerConnected(peer chain.ValidatorID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.committees {
		if c.key.Announcement.ShareIndex(peer) == 0 {
			continue
		}
		for round := range c.pending {
			if c.isDue(round, time.Now()) {
				s.sendFrame(peer, encodeRequest(c.epoch, round))
			}
		}
	}
}

// HandleFrame processes a frame from an authenticated peer. It blocks, until ctx ends, while the peer is over its rate
// limit. An error means that the connection should close. Frames for other epochs, rounds or members are ignored.
func (s *Service) HandleFrame(ctx context.Context, peer chain.ValidatorID, frame *wire.BeaconFrame) error {
	if err := s.getPeerLimiter(peer).Wait(ctx); err != nil {
		return fmt.Errorf("wait for the beacon rate limit: %w", err)
	}
	key := roundKey{frame.GetEpoch(), frame.GetRound()}
	switch payload := frame.GetPayload().(type) {
	case *wire.BeaconFrame_PartialSignature:
		return s.handleSignature(peer, key, payload.PartialSignature, false)
	case *wire.BeaconFrame_GroupSignature:
		return s.handleSignature(peer, key, payload.GroupSignature, true)
	case *wire.BeaconFrame_Request:
		return s.handleRequest(peer, key)
	default:
		return nil // A newer version may add payloads.
	}
}

func (s *Service) getPeerLimiter(peer chain.ValidatorID) *rate.Limiter {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.peerLimiters[peer] == nil {
		s.peerLimiters[peer] = rate.NewLimiter(peerFrameRate, peerFrameBurst)
	}
	return s.peerLimiters[peer]
}

// findSender returns the epoch's committee and peer's share index, or nil if peer is ignored in that epoch. The
// caller holds the mutex.
func (s *Service) findSender(peer chain.ValidatorID, epoch uint64) (*committee, int) {
	if c := s.committees[epoch]; c != nil {
		if index := c.key.Announcement.ShareIndex(peer); index != 0 && index != c.key.ShareIndex && !c.faulty[index] {
			return c, index
		}
	}
	return nil, 0
}

// handleSignature stores the sender's first signature for a round, unverified.
func (s *Service) handleSignature(peer chain.ValidatorID, key roundKey, encoded []byte, isGroupSignature bool) error {
	if expected := len(beacon.Signature{}); len(encoded) != expected {
		return fmt.Errorf("beacon signature has %d bytes, expected %d", len(encoded), expected)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c, index := s.findSender(peer, key.epoch)
	if c == nil || !c.schedule.hasRound(key.round) {
		return nil
	}
	// A peer can open only the current round and, because its clock may be ahead, the next one.
	if current := c.schedule.currentRound(time.Now()); key.round == current || key.round == current+1 {
		if _, err := s.openRound(c, key.round); err != nil {
			return err
		}
	}
	pending := c.pending[key.round]
	if pending == nil {
		return nil
	}
	signatures, requiredCount := pending.partials, c.key.Announcement.Threshold
	if isGroupSignature {
		signatures, requiredCount = pending.groupSignatures, 1
	}
	if _, isRepeated := signatures[index]; !isRepeated {
		signatures[index] = beacon.Signature(encoded)
		if len(signatures) >= requiredCount {
			s.wakeLoop()
		}
	}
	return nil
}

// handleRequest replies with the group signature, or else with this node's partial signature.
func (s *Service) handleRequest(peer chain.ValidatorID, key roundKey) error {
	s.mutex.Lock()
	c, _ := s.findSender(peer, key.epoch)
	if c == nil || !c.isDue(key.round, time.Now()) {
		s.mutex.Unlock()
		return nil
	}
	var partial beacon.Signature
	var isSigned bool
	if pending := c.pending[key.round]; pending != nil {
		partial, isSigned = pending.partials[c.key.ShareIndex]
	}
	s.mutex.Unlock()

	signature, isComplete, err := s.archive.getSignature(key)
	switch {
	case err != nil:
		return err
	case isComplete:
		s.sendFrame(peer, encodeGroupSignature(key.epoch, key.round, signature))
	case isSigned:
		s.sendFrame(peer, encodePartial(key.epoch, key.round, partial))
	case s.replySigningLimiter.Allow():
		// The key is read again because the node may have entered standby.
		if signingKey, err := s.config.Epochs.SigningKey(key.epoch); err == nil {
			partial = beacon.Sign(signingKey.Share, beacon.RoundMessage(key.round))
			s.sendFrame(peer, encodePartial(key.epoch, key.round, partial))
		}
	}
	return nil
}

// sendToMembers sends payload to at most fanout connected members, starting at a random one.
func (s *Service) sendToMembers(c *committee, payload []byte, fanout int) {
	members := c.key.Announcement.Members
	start := rand.N(len(members))
	for offset := 0; offset < len(members) && fanout > 0; offset++ {
		if peer := members[(start+offset)%len(members)].ID; peer != s.config.Self && s.sendFrame(peer, payload) {
			fanout--
		}
	}
}

func (s *Service) sendFrame(peer chain.ValidatorID, payload []byte) bool {
	return s.config.Send(peer, transport.PriorityControl, payload)
}

func encodePartial(epoch, round uint64, signature beacon.Signature) []byte {
	payload := &wire.BeaconFrame_PartialSignature{PartialSignature: signature[:]}
	return encodeFrame(&wire.BeaconFrame{Epoch: epoch, Round: round, Payload: payload})
}

func encodeGroupSignature(epoch, round uint64, signature beacon.Signature) []byte {
	payload := &wire.BeaconFrame_GroupSignature{GroupSignature: signature[:]}
	return encodeFrame(&wire.BeaconFrame{Epoch: epoch, Round: round, Payload: payload})
}

func encodeRequest(epoch, round uint64) []byte {
	payload := &wire.BeaconFrame_Request{Request: &wire.BeaconRequest{}}
	return encodeFrame(&wire.BeaconFrame{Epoch: epoch, Round: round, Payload: payload})
}

func encodeFrame(frame *wire.BeaconFrame) []byte {
	encoded, err := proto.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Beacon{Beacon: frame}})
	if err != nil {
		// Marshal fails only for invalid UTF-8 or missing required fields, and these messages have neither.
		panic(fmt.Sprintf("encode beacon frame: %v", err))
	}
	return encoded
}
