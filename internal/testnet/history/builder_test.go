//go:build e2e

package history

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
)

const (
	testChainID = "history-test"
	// Times are seconds after the announcement of epoch 1.
	startSecond    = 10
	deadlineSecond = 300
	// Nodes 0 to 3 are the members of epoch 1.
	nonMember = 4
)

func toTime(second int) time.Time { return time.Unix(1_800_000_000+int64(second), 0).UTC() }

// builder writes a history about a ceremony with real keys, shares and certificates.
type builder struct {
	t            testing.TB
	content      bytes.Buffer
	keys         []*keyfile.Key
	announcement *chain.Announcement
	ceremonyID   chain.Hash
	commitments  []chain.Point
	shares       []dkg.Share
	// period is that of later announcements. Unless it is 0, they have version 2.
	period chain.BeaconPeriod
}

func newBuilder(t testing.TB, externalFaults bool) *builder {
	return newBuilderWithPeriod(t, externalFaults, 0)
}

func newBuilderWithPeriod(t testing.TB, externalFaults bool, period chain.BeaconPeriod) *builder {
	b := &builder{t: t, period: period}
	for node := range nonMember + 1 {
		b.keys = append(b.keys, keyfile.FromSeed([32]byte{byte(node)}))
	}
	b.addEntry(Entry{Header: &Header{ChainID: testChainID, ExternalFaults: externalFaults}})
	b.announcement = b.announceEpoch(0, 1, b.keys[:nonMember])
	b.ceremonyID = b.announcement.CeremonyID(testChainID)

	var encryptionKeys [][48]byte
	for _, member := range b.announcement.Members {
		encryptionKeys = append(encryptionKeys, member.EncryptionKey)
	}
	session, err := dkg.NewSession(b.ceremonyID, b.announcement.Threshold, encryptionKeys)
	require.NoError(t, err)
	dealing := session.Deal(1, [32]byte{1})
	for node := range nonMember {
		share, _ := session.VerifyDealing(1, dealing, node+1, b.keys[node].EncryptionSecret())
		b.shares = append(b.shares, share)
	}
	commitments, err := session.AggregateCommitments([][]byte{dealing})
	require.NoError(t, err)
	for _, commitment := range commitments {
		b.commitments = append(b.commitments, commitment)
	}
	return b
}

func encodeJSON[T any](t testing.TB, value T) []byte {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return encoded
}

func (b *builder) addEntry(entry Entry) { b.content.Write(encodeJSON(b.t, entry)) }

func (b *builder) addCall(second, node int, call Call) {
	call.Node, call.Instance = b.keys[node].ID(), fmt.Sprint("node-", node)
	call.Start, call.End = toTime(second), toTime(second).Add(time.Millisecond)
	if call.Reply != nil {
		call.Status = http.StatusOK
	}
	b.addEntry(Entry{Call: &call})
}

// addFault adds a fault that lasts from startSecond to endSecond.
func (b *builder) addFault(kind FaultKind, startSecond, endSecond int, nodes ...int) {
	for _, node := range nodes {
		ids := []chain.ValidatorID{b.keys[node].ID()}
		b.addEntry(Entry{Fault: &Fault{At: toTime(startSecond), Kind: kind, Nodes: ids}})
		b.addEntry(Entry{Fault: &Fault{At: toTime(endSecond), Kind: kind, Nodes: ids, Ended: true}})
	}
}

func (b *builder) announceEpoch(second int, epoch uint64, members []*keyfile.Key) *chain.Announcement {
	deadline := toTime(second + deadlineSecond)
	draft := chain.Announcement{Epoch: epoch, CeremonyStart: toTime(second + startSecond), CeremonyDeadline: deadline, EpochStart: deadline}
	if b.period != 0 {
		draft.ProtocolVersion = chain.ProtocolVersion2
		draft.BeaconPeriod = b.period
	}
	for _, key := range members {
		draft.Members = append(draft.Members, key.Validator())
	}
	announcement, err := draft.Normalize()
	require.NoError(b.t, err)
	for node := range b.keys {
		b.addCall(second, node, Call{Method: http.MethodPut, Path: fmt.Sprint("/v1/epochs/", epoch), Request: encodeJSON(b.t, announcement), Reply: []byte("{}")})
	}
	return announcement
}

