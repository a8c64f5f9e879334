//go:build e2e

package malicious

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/test/sim/ceremonysim"
)

const (
	// Unless the victim lags, a flood takes stepsPerInterval steps in each floodInterval, which exceeds every budget.
	floodInterval    = 50 * time.Millisecond
	stepsPerInterval = 100
	floodListLength  = 500
)

// floodPattern is what one malicious member sends to the victim.
type floodPattern struct {
	name string
	// strategies are the simulator's floods of the ceremony protocol.
	strategies []string
	// step, if not nil, floods the layers below it on a gossip connection. It returns false to reconnect.
	step func(*flooder) bool
	// meshPayload, if not nil, is repeated on the mesh connection.
	meshPayload []byte
	// neverReads makes the victim's replies accumulate.
	neverReads bool
	// isRelayed needs connections to all members.
	isRelayed bool
	// isDealer makes the member deal and report. Otherwise it sends only its flood.
	isDealer bool
}

func listFloodPatterns() []floodPattern {
	patterns := []floodPattern{
		{name: "unread_fetch_replies", strategies: []string{"fetch_request_flood"}, neverReads: true},
		{name: "alternating_oneof", meshPayload: bytes.Repeat([]byte{0x0a, 0, 0x12, 0}, transport.MaxMeshFrameSize/4)},
		{name: "chunked_packed_field", step: repeatPayload(buildChunkedFrame())},
		{name: "pings", step: repeatPayload(encodeFrame(&wire.GossipFrame{Ping: true}))},
		{name: "duplicate_record_requests", step: (*flooder).requestRecords},
		{name: "unread_records", step: (*flooder).requestRecords, neverReads: true},
		{name: "false_stamps", step: (*flooder).announceFalseStamps},
		{name: "signed_records", step: (*flooder).pushRecord},
		{name: "probes_of_silent_address", step: (*flooder).requestProbe},
		{name: "gossip_reconnects", step: func(f *flooder) bool { return !f.requestRecords() }},
		{name: "heartbeats", step: func(f *flooder) bool {
			f.conn.SendHeartbeat()
			return true
		}},
	}
	for _, name := range ceremonysim.ListLastingFloods() {
		patterns = append(patterns, floodPattern{name: name, strategies: []string{name}, isRelayed: strings.HasPrefix(name, "relayed")})
	}
	return patterns
}

// flooder is one malicious member's flood of the victim.
type flooder struct {
	*attackedCeremony
	ends          link
	conn          *transport.Conn
	recordVersion uint64
}

// startFlood runs the parts of pattern that the coalition does not, and counts their steps.
func (c *attackedCeremony) startFlood(member int, pattern floodPattern, stepCount *atomic.Int64) {
	f := &flooder{attackedCeremony: c, ends: link{member, len(c.Nodes)}}
	if pattern.meshPayload != nil {
		c.tasks.Go(func(ctx context.Context) {
			for observer.Sleep(ctx, floodInterval) == nil {
				c.useCoalition(func() { f.conn = c.connections[f.ends] })
				if f.conn != nil {
					f.repeatStep(repeatPayload(pattern.meshPayload), stepCount)
				}
			}
		})
	}
	if pattern.step != nil {
		c.keepConnected(f.ends, transport.KindGossip, func(conn *transport.Conn) {
			if f.conn = conn; !pattern.neverReads {
				go discardFrames(conn)
			}
			f.repeatStep(pattern.step, stepCount)
		})
	}
}

func discardFrames(conn *transport.Conn) {
	for err := error(nil); err == nil; {
		_, err = conn.Receive()
	}
}

func (f *flooder) repeatStep(step func(*flooder) bool, stepCount *atomic.Int64) {
	for ctx := f.conn.Context(); ctx.Err() == nil; _ = observer.Sleep(ctx, floodInterval) {
		for count := 0; count < stepsPerInterval && !f.transports[f.ends.member-1].IsBacklogged(f.victim.ID()); count++ {
			if stepCount.Add(1); !step(f) {
				return
			}
		}
	}
}

func encodeFrame(frame *wire.GossipFrame) []byte {
	payload, err := proto.Marshal(frame)
	if err != nil {
		panic(err)
	}
	return payload
}

func repeatPayload(payload []byte) func(*flooder) bool {
	return func(f *flooder) bool { return f.conn.Send(transport.PriorityControl, payload) }
}

func (f *flooder) sendFrame(frame *wire.GossipFrame) bool {
	return repeatPayload(encodeFrame(frame))(f)
}

// buildChunkedFrame splits certificate_requests into 400 chunks. proto.Unmarshal would copy the list for each.
func buildChunkedFrame() (payload []byte) {
	const fieldNumber, chunkCount, firstChunkSize = 8, 400, 260_000
	chunk := make([]byte, firstChunkSize)
	for range chunkCount {
		payload, chunk = protowire.AppendBytes(protowire.AppendTag(payload, fieldNumber, protowire.BytesType), chunk), chunk[:1]
	}
	return payload
}

func (f *flooder) requestRecords() bool {
	var keys []uint64
	for _, node := range f.honest {
		keys = append(keys, addresstable.Key(node.ID()))
	}
	return f.sendFrame(&wire.GossipFrame{Requests: slices.Repeat(keys, floodListLength/len(keys)+1)[:floodListLength]})
}

// announceFalseStamps announces records that do not exist.
func (f *flooder) announceFalseStamps() bool {
	var stamps []uint64
	for index := range floodListLength {
		version := time.Now().Add(time.Hour).UnixMilli() + int64(index)
		stamps = append(stamps, addresstable.Key(f.Nodes[index%len(f.Nodes)].ID()), uint64(version), rand.Uint64())
	}
	return f.sendFrame(&wire.GossipFrame{Stamps: stamps})
}

// pushRecord publishes the member's spare address, at which the test listens and never answers.
func (f *flooder) pushRecord() bool {
	f.recordVersion++
	rules, index := addresstable.Rules{ChainID: f.file.ChainID, AllowPrivateAddresses: true}, f.ends.member-1
	entry := rules.Sign(f.keys[index].Identity(), f.recordVersion, []string{f.Nodes[index].SpareAddress})
	frames, err := gossip.EncodeMessage(&gossip.Message{Pushed: []*addresstable.Entry{entry}})
	return err == nil && f.conn.Send(transport.PriorityControl, frames[0])
}

func (f *flooder) requestProbe() bool {
	return (f.recordVersion > 0 || f.pushRecord()) && f.sendFrame(&wire.GossipFrame{ProbeRequest: rand.Uint64()})
}
