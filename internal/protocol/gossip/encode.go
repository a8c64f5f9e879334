package gossip

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// EncodeMessage returns the payloads of the frames that carry message: one, unless a list exceeds its frame limit.
// Fields other than lists travel in the last frame.
func EncodeMessage(message *Message) ([][]byte, error) {
	var payloads [][]byte
	for rest, isLast := *message, false; !isLast; {
		frame := takeListFields(&rest)
		isLast = len(rest.Pushed)+len(rest.Fetched)+len(rest.Stamps)+len(rest.Requests)+len(rest.Digests)+
			len(rest.Outcomes)+len(rest.CertificateRequests) == 0
		if isLast {
			if err := encodeSingleFields(frame, message); err != nil {
				return nil, err
			}
		}
		payload, err := proto.Marshal(frame)
		if err != nil {
			return nil, fmt.Errorf("encode gossip frame: %w", err)
		}
		payloads = append(payloads, payload)
	}
	return payloads, nil
}

// takeListFields moves as many list items as one frame holds from message to a new frame.
func takeListFields(message *Message) *wire.GossipFrame {
	frame := &wire.GossipFrame{
		Pushed:              EncodeRecords(takeItems(&message.Pushed, maxFramePushed)),
		Fetched:             EncodeRecords(takeItems(&message.Fetched, maxFrameFetched)),
		Requests:            takeItems(&message.Requests, maxFrameRequests),
		CertificateRequests: takeItems(&message.CertificateRequests, maxFrameEpochs),
	}
	for _, stamp := range takeItems(&message.Stamps, maxFrameStamps) {
		frame.Stamps = append(frame.Stamps, stamp.Key, stamp.Version, stamp.HashPrefix)
	}
	for _, digest := range takeItems(&message.Digests, maxFrameDigests) {
		frame.Digests = append(frame.Digests, &wire.GossipDigest{FirstKey: digest.FirstKey, Depth: digest.Depth, Count: digest.Count, Hash: digest.Hash[:]})
	}
	for _, outcome := range takeItems(&message.Outcomes, maxFrameEpochs) {
		frame.Outcomes = append(frame.Outcomes, &wire.GossipOutcome{Epoch: outcome.Epoch, Rank: uint32(outcome.toStamp().Version)})
	}
	return frame
}

func takeItems[Item any](items *[]Item, limit int) []Item {
	taken := (*items)[:min(len(*items), limit)]
	*items = (*items)[len(taken):]
	return taken
}

func encodeSingleFields(frame *wire.GossipFrame, message *Message) (err error) {
	frame.Ping = message.Ping
	frame.Pong = message.Pong
	frame.IsClosing = message.IsClosing
	frame.ProbeRequest = message.ProbeRequest.Challenge
	frame.Challenge = message.Challenge
	frame.ObservedIp = message.ObservedIP.AsSlice()
	frame.Topic = uint32(message.Topic)
	frame.TopicPayload = message.TopicPayload
	if request := message.ProbeRequest; request != (standby.Request{Challenge: request.Challenge}) {
		frame.ProbeOptions = &wire.GossipProbeOptions{
			Ip: request.IP.AsSlice(), Port: uint32(request.Port), AddressNumber: request.AddressNumber, IsFullSize: request.IsFullSize, AllowsForwarding: request.AllowsForwarding,
		}
	}
	if message.IsPadded {
		frame.Padding = make([]byte, paddingSize)
	}
	if status := message.Status; status != nil {
		frame.Status = &wire.GossipLinkStatus{
			IsChild: status.IsChild, IsBusy: status.IsBusy, IsBatching: status.IsBatching, IsQuiet: status.IsQuiet, IsFilling: status.IsFilling,
			IsOptional: status.IsOptional,
		}
	}
	frame.Proof, frame.OtherProof = encodeProof(message.Proof), encodeProof(message.OtherProof)
	if message.Certificate != nil {
		frame.Certificate, err = message.Certificate.MarshalBinary()
	}
	return err
}

func encodeProof(proof *standby.Proof) *wire.GossipProof {
	if proof == nil {
		return nil
	}
	encoded := &wire.GossipProof{Challenge: proof.Challenge, Nonce: proof.Nonce[:], Signature: proof.Signature[:], IsForwarded: proof.IsForwarded}
	if status := proof.Status; status != nil {
		encoded.Status = &wire.GossipProcessStatus{
			HasFailedDisk: status.HasFailedDisk, IsVoting: status.IsVoting, AnnouncedEpoch: status.AnnouncedEpoch,
			ReleasedEpoch: status.ReleasedEpoch, ReleasedRound: status.ReleasedRound, Version: status.Version, Signature: proof.StatusSignature[:],
		}
	}
	return encoded
}

// EncodeRecords returns the wire form of entries.
func EncodeRecords(entries []*addresstable.Entry) []*wire.GossipRecord {
	records := make([]*wire.GossipRecord, len(entries))
	for index, entry := range entries {
		records[index] = &wire.GossipRecord{Validator: entry.Validator[:], Version: entry.Version, Addresses: entry.Addresses, Signature: entry.Signature[:]}
	}
	return records
}
