package gossip

import (
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// makeMessage returns a message with records of the maximum size, whose lists have getLength items.
func makeMessage(getLength func() int) *Message {
	addresses := slices.Repeat([]string{strings.Repeat("a", chain.MaxAddressLength)}, addresstable.MaxAddressCount)
	makeEntry := func(index uint64) *addresstable.Entry {
		return addresstable.NewEntry(addresstable.Record{Validator: chain.ValidatorID{1}, Version: index, Addresses: addresses, Signature: chain.Signature{2}})
	}
	return &Message{
		Pushed: gossiptest.MakeList(getLength(), makeEntry), Fetched: gossiptest.MakeList(getLength(), makeEntry),
		Requests: gossiptest.MakeList(getLength(), rapid.ID[uint64]), CertificateRequests: gossiptest.MakeList(getLength(), rapid.ID[uint64]),
		Stamps: gossiptest.MakeList(getLength(), func(index uint64) addresstable.Stamp {
			return addresstable.Stamp{Key: index, Version: 3, HashPrefix: 4}
		}),
		Digests: gossiptest.MakeList(getLength(), func(index uint64) addresstable.Digest {
			return addresstable.Digest{KeyRange: addresstable.SingleKey(index), Count: 5, Hash: [16]byte{6}}
		}),
		Outcomes: gossiptest.MakeList(getLength(), func(index uint64) EpochOutcome { return EpochOutcome{Epoch: index, Outcome: rankedOutcomes[index%3]} }),
	}
}

func drawProof(t *rapid.T) *standby.Proof {
	proof := rapid.Make[*standby.Proof]().Draw(t, "proof")
	if proof != nil && proof.Status == nil {
		proof.StatusSignature = chain.Signature{}
	}
	return proof
}

func TestEncodedFramesFitAndRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := makeMessage(func() int { return rapid.SampledFrom([]int{0, 1, 32, 33, 65, 513}).Draw(t, "length") })
		sent.Status, sent.Proof, sent.OtherProof = rapid.Make[*LinkStatus]().Draw(t, "status"), drawProof(t), drawProof(t)
		sent.Ping, sent.Pong, sent.IsClosing = rapid.Bool().Draw(t, "ping"), rapid.Bool().Draw(t, "pong"), rapid.Bool().Draw(t, "isClosing")
		sent.Challenge, sent.ProbeRequest = rapid.Uint64().Draw(t, "challenge"), rapid.Make[standby.Request]().Draw(t, "probe request")
		sent.IsPadded = rapid.Bool().Draw(t, "padding")
		sent.ObservedIP = rapid.SampledFrom([]netip.Addr{{}, netip.IPv4Unspecified(), netip.IPv6Loopback()}).Draw(t, "observed IP")
		payloads, err := EncodeMessage(sent)
		if err != nil {
			t.Fatal(err)
		}
		merged := &Message{}
		for _, payload := range payloads {
			next, err := DecodeMessage(payload)
			if err != nil || len(payload) > transport.MaxGossipFrameSize {
				t.Fatalf("frame of %d bytes, error %v", len(payload), err)
			}
			next.Pushed, next.Fetched = slices.Concat(merged.Pushed, next.Pushed), slices.Concat(merged.Fetched, next.Fetched)
			next.Stamps, next.Requests = slices.Concat(merged.Stamps, next.Stamps), slices.Concat(merged.Requests, next.Requests)
			next.Digests, next.Outcomes = slices.Concat(merged.Digests, next.Digests), slices.Concat(merged.Outcomes, next.Outcomes)
			next.CertificateRequests, merged = slices.Concat(merged.CertificateRequests, next.CertificateRequests), next
		}
		if !reflect.DeepEqual(merged, sent) {
			t.Fatalf("decoded %+v, expected %+v", merged, sent)
		}
	})
}

