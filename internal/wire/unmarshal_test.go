package wire

import (
	"bytes"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func encodeField(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

func TestUnmarshalAllocatesInProportionToPayload(t *testing.T) {
	const allocationRatio, constantAllocation = 12, 256 << 10
	longList := encodeField(8, make([]byte, 260_000))
	for name, c := range map[string]struct {
		message       proto.Message
		payload       []byte
		expectedError string
	}{
		"packed list in chunks": {&GossipFrame{}, append(longList, bytes.Repeat(encodeField(8, []byte{0}), 399)...), "certificate_requests occurs twice"},
		"alternating oneof":     {&MeshFrame{}, bytes.Repeat([]byte{0x0a, 0, 0x12, 0}, 1<<20), "payload occurs twice"},
		"repeated singular":     {&GossipFrame{}, bytes.Repeat(encodeField(9, []byte{0}), 1000), "certificate occurs twice"},
		"empty messages":        {&GossipFrame{}, bytes.Repeat(encodeField(2, nil), 100_000), "list items"},
		"nested empty strings":  {&GossipFrame{}, encodeField(2, bytes.Repeat(encodeField(3, nil), 100_000)), "list items"},
		"truncated":             {&GossipFrame{}, longList[:100], "unexpected EOF"},
		"longest packed list":   {&GossipFrame{}, longList, ""},
		"most items":            {&GossipFrame{}, bytes.Repeat(encodeField(2, encodeField(1, make([]byte, 12))), 16_000), ""},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := Unmarshal(c.payload, c.message)
		runtime.ReadMemStats(&after)
		if (err == nil) != (c.expectedError == "") || (err != nil && !strings.Contains(err.Error(), c.expectedError)) {
			t.Errorf("%s: error is %v, expected %q", name, err, c.expectedError)
		}
		if allocated, limit := after.TotalAlloc-before.TotalAlloc, uint64(constantAllocation+allocationRatio*len(c.payload)); allocated > limit {
			t.Errorf("%s: %d bytes allocated for a payload of %d, limit %d", name, allocated, len(c.payload), limit)
		}
	}
}

func TestUnmarshalIgnoresUnknownFields(t *testing.T) {
	expected := &GossipFrame{Ping: true, Requests: []uint64{1, 2}, Pushed: []*GossipRecord{{Addresses: []string{"a:1", "b:2"}}}}
	payload, err := proto.Marshal(expected)
	require.NoError(t, err)
	var decoded GossipFrame
	require.NoError(t, Unmarshal(append(payload, encodeField(1000, []byte("future"))...), &decoded))
	if !proto.Equal(&decoded, expected) {
		t.Errorf("decoded %v, expected %v", &decoded, expected)
	}
}

func TestFieldThatFillsItsFrameSharesItsMemory(t *testing.T) {
	body := bytes.Repeat([]byte{7}, 4*minSharedSize)
	for name, test := range map[string]struct {
		ceremonyID []byte
		isShared   bool
	}{"alone": {make([]byte, 32), true}, "beside another large field": {body, false}} {
		expected := &MeshFrame{Payload: &MeshFrame_Ceremony{Ceremony: &CeremonyFrame{
			CeremonyId: test.ceremonyID, Payload: &CeremonyFrame_Batch{Batch: &MessageBatch{Messages: body, FetchId: 5}},
		}}}
		data, decoded := Marshal(expected), &MeshFrame{}
		if err := Unmarshal(data, decoded); err != nil || !proto.Equal(decoded, expected) {
			t.Fatalf("%s: the decoded frame differs, with error %v", name, err)
		}
		clear(data)
		if isShared := decoded.GetCeremony().GetBatch().GetMessages()[0] == 0; isShared != test.isShared {
			t.Errorf("%s: sharing is %t, expected %t", name, isShared, test.isShared)
		}
	}
}
