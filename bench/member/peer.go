package main

import (
	"context"
	"log"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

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
	shareIndex int
	key        *keyfile.Key
	ceremonyID chain.Hash
	dealing    []byte
	delay      time.Duration
	conn       *transport.Conn
	hasSynced  bool
}

// startPeers connects every other member to the real one. They run until ctx ends.
func startPeers(ctx context.Context, network *manifest.Manifest, announcement *chain.Announcement, realIndex int) error {
	ceremonyID := announcement.CeremonyID(network.ChainID)
	dealings, err := buildDealings(announcement, ceremonyID, realIndex)
	if err != nil {
		return err
	}
	var dials errgroup.Group
	dials.SetLimit(8)
	for index, dealing := range dealings {
		if index+1 != realIndex {
			scripted := &peer{shareIndex: index + 1, ceremonyID: ceremonyID, dealing: dealing, delay: rand.N(maxDelay)}
			dials.Go(func() error { return scripted.connect(ctx, network, network.Nodes[realIndex-1]) })
		}
	}
	return dials.Wait()
}

func (p *peer) connect(ctx context.Context, network *manifest.Manifest, member manifest.Node) (err error) {
	p.key, err = keyfile.Load(network.KeyPath(network.Nodes[p.shareIndex-1]))
	if err != nil {
		return err
	}
	local, err := transport.Listen(transport.Config{
		Key: p.key.Identity(), ChainID: network.ChainID, ListenAddress: "127.0.0.1:0", AllowPrivateAddresses: true,
		Admit: func(chain.ValidatorID) bool { return false },
	})
	if err != nil {
		return err
	}
	go func() { _ = local.Run(ctx) }()
	// The member limits the rate of handshakes.
	for ctx.Err() == nil {
		p.conn, err = local.Dial(ctx, transport.KindMesh, member.ID(), []string{member.PeerAddress})
		if err == nil {
			go p.answerFrames()
			break
		}
		time.Sleep(maxDelay)
	}
	return err
}

func (p *peer) answerFrames() {
	for {
		payload, err := p.conn.Receive()
		if err != nil {
			return
		}
		var frame wire.MeshFrame
		err = wire.Unmarshal(payload, &frame)
		if err == nil {
			err = p.answerFrame(frame.GetCeremony())
		}
		if err != nil {
			log.Printf("member %d: %v", p.shareIndex, err)
		}
	}
}

func (p *peer) answerFrame(frame *wire.CeremonyFrame) error {
	if p.dealing == nil && p.shareIndex <= *silentCount {
		return nil
	}
	switch payload := frame.GetPayload().(type) {
	case *wire.CeremonyFrame_LivenessCheck:
		payload.LivenessCheck.IsReply = true
		p.sendFrame(frame)
	case *wire.CeremonyFrame_InventoryRequest:
		p.sendFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Inventory{Inventory: &wire.Inventory{Id: payload.InventoryRequest.GetId()}}})
		if !p.hasSynced {
			p.hasSynced = true
			p.sendFrame(frame)
		}
	case *wire.CeremonyFrame_Batch:
		messages, err := ceremony.DecodeBatch(payload.Batch)
		for _, message := range messages {
			p.signCopy(message)
		}
		p.sendFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Batch{Batch: ceremony.EncodeBatch(messages)}})
		return err
	}
	return nil
}

func (p *peer) signCopy(message *ceremony.Message) {
	message.Author = p.shareIndex
	if message.Kind == ceremony.KindDealing {
		message.Body = p.dealing
		p.dealing = nil
	}
	message.Sign(p.ceremonyID, p.key)
}

func (p *peer) sendFrame(frame *wire.CeremonyFrame) {
	frame.CeremonyId = p.ceremonyID[:]
	payload, _ := proto.Marshal(&wire.MeshFrame{Payload: &wire.MeshFrame_Ceremony{Ceremony: frame}}) // It has no string field.
	time.AfterFunc(p.delay, func() { p.conn.Send(transport.PriorityControl, payload) })
}
