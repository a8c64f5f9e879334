package gossip

import (
	"fmt"
	"math"
	"net/netip"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// DecodeMessage parses the payload of one frame and checks lengths and limits. It verifies no signature.
func DecodeMessage(payload []byte) (*Message, error) {
	var frame wire.GossipFrame
	if err := wire.Unmarshal(payload, &frame); err != nil {
		return nil, err
	}
	var d decoder
	d.checkCount("pushed", len(frame.Pushed), maxFramePushed)
	d.checkCount("fetched", len(frame.Fetched), maxFrameFetched)
	d.checkCount("stamps", len(frame.Stamps), 3*maxFrameStamps)
	d.checkCount("requests", len(frame.Requests), maxFrameRequests)
	d.checkCount("digests", len(frame.Digests), maxFrameDigests)
	d.checkCount("outcomes", len(frame.Outcomes), maxFrameEpochs)
	d.checkCount("certificate_requests", len(frame.CertificateRequests), maxFrameEpochs)
	if d.err != nil {
		return nil, d.err
	}
	message := &Message{
		Pushed: d.decodeRecords(frame.Pushed), Fetched: d.decodeRecords(frame.Fetched),
		Stamps: d.decodeStamps(frame.Stamps), Requests: frame.Requests, Digests: d.decodeDigests(frame.Digests),
		Outcomes: d.decodeOutcomes(frame.Outcomes), CertificateRequests: frame.CertificateRequests,
		Ping: frame.Ping, Pong: frame.Pong, IsClosing: frame.IsClosing, Challenge: frame.Challenge,
		Topic: Topic(frame.Topic), TopicPayload: frame.TopicPayload, IsPadded: len(frame.Padding) > 0,
		ProbeRequest: standby.Request{Challenge: frame.ProbeRequest},
	}
	if status := frame.Status; status != nil {
		message.Status = &LinkStatus{
			IsChild: status.IsChild, IsBusy: status.IsBusy, IsBatching: status.IsBatching, IsQuiet: status.IsQuiet, IsFilling: status.IsFilling,
			IsOptional: status.IsOptional,
		}
	}
	if options := frame.ProbeOptions; options != nil {
		if options.Port > math.MaxUint16 {
			d.setError(fmt.Errorf("gossip field probe_options.port is %d, limit %d", options.Port, math.MaxUint16))
		}
		message.ProbeRequest = standby.Request{Challenge: frame.ProbeRequest, Port: uint16(options.Port), IsFullSize: options.IsFullSize, AllowsForwarding: options.AllowsForwarding}
		message.ProbeRequest.AddressNumber = options.AddressNumber
		message.ProbeRequest.IP = d.decodeIP("probe_options.ip", options.Ip)
	}
	message.ObservedIP = d.decodeIP("observed_ip", frame.ObservedIp)
	message.Proof, message.OtherProof = d.decodeProof(frame.Proof), d.decodeProof(frame.OtherProof)
	if len(frame.Certificate) > 0 {
		message.Certificate = &chain.Certificate{}
		d.setError(message.Certificate.UnmarshalBinary(frame.Certificate))
	}
	if d.err != nil {
		return nil, d.err
	}
	return message, nil
}

// decoder converts wire types and keeps the first error.
type decoder struct{ err error }

func (d *decoder) setError(err error) {
	if d.err == nil {
		d.err = err
	}
}

func (d *decoder) checkCount(field string, count, limit int) {
	if count > limit {
		d.setError(fmt.Errorf("gossip field %s has %d items, limit %d", field, count, limit))
	}
}

func (d *decoder) copyBytes(field string, destination, source []byte) {
	copy(destination, source)
	if len(source) != len(destination) {
		d.setError(fmt.Errorf("gossip field %s has %d bytes, expected %d", field, len(source), len(destination)))
	}
}

func (d *decoder) decodeIP(field string, encoded []byte) netip.Addr {
	ip, isValid := netip.AddrFromSlice(encoded)
	if !isValid && len(encoded) > 0 {
		d.setError(fmt.Errorf("gossip field %s has %d bytes, expected 4 or 16", field, len(encoded)))
	}
	return ip.Unmap()
}

func (d *decoder) decodeProof(encoded *wire.GossipProof) *standby.Proof {
	if encoded == nil {
		return nil
	}
	proof := &standby.Proof{Challenge: encoded.Challenge, IsForwarded: encoded.IsForwarded}
	d.copyBytes("proof.nonce", proof.Nonce[:], encoded.Nonce)
	d.copyBytes("proof.signature", proof.Signature[:], encoded.Signature)
	if status := encoded.Status; status != nil {
		progress := standby.Progress{AnnouncedEpoch: status.AnnouncedEpoch, ReleasedEpoch: status.ReleasedEpoch, ReleasedRound: status.ReleasedRound}
		proof.Status = &standby.Status{
			Activity: standby.Activity{HasFailedDisk: status.HasFailedDisk, IsVoting: status.IsVoting, Progress: progress}, Version: status.Version,
		}
		d.copyBytes("proof.status.signature", proof.StatusSignature[:], status.Signature)
	}
	return proof
}

func (d *decoder) decodeRecords(records []*wire.GossipRecord) (entries []*addresstable.Entry) {
	for _, encoded := range records {
		record := addresstable.Record{Version: encoded.Version, Addresses: encoded.Addresses}
		d.checkCount("record.addresses", len(record.Addresses), addresstable.MaxAddressCount)
		d.copyBytes("record.validator", record.Validator[:], encoded.Validator)
		d.copyBytes("record.signature", record.Signature[:], encoded.Signature)
		entries = append(entries, addresstable.NewEntry(record))
	}
	return entries
}

func (d *decoder) decodeStamps(values []uint64) (stamps []addresstable.Stamp) {
	if len(values)%3 != 0 {
		d.setError(fmt.Errorf("gossip field stamps has %d values, expected a multiple of 3", len(values)))
	}
	for ; len(values) >= 3; values = values[3:] {
		stamps = append(stamps, addresstable.Stamp{Key: values[0], Version: values[1], HashPrefix: values[2]})
	}
	return stamps
}

// decodeDigests requires disjoint ranges, so that one frame makes the receiver hash its table at most twice.
func (d *decoder) decodeDigests(encodedDigests []*wire.GossipDigest) (digests []addresstable.Digest) {
	for index, encoded := range encodedDigests {
		digest := addresstable.Digest{KeyRange: addresstable.KeyRange{FirstKey: encoded.FirstKey, Depth: encoded.Depth}, Count: encoded.Count}
		d.copyBytes("digest.hash", digest.Hash[:], encoded.Hash)
		if !digest.IsValid() || (index > 0 && digest.FirstKey <= digests[index-1].LastKey()) {
			d.setError(fmt.Errorf("gossip field digests[%d] has first_key %#x and depth %d, expected an aligned range after the previous one",
				index, digest.FirstKey, digest.Depth))
		}
		digests = append(digests, digest)
	}
	return digests
}

func (d *decoder) decodeOutcomes(encodedOutcomes []*wire.GossipOutcome) (outcomes []EpochOutcome) {
	for _, encoded := range encodedOutcomes {
		if encoded.Rank >= uint32(len(rankedOutcomes)) {
			d.setError(fmt.Errorf("gossip field outcome.rank is %d, expected 0 to %d", encoded.Rank, len(rankedOutcomes)-1))
			return nil
		}
		outcomes = append(outcomes, EpochOutcome{Epoch: encoded.Epoch, Outcome: rankedOutcomes[encoded.Rank]})
	}
	return outcomes
}

// DecodeRecords returns the entries of records, without verifying their signatures.
func DecodeRecords(records []*wire.GossipRecord) ([]*addresstable.Entry, error) {
	var d decoder
	entries := d.decodeRecords(records)
	return entries, d.err
}