// addState adds a consistent reply in state, after applying edits to it.
func (b *builder) addState(second, node int, state api.State, edits ...func(*api.Epoch)) {
	epoch := api.Epoch{Epoch: 1, CeremonyID: b.ceremonyID, State: state, DealingHash: chain.Hash{1, byte(node)}}
	for _, member := range b.announcement.Members {
		epoch.Members = append(epoch.Members, api.MemberProgress{ID: member.ID})
	}
	if state == api.StateSucceeded || state == api.StateCertified {
		epoch.GroupKey, epoch.Commitments = b.commitments[0], b.commitments
	}
	if state == api.StateSucceeded {
		epoch.ShareIndex, epoch.PublicShare = node+1, b.shares[node].PublicShare()
	}
	for _, edit := range edits {
		edit(&epoch)
	}
	b.addCall(second, node, Call{Path: "/v1/epochs/1", Reply: encodeJSON(b.t, epoch)})
}

func (b *builder) addCertificate(second, node int, outcome chain.Outcome, signatureCount int) {
	certificate := &chain.Certificate{Epoch: 1, CeremonyID: b.ceremonyID, Outcome: outcome}
	domain, payload := chain.AbortDomain, []byte(nil)
	if outcome == chain.OutcomeSuccess {
		certificate.GroupKey, certificate.Commitments, certificate.TranscriptHash = b.commitments[0], b.commitments, chain.Hash{1}
		resultDigest := chain.ResultDigest(b.commitments, certificate.TranscriptHash)
		domain, payload = chain.ConfirmationDomain, resultDigest[:]
	}
	for index, key := range b.keys[:signatureCount] {
		signature := ed25519.Sign(key.Identity(), chain.SigningBytes(domain, b.ceremonyID, key.ID(), payload))
		certificate.Signatures = append(certificate.Signatures, chain.MemberSignature{ShareIndex: index + 1, Signature: chain.Signature(signature)})
	}
	b.addCall(second, node, Call{Path: "/v1/epochs/1/certificate", Reply: encodeJSON(b.t, certificate)})
}

func (b *builder) addSignature(second, node int, share dkg.Share) {
	message := []byte("message")
	reply := api.SignReply{ShareIndex: node + 1, Signature: beacon.Sign(share, beacon.UserMessage(message))}
	b.addCall(second, node, Call{Path: "/v1/epochs/1/sign", Request: encodeJSON(b.t, api.SignRequest{Message: message}), Reply: encodeJSON(b.t, reply)})
}

// addTranscript adds a transcript of node that holds one message of node 0.
func (b *builder) addTranscript(node int, message api.SignedMessage) {
	message.Author = b.keys[0].ID()
	b.addCall(100, node, Call{Path: "/v1/epochs/1/transcript", Reply: encodeJSON(b.t, api.TranscriptReply{Messages: []api.SignedMessage{message}})})
}

func (b *builder) addEvidence(evidence api.Evidence) {
	b.addCall(100, 1, Call{Path: "/v1/epochs/1/evidence", Reply: encodeJSON(b.t, api.EvidenceReply{Evidence: []api.Evidence{evidence}})})
}

// publishVersion adds an address change of node 0.
func (b *builder) publishVersion(second int, version uint64) {
	b.addCall(second, 0, Call{Path: "/v1/node/addresses", Reply: encodeJSON(b.t, api.AddressRecord{ID: b.keys[0].ID(), Version: version})})
}

