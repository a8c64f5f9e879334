package main

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// The offered load of each kind of connection is at most floodByteRate, with each frame counted as at
// least minFloodFrameSize: 32,768 frames per second.
const (
	floodByteRate     = 128 * mebibyte
	minFloodFrameSize = 4096
	floodListLength   = 500
)

// floodPattern builds the frames of one flood. The peer never reads, so replies accumulate at the target.
type floodPattern struct {
	name                             string
	buildGossipFrame, buildMeshFrame func(p *floodPeer, frameIndex int) []byte
	// reconnects closes each connection after its first frame.
	reconnects bool
}

var floodPatterns = []floodPattern{
	{name: "signed", buildGossipFrame: (*floodPeer).buildRecord, buildMeshFrame: (*floodPeer).buildConflictingVote},
	{name: "requests", buildGossipFrame: (*floodPeer).buildRecordRequests, buildMeshFrame: (*floodPeer).buildInventoryRequest},
	{name: "small", buildGossipFrame: (*floodPeer).buildPing, buildMeshFrame: (*floodPeer).buildBeaconRequest},
	{name: "large", buildGossipFrame: (*floodPeer).buildFalseStamps, buildMeshFrame: (*floodPeer).buildLargestFrame},
	{name: "reconnects", buildGossipFrame: (*floodPeer).buildPing, buildMeshFrame: (*floodPeer).buildInventoryRequest, reconnects: true},
}

// floodLoad counts what the peer queued. The target may read less.
type floodLoad struct{ connectionCount, frameCount, byteCount int }

// floodPeer is a registered committee member that floods one node of the test's own network.
type floodPeer struct {
	key          *keyfile.Key
	transport    *transport.Transport
	rules        addresstable.Rules
	announcement *chain.Announcement
	ceremonyID   chain.Hash
	target       manifest.Node
	reconnects   bool
	// The loads may be read after the flood has stopped.
	gossipLoad, meshLoad floodLoad
}

// startFloodPeer floods target with the identity of source until tasks stop.
func startFloodPeer(tasks *observer.Background, network *manifest.Manifest, source, target manifest.Node,
	announcement *chain.Announcement, pattern floodPattern,
) (*floodPeer, error) {
	key, err := keyfile.Load(network.KeyPath(source))
	if err != nil {
		return nil, err
	}
	p := &floodPeer{
		key: key, rules: addresstable.Rules{ChainID: network.ChainID, AllowPrivateAddresses: true}, target: target,
		announcement: announcement, ceremonyID: announcement.CeremonyID(network.ChainID), reconnects: pattern.reconnects,
	}
	p.transport, err = transport.Listen(transport.Config{
		Key: key.Identity(), ChainID: network.ChainID, ListenAddress: source.PeerAddress, AllowPrivateAddresses: true,
		Admit: func(chain.ValidatorID) bool { return false },
	})
	if err != nil {
		return nil, err
	}
	tasks.Go(func(ctx context.Context) { _ = p.transport.Run(ctx) }) // Run always returns nil.
	tasks.Go(func(ctx context.Context) {
		p.floodTarget(ctx, transport.KindGossip, pattern.buildGossipFrame, &p.gossipLoad)
	})
	tasks.Go(func(ctx context.Context) { p.floodTarget(ctx, transport.KindMesh, pattern.buildMeshFrame, &p.meshLoad) })
	return p, nil
}

// floodTarget sends frames until ctx ends, and dials again whenever the connection closes.
func (p *floodPeer) floodTarget(ctx context.Context, kind transport.Kind, buildFrame func(*floodPeer, int) []byte, load *floodLoad) {
	limiter := rate.NewLimiter(floodByteRate, transport.MaxMeshFrameSize)
	for limiter.WaitN(ctx, minFloodFrameSize) == nil {
		conn, err := p.transport.Dial(ctx, kind, p.target.ID(), []string{p.target.PeerAddress})
		if err != nil {
			continue
		}
		load.connectionCount++
		for {
			frame := buildFrame(p, load.frameCount)
			if limiter.WaitN(ctx, max(len(frame), minFloodFrameSize)) != nil || !conn.Send(transport.PriorityControl, frame) {
				break
			}
			load.frameCount++
			load.byteCount += len(frame)
			if p.reconnects {
				break
			}
		}
		conn.CloseAfterFlush()
	}
}

