package main

import (
	"bytes"
	"context"
	"log"
	"math/rand/v2"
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

// maxQueuedFrames exceeds what a peer sends within maxDelay.
const maxQueuedFrames = 64

// peer is the connection of a scripted member.
type peer struct {
	key    *keyfile.Key
	delay  time.Duration
	rounds *atomic.Pointer[roundDriver]
	local  *transport.Transport
	conn   atomic.Pointer[transport.Conn]
	queue  chan delayedFrame
	// current is the peer's part in the newest ceremony that has it as a member. It ignores frames of other ceremonies.
	current atomic.Pointer[script]
}

type delayedFrame struct {
	payload []byte
	sendAt  time.Time
}

// preparePeers gives each of members other than the real one its script.
func (b *benchmark) preparePeers(announcement *chain.Announcement, members []manifest.Node, plan epochPlan) (scripts []*script, _ error) {
	shared := &scriptedCeremony{
		id: announcement.CeremonyID(b.network.ChainID), start: announcement.CeremonyStart,
		member: announcement.Position(b.member.ID()), memberCount: len(members), onVote: plan.onVote,
	}
	dealings, err := buildDealings(announcement, shared.id, shared.member)
	if err != nil {
		return nil, err
	}
	session, err := newSession(announcement, shared.id, announcement.Threshold, shared.member)
	if err != nil {
		return nil, err
	}
	shared.dealingSize = session.DealingSize()
	for index, node := range members {
		if node == b.member {
			continue
		}
		if b.peers[node.ID()] == nil {
			key, err := keyfile.Load(b.network.KeyPath(node))
			if err != nil {
				return nil, err
			}
			b.peers[node.ID()] = &peer{key: key, delay: rand.N(maxDelay), rounds: &b.rounds, queue: make(chan delayedFrame, maxQueuedFrames)}
		}
		current := &script{peer: b.peers[node.ID()], scriptedCeremony: shared, position: index + 1, isSilent: index < plan.silentCount}
		if dealings[index] != nil {
			current.dealing = &ceremony.Message{Kind: ceremony.KindDealing, Body: dealings[index]}
		}
		if dealings[index] != nil && announcement.ProtocolVersion >= chain.ProtocolVersion3 {
			parsed, err := session.ParseDealing(current.position, dealings[index])
			if err != nil {
				return nil, err
			}
			current.dealing.Subject = chain.Hash(parsed.Digest())
		}
		current.begin()
		current.current.Store(current)
		scripts = append(scripts, current)
	}
	return scripts, nil
}

// connectPeers connects those peers to the real member that have no connection. They run until ctx ends.
func (b *benchmark) connectPeers(ctx context.Context, scripts []*script, dialLimit int) error {
	var dials errgroup.Group
	dials.SetLimit(dialLimit)
	for _, current := range scripts {
		dials.Go(func() error {
			if current.conn.Load() != nil {
				current.handleConnection()
				return nil
			}
			return current.connect(ctx, b.network.ChainID, b.member)
		})
	}
	return dials.Wait()
}

func (p *peer) connect(ctx context.Context, chainID string, member manifest.Node) (err error) {
	if p.local == nil {
		p.local, err = transport.Listen(transport.Config{
			Key: p.key.Identity(), ChainID: chainID, ListenAddress: "127.0.0.1:0", AllowPrivateAddresses: true,
			Admit: func(chain.ValidatorID) bool { return false },
		})
		if err != nil {
			return err
		}
		go func() { _ = p.local.Run(ctx) }()
		go p.sendQueuedFrames(ctx)
	}
	// The member limits the rate of handshakes.
	for ctx.Err() == nil {
		var conn *transport.Conn
		conn, err = p.local.Dial(ctx, transport.KindMesh, member.ID(), []string{member.PeerAddress})
		if err == nil {
			p.conn.Store(conn)
			p.current.Load().handleConnection()
			go p.answerFrames(conn)
			break
		}
		time.Sleep(maxDelay)
	}
	return err
}

func (p *peer) answerFrames(conn *transport.Conn) {
	for {
		payload, err := conn.Receive()
		if err != nil {
			return
		}
		var frame wire.MeshFrame
		err = wire.Unmarshal(payload, &frame)
		if driver := p.rounds.Load(); driver != nil && frame.GetBeacon().GetPartialSignature() != nil {
			driver.answerPartial(frame.GetBeacon().GetRound())
		}
		current := p.current.Load()
		if err == nil && bytes.Equal(frame.GetCeremony().GetCeremonyId(), current.id[:]) {
			err = current.handleFrame(frame.GetCeremony())
		}
		if err != nil {
			log.Printf("member %d: %v", current.position, err)
		}
	}
}

func (p *peer) sendPayload(payload []byte) { p.queue <- delayedFrame{payload, time.Now().Add(p.delay)} }

// sendQueuedFrames keeps their order, and drops those that are due without a connection.
func (p *peer) sendQueuedFrames(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case frame := <-p.queue:
			time.Sleep(time.Until(frame.sendAt))
			if conn := p.conn.Load(); conn != nil {
				conn.Send(transport.PriorityControl, frame.payload)
			}
		}
	}
}