// addTable adds a table of node 1 with the record of node 0, or without it if version is 0.
func (b *builder) addTable(second int, version uint64) {
	var reply api.AddressesReply
	if version > 0 {
		reply.Records = []api.AddressRecord{{ID: b.keys[0].ID(), Version: version}}
	}
	b.addCall(second, 1, Call{Path: "/v1/addresses", Reply: encodeJSON(b.t, reply)})
}

// addPeers adds the peers of node 1, which also has a gossip connection to node 0.
func (b *builder) addPeers(second int, meshPeers ...int) {
	reply := api.PeersReply{Peers: []api.Peer{{ID: b.keys[0].ID(), Kind: api.PeerKindGossip}}}
	for _, peer := range meshPeers {
		reply.Peers = append(reply.Peers, api.Peer{ID: b.keys[peer].ID(), Kind: api.PeerKindMesh})
	}
	b.addCall(second, 1, Call{Path: "/v1/peers", Reply: encodeJSON(b.t, reply)})
}

func (b *builder) checkHistory() *Result {
	decoded := newRecord()
	require.NoError(b.t, decodeEntries(bytes.NewReader(b.content.Bytes()), decoded.newReader().addEntry))
	return checkRecord(decoded)
}

// describeSuccessor returns a view of epoch 2, which is announced at second 100.
func (b *builder) describeSuccessor(state api.State) api.Epoch {
	epoch := api.Epoch{Epoch: 2, CeremonyID: b.announceEpoch(100, 2, b.keys[1:]).CeremonyID(testChainID), State: state}
	if state == api.StateCertified {
		epoch.GroupKey = b.commitments[1]
	}
	return epoch
}

// addFailedSuccessor gives nodes 0 and 1 their shares of epoch 1, and lets epoch 2 fail at second 400.
func (b *builder) addFailedSuccessor() {
	b.addState(20, 0, api.StateSucceeded)
	b.addState(20, 1, api.StateSucceeded)
	b.addState(20, nonMember, api.StateCertified)
	b.addBeaconInfo(30)
	b.addFault(FaultDown, 110, 130, 2, 3)
	b.addCall(401, 1, Call{Path: "/v1/epochs/2", Reply: encodeJSON(b.t, b.describeSuccessor(api.StateFailed))})
}

func (b *builder) addBeaconInfo(period int64) {
	info := api.BeaconInfo{PublicKey: b.commitments[0], Period: period, GenesisTime: b.announcement.EpochStart.Unix()}
	b.addCall(21, 0, Call{Path: "/v1/epochs/1/beacon/info", Reply: encodeJSON(b.t, info)})
}

func (b *builder) signRound(number uint64) api.BeaconRound {
	var partials []beacon.Partial
	for index, share := range b.shares[:b.announcement.Threshold] {
		partials = append(partials, beacon.Partial{ShareIndex: index + 1, Signature: beacon.Sign(share, beacon.RoundMessage(number))})
	}
	signature, err := beacon.Aggregate(partials)
	require.NoError(b.t, err)
	return api.BeaconRound{Round: number, Randomness: signature.Randomness(), Signature: signature}
}

func (b *builder) addSummary(second, node int, state api.State, groupKey chain.Point) {
	summary := api.EpochSummary{Epoch: 1, State: state, GroupKey: groupKey}
	b.addCall(second, node, Call{Path: "/v1/epochs?limit=32", Reply: fmt.Appendf(nil, `{"epochs":[%s]}`, encodeJSON(b.t, summary))})
}

func (b *builder) addRoundEvent(second int, number uint64, dueAt time.Time) {
	signed := b.signRound(number)
	round := api.Round{Epoch: 1, Round: number, Time: dueAt, Randomness: signed.Randomness, Signature: signed.Signature}
	b.addCall(second, nonMember, Call{Path: "/v1/events?kind=round", Reply: EncodeBody(fmt.Appendf(nil, "data: {\"round\":%s}\n\n", encodeJSON(b.t, round)))})
}