func encodeGossipFrame(message *gossip.Message) []byte {
	frames, err := gossip.EncodeMessage(message)
	if err != nil {
		panic(err)
	}
	return frames[0]
}

func (p *floodPeer) buildRecord(frameIndex int) []byte {
	entry := p.rules.Sign(p.key.Identity(), uint64(frameIndex+1), []string{p.transport.Address()})
	return encodeGossipFrame(&gossip.Message{Pushed: []*addresstable.Entry{entry}})
}

func (p *floodPeer) buildRecordRequests(int) []byte {
	requests := slices.Repeat([]uint64{addresstable.Key(p.target.ID())}, floodListLength)
	return encodeGossipFrame(&gossip.Message{Requests: requests, Digests: []addresstable.Digest{{}}})
}

func (p *floodPeer) buildPing(int) []byte { return encodeGossipFrame(&gossip.Message{Ping: true}) }

// buildFalseStamps announces records of all members that do not exist.
func (p *floodPeer) buildFalseStamps(frameIndex int) []byte {
	stamps := make([]addresstable.Stamp, floodListLength)
	for index := range stamps {
		owner := p.announcement.Members[index%len(p.announcement.Members)].ID
		version := time.Now().Add(time.Hour).UnixMilli() + int64(frameIndex*floodListLength+index)
		stamps[index] = addresstable.Stamp{Key: addresstable.Key(owner), Version: uint64(version), HashPrefix: rand.Uint64()}
	}
	return encodeGossipFrame(&gossip.Message{Stamps: stamps})
}

func encodeMeshFrame(frame *wire.MeshFrame) []byte {
	payload, err := proto.Marshal(frame)
	if err != nil {
		panic(err)
	}
	return payload
}

func (p *floodPeer) encodeCeremonyFrame(frame *wire.CeremonyFrame) []byte {
	frame.CeremonyId = p.ceremonyID[:]
	return encodeMeshFrame(&wire.MeshFrame{Payload: &wire.MeshFrame_Ceremony{Ceremony: frame}})
}

// buildConflictingVote signs a prevote for a different nonexistent value in every frame.
func (p *floodPeer) buildConflictingVote(frameIndex int) []byte {
	vote := &ceremony.Message{Kind: ceremony.KindPrevote, Author: p.announcement.ShareIndex(p.key.ID()), Stage: ceremony.StageDealings}
	binary.BigEndian.PutUint64(vote.Subject[:], uint64(frameIndex+1))
	vote.Sign(p.ceremonyID, p.key)
	return p.encodeCeremonyFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Batch{Batch: ceremony.EncodeBatch([]*ceremony.Message{vote})}})
}

func (p *floodPeer) buildInventoryRequest(int) []byte {
	request := &wire.InventoryRequest{Digest: make([]byte, len(chain.Hash{})), NeedsShare: true}
	return p.encodeCeremonyFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_InventoryRequest{InventoryRequest: request}})
}

func (p *floodPeer) buildBeaconRequest(frameIndex int) []byte {
	request := &wire.BeaconFrame{Epoch: p.announcement.Epoch, Round: uint64(frameIndex + 1), Payload: &wire.BeaconFrame_Request{Request: &wire.BeaconRequest{}}}
	return encodeMeshFrame(&wire.MeshFrame{Payload: &wire.MeshFrame_Beacon{Beacon: request}})
}

// buildLargestFrame fills a mesh frame, less room for its envelope, with an inventory.
func (p *floodPeer) buildLargestFrame(int) []byte {
	inventory := &wire.Inventory{Hashes: make([]byte, transport.MaxMeshFrameSize-minFloodFrameSize)}
	return p.encodeCeremonyFrame(&wire.CeremonyFrame{Payload: &wire.CeremonyFrame_Inventory{Inventory: inventory}})
}
