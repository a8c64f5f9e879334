package main

import (
	"bytes"
	"context"
	"log"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// maxDelay spreads the peers' frames as three regions do.
const maxDelay = 200 * time.Millisecond

// peer is a scripted member. It signs whatever the real member signs, checks nothing, and has an empty inventory.
type peer struct {
	key   *keyfile.Key
	delay time.Duration
	conn  atomic.Pointer[transport.Conn]
	// current is the peer's part in the newest ceremony that has it as a member. It ignores frames of other ceremonies.
	current atomic.Pointer[script]
}

// script is one peer's part in one ceremony.
type script struct {
	*peer
	ceremonyID chain.Hash
	shareIndex int
	start      time.Time
	// A silent peer sends nothing after its dealing.
	isSilent, hasSynced bool
}

// preparePeers gives each of members other than the real one its script, and returns those that have no connection yet.
func (b *benchmark) preparePeers(announcement *chain.Announcement, members []manifest.Node, silentCount int) (joining []*peer, _ error) {
	ceremonyID := announcement.CeremonyID(b.network.ChainID)
	dealings, err := buildDealings(announcement, ceremonyID, announcement.ShareIndex(b.member.ID()))
	if err != nil {
		return nil, err
	}
	session, err := newSession(announcement, ceremonyID, announcement.Threshold, 1)
	if err != nil {
		return nil, err
	}
	for index, node := range members {
		if node == b.member {
			continue
		}
		scripted := b.peers[node.ID()]
		if scripted == nil {
			key, err := keyfile.Load(b.network.KeyPath(node))
			if err != nil {
				return nil, err
			}
			scripted = &peer{key: key, delay: rand.N(maxDelay)}
			b.peers[node.ID()] = scripted
			joining = append(joining, scripted)
		}
		current := &script{peer: scripted, ceremonyID: ceremonyID, shareIndex: index + 1, start: announcement.CeremonyStart, isSilent: index < silentCount}
		scripted.current.Store(current)
		if dealings[index] == nil {
			continue
		}
		dealing := &ceremony.Message{Kind: ceremony.KindDealing, Body: dealings[index]}
		if announcement.ProtocolVersion >= chain.ProtocolVersion3 {
			parsed, err := session.ParseDealing(index+1, dealing.Body)
			if err != nil {
				return nil, err
			}
			dealing.Subject = chain.Hash(parsed.Digest())
		}
		current.sendMessages(current.start, dealing)
	}
	return joining, nil
}

// connectPeers connects peers to the real member. They run until ctx ends.
func connectPeers(ctx context.Context, peers []*peer, chainID string, member manifest.Node) error {
	var dials errgroup.Group
	dials.SetLimit(8)
	for _, scripted := range peers {
		dials.Go(func() error { return scripted.connect(ctx, chainID, member) })
	}
	return dials.Wait()
}

func (p *peer) connect(ctx context.Context, chainID string, member manifest.Node) error {
	local, err := transport.Listen(transport.Config{
		Key: p.key.Identity(), ChainID: chainID, ListenAddress: "127.0.0.1:0", AllowPrivateAddresses: true,
		Admit: func(chain.ValidatorID) bool { return false },
	})
	if err != nil {
		return err
	}
	go func() { _ = local.Run(ctx) }()
	// The member limits the rate of handshakes.
	for ctx.Err() == nil {
		var conn *transport.Conn
		conn, err = local.Dial(ctx, transport.KindMesh, member.ID(), []string{member.PeerAddress})
		if err == nil {
			p.conn.Store(conn)
			go p.answerFrames()
			break
		}
		time.Sleep(maxDelay)
	}
	return err
}

func (p *peer) answerFrames() {
	for {
		payload, err := p.conn.Load().Receive()
		if err != nil {
			return
		}
		var frame wire.MeshFrame
		err = wire.Unmarshal(payload, &frame)
		current := p.current.Load()
		if err == nil && bytes.Equal(frame.GetCeremony().GetCeremonyId(), current.ceremonyID[:]) {
			err = current.answerFrame(frame.GetCeremony())
		}
		if err != nil {
			log.Printf("member %d: %v", current.shareIndex, err)
		}
	}
}

func (s *script) answerFrame(frame *wire.CeremonyFrame) error {
	if s.isSilent && time.Now().After(s.start) {
		return nil
	}
	switch payload := frame.GetPayload().(type) {
	case *wire.CeremonyFrame_LivenessCheck:
		payload.LivenessCheck.IsReply = true
		s.sendFrame(frame)
	case *wire.CeremonyFrame_InventoryRequest:
		s.sendFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Inventory{Inventory: &wire.Inventory{Id: payload.InventoryRequest.GetId()}}})
		if !s.hasSynced {
			s.hasSynced = true
			s.sendFrame(frame)
		}
	case *wire.CeremonyFrame_Batch:
		messages, err := ceremony.DecodeBatch(payload.Batch)
		messages = slices.DeleteFunc(messages, func(message *ceremony.Message) bool { return message.Kind == ceremony.KindDealing })
		if len(messages) > 0 {
			s.sendMessages(time.Now(), messages...)
		}
		return err
	}
	return nil
}

// sendMessages signs messages in this peer's name.
func (s *script) sendMessages(sendAt time.Time, messages ...*ceremony.Message) {
	for _, message := range messages {
		message.Author = s.shareIndex
		message.Sign(s.ceremonyID, s.key)
	}
	s.sendFrameAt(sendAt, &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Batch{Batch: ceremony.EncodeBatch(messages)}})
}

func (s *script) sendFrame(frame *wire.CeremonyFrame) { s.sendFrameAt(time.Now(), frame) }

// sendFrameAt drops the frame if the peer has no connection by then, so the member's ceremony lacks it.
func (s *script) sendFrameAt(sendAt time.Time, frame *wire.CeremonyFrame) {
	frame.CeremonyId = s.ceremonyID[:]
	payload := wire.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Ceremony{Ceremony: frame}})
	time.AfterFunc(time.Until(sendAt)+s.delay, func() {
		if conn := s.conn.Load(); conn != nil {
			conn.Send(transport.PriorityControl, payload)
		}
	})
}