func TestDecodeMessageNamesTheFault(t *testing.T) {
	hash := make([]byte, 16)
	for expected, frame := range map[string]*wire.GossipFrame{
		"observed_ip has 5 bytes":      {ObservedIp: make([]byte, 5)},
		"probe_options.port is 65536":  {ProbeOptions: &wire.GossipProbeOptions{Port: 65536}},
		"list items":                   {Pushed: make([]*wire.GossipRecord, 100000)},
		"pushed has 33 items":          {Pushed: make([]*wire.GossipRecord, 33)},
		"requests has 513 items":       {Requests: make([]uint64, 513)},
		"record.addresses has 9 items": {Fetched: []*wire.GossipRecord{{Addresses: make([]string, 9)}}},
		"record.validator has 1 bytes": {Fetched: []*wire.GossipRecord{{Validator: []byte{1}}}},
		"stamps has 2 values":          {Stamps: []uint64{1, 2}},
		"depth 17":                     {Digests: []*wire.GossipDigest{{Depth: 17, Hash: hash}}},
		"first_key 0x1":                {Digests: []*wire.GossipDigest{{FirstKey: 1, Hash: hash}}},
		"digests[1]":                   {Digests: []*wire.GossipDigest{{Hash: hash}, {Hash: hash}}},
		"outcome.rank is 3":            {Outcomes: []*wire.GossipOutcome{{Rank: 3}}},
		"proof.nonce has 0 bytes":      {Proof: &wire.GossipProof{}},
		"certificate has 1 bytes":      {Certificate: []byte{1}},
	} {
		payload, err := proto.Marshal(frame)
		require.NoError(t, err)
		if _, err := DecodeMessage(payload); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

// FuzzHandleFrame checks that no frame crashes a machine, adds a record or makes it send an invalid frame.
func FuzzHandleFrame(f *testing.F) {
	peerRecord := gossiptest.SignRecord(1, 5)
	for _, message := range []*Message{
		makeMessage(func() int { return 1 }),
		{Pushed: []*addresstable.Entry{peerRecord}, Stamps: []addresstable.Stamp{peerRecord.Stamp()}, Requests: []uint64{peerRecord.Stamp().Key}},
		{Digests: []addresstable.Digest{{Count: 1}}, Ping: true, Status: &LinkStatus{IsChild: true}},
		{Certificate: gossiptest.MakeCertificate(1), Challenge: 1, ProbeRequest: standby.Request{Challenge: 1, Port: 1}, Proof: &standby.Proof{}},
	} {
		payloads, err := EncodeMessage(message)
		require.NoError(f, err)
		f.Add(payloads[0])
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		message, err := DecodeMessage(payload)
		if err != nil {
			return
		}
		machine := newLinkedMachine(t, peerRecord)
		machine.SetOutcomes(map[uint64]chain.Outcome{1: "", 2: chain.OutcomeSuccess})
		machine.CheckReachability(1, 0)
		_ = machine.HandleMessage(1, message)
		output := machine.FinishStep()
		if len(output.Received) > 0 || machine.IsStandby() {
			t.Fatalf("the frame added %d records; standby: %t", len(output.Received), machine.IsStandby())
		}
		for _, envelope := range output.Messages {
			replies, err := EncodeMessage(envelope.Message)
			require.NoError(t, err)
			for _, reply := range replies {
				_, err := DecodeMessage(reply)
				require.NoError(t, err)
			}
		}
	})
}

func TestLargestCertificateFitsAFrame(t *testing.T) {
	certificate := &chain.Certificate{Epoch: 1, Outcome: chain.OutcomeSuccess, Commitments: make([]chain.Point, 2731)}
	for shareIndex := chain.MaxTotalWeight - chain.MaxWeightedCommitteeSize + 1; shareIndex <= chain.MaxTotalWeight; shareIndex++ {
		certificate.Signatures = append(certificate.Signatures, chain.MemberSignature{ShareIndex: shareIndex})
		certificate.Qualified = append(certificate.Qualified, shareIndex)
	}
	payloads, err := EncodeMessage(&Message{Certificate: certificate})
	if err != nil || len(payloads) != 1 || len(payloads[0]) > transport.MaxGossipFrameSize {
		t.Fatalf("%d frames with error %v, expected one of at most %d bytes", len(payloads), err, transport.MaxGossipFrameSize)
	}
	if received, err := DecodeMessage(payloads[0]); err != nil || !reflect.DeepEqual(received.Certificate, certificate) {
		t.Errorf("the decoded certificate differs, with error %v", err)
	}
}
