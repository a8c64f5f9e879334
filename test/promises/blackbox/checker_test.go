//go:build e2e

package blackbox

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

// fixture builds the replies of a correct four-member epoch from the documented formulas.
type fixture struct {
	announcement
	keys       []keyFile
	ids        []string
	polynomial []fr.Element
	now        time.Time
}

func newFixture() *fixture { return newFixtureWithVersion(1, "") }

func newFixtureWithVersion(version int, period string) *fixture {
	start := time.Unix(1_800_000_000, 0)
	f := &fixture{announcement: announcement{reference.Announcement{Epoch: 1, ProtocolVersion: version, BeaconPeriod: period,
		CeremonyStart: start, Deadline: start.Add(time.Minute), EpochStart: start.Add(time.Minute)}}}
	for index := range 4 {
		key := keyFile{Seed: reference.HashParts(reference.EncodeUint32(index))}
		key.ID = hex.EncodeToString(ed25519.NewKeyFromSeed(key.deriveSeed("identity"))[32:])
		key.EncryptionKey = computePublicKey(key.deriveEncryptionSecret())
		f.keys, f.ids, f.Members = append(f.keys, key), append(f.ids, key.ID), append(f.Members, key.Validator)
	}
	f.polynomial, f.now = derivePolynomial(f.announcement, f.keys, f.ids), f.EpochStart.Add(time.Minute)
	return f
}

func signMessage(secret fr.Element, message []byte) []byte {
	point := must(bls.HashToG2(message, []byte(reference.SignatureDomain)))
	encoded := point.ScalarMultiplication(&point, secret.BigInt(new(big.Int))).Bytes()
	return encoded[:]
}

// buildCall returns a call to node 0 that starts after all earlier ones have ended.
func (f *fixture) buildCall(request, body string) Entry {
	f.now = f.now.Add(time.Second)
	method, path, _ := strings.Cut(request, " ")
	return Entry{Kind: kindCall, Method: method, Path: path, Request: signRequest, Status: http.StatusOK, Body: body, AllowOrigin: "*", Start: f.now, End: f.now}
}

func (f *fixture) buildState(state string) Entry {
	return f.buildCall("GET /v1/epochs", encodeJSON(epochList{[]epochView{{Epoch: 1, State: state}}}))
}

func (f *fixture) listCommitments() []reference.HexBytes {
	return []reference.HexBytes{computePublicKey(f.polynomial[0]), computePublicKey(f.polynomial[1])}
}

func (f *fixture) buildView(change func(*epochView)) Entry {
	view := epochView{Epoch: 1, State: "succeeded", Qualified: f.ids, Commitments: f.listCommitments()}
	change(&view)
	return f.buildCall("GET /v1/epochs/1", encodeJSON(view))
}

func (f *fixture) buildMessage(node int, kind string, subject []byte) reference.SignedMessage {
	m := reference.SignedMessage{Kind: kind, Author: f.ids[node], Subject: subject}
	signed := m.EncodeSignedBytes(f.ComputeCeremonyID(chainID))
	m.Hash, m.Signature = reference.HashParts(signed), ed25519.Sign(ed25519.NewKeyFromSeed(f.keys[node].deriveSeed("identity")), signed)
	return m
}

func (f *fixture) buildTranscript(messages ...reference.SignedMessage) Entry {
	return f.buildCall("GET /v1/epochs/1/transcript", encodeJSON(transcript{messages}))
}

func (f *fixture) buildCertificate(change func(*reference.Certificate)) Entry {
	body := reference.Certificate{Epoch: 1, Outcome: "success", CeremonyID: f.ComputeCeremonyID(chainID),
		GroupKey: computePublicKey(f.polynomial[0]), TranscriptHash: reference.HashParts(), Commitments: f.listCommitments()}
	if f.ProtocolVersion >= 2 {
		body.Qualified = f.listShareIndexes(f.ids)
	}
	for node := range f.GetQuorum() {
		body.Signatures = append(body.Signatures, reference.IndexedSignature{ShareIndex: node + 1, Signature: f.buildMessage(node, "confirmation", body.ComputeResultDigest()).Signature})
	}
	change(&body)
	return f.buildCall("GET /v1/epochs/1/certificate", encodeJSON(body))
}

func (f *fixture) buildRound(round, signedRound int) Entry {
	signature := signMessage(f.polynomial[0], reference.HashParts(reference.EncodeUint64(int64(signedRound))))
	call := f.buildCall("GET "+formatRoundPath(1, round), encodeJSON(beaconRound{round, reference.HashParts(signature), signature}))
	call.CacheControl = "public, max-age=604800"
	return call
}

func (f *fixture) buildPartial(signerIndex int) Entry {
	signature := signMessage(evaluatePolynomial(f.polynomial, signerIndex), encodeSigningMessage(signRequest))
	return f.buildCall("POST /v1/epochs/1/sign", encodeJSON(reference.IndexedSignature{ShareIndex: 1, Signature: signature}))
}

func (f *fixture) buildTable(version uint64, address string) Entry {
	return f.buildCall("GET /v1/addresses", encodeJSON(addressTable{[]addressRecord{{f.ids[1], version, []string{address}}}}))
}

func (f *fixture) buildPeers(kind string, nodes ...int) Entry {
	var list peerList
	for _, node := range nodes {
		list.Peers = append(list.Peers, struct{ ID, Kind string }{f.ids[node], kind})
	}
	return f.buildCall("GET /v1/peers", encodeJSON(list))
}

// buildGoal returns a goal for node 0 whose only reply is call, and whose deadline is margin after it.
func buildGoal(g goal, call Entry, margin time.Duration) []Entry {
	g.Nodes, g.Path = []int{0}, call.Path
	return []Entry{{Kind: kindGoal, Goal: &g, Start: call.Start.Add(-time.Millisecond), End: call.End.Add(margin)}, call}
}

func changeEntry(e Entry, change func(*Entry)) Entry {
	change(&e)
	return e
}

func (f *fixture) buildValidRecord() []Entry {
	return slices.Concat([]Entry{
		{Kind: kindSetup, Validators: f.keys},
		{Kind: kindAnnounce, Announcement: &f.announcement},
		{Kind: kindStart, Node: 1, Path: "127.1.1.1:7400", Request: "0123456789-api-token-of-node-one"},
		{Kind: kindLog, Body: "{}\n"},
		f.buildCall("PUT /v1/epochs/1", "{}"), f.buildCall("PUT /v1/validators", encodeJSON(registryBody{registryHeight})),
		f.buildState("succeeded"), f.buildView(func(*epochView) {}), f.buildCertificate(func(*reference.Certificate) {}),
		f.buildTranscript(f.buildMessage(1, "prevote", reference.HashParts()), f.buildMessage(1, "confirmation", reference.HashParts())),
		f.buildRelease(1, 1, 1), f.buildRelease(2, 1, 1),
		f.buildRound(1, 1), f.buildPartial(1), f.buildTable(5, "127.1.1.1:7400"),
		changeEntry(f.buildTable(4, "127.1.1.1:7400"), func(e *Entry) { e.Disk = 1 }),
	}, buildGoal(goal{Promise: fullMesh, Mesh: f.ids, MeshLimit: f.ids}, f.buildPeers("mesh", 1, 2, 3), 0))
}

func TestValidRecordHasNoViolationButIsIncomplete(t *testing.T) {
	result := checkRecord(newFixture().buildValidRecord())
	if len(result.violations) > 0 {
		t.Errorf("violations = %v, expected none", result.violations)
	}
	if result.printReport(io.Discard, true) == nil {
		t.Error("printReport accepted a record in which some promises have no assertion")
	}
}

func TestCorruptedRecordViolatesItsPromise(t *testing.T) {
	f := newFixture()
	valid := f.buildValidRecord()
	otherKey, share := computePublicKey(fr.One()), evaluatePolynomial(f.polynomial, 3)
	forged := f.buildMessage(2, "prevote", nil)
	forged.Signature[0]++
	setOtherNode := func(e *Entry) { e.Node = 2 }
	succeeded := goal{Promise: successInTime, Epoch: 1, States: []string{"succeeded"}}
	for name, test := range map[string]struct {
		violated promise
		added    []Entry
	}{
		"no success":              {successInTime, buildGoal(succeeded, f.buildState("timed_out"), 0)},
		"late success":            {successInTime, buildGoal(succeeded, f.buildState("succeeded"), -1)},
		"success without quorum":  {oneOutcome, []Entry{{Kind: kindNoQuorum, Announcement: &f.announcement}}},
		"running after deadline":  {failureDeclared, []Entry{changeEntry(f.buildState("running"), setOtherNode)}},
		"early timeout":           {failureDeclared, []Entry{changeEntry(f.buildState("timed_out"), func(e *Entry) { e.End = f.CeremonyStart })}},
		"dealer in two lists":     {noDisqualified, []Entry{f.buildView(func(v *epochView) { v.Disqualified = f.ids[:1] })}},
		"stale record":            {addressSpread, buildGoal(goal{Promise: addressSpread, Records: []addressRecord{{ID: f.ids[1], Version: 6}}}, f.buildTable(5, "127.1.1.1:7400"), 0)},
		"unpublished address":     {addressAuthentic, []Entry{f.buildTable(6, "127.1.9.9:7400")}},
		"missing connection":      {fullMesh, buildGoal(goal{Promise: fullMesh, Mesh: f.ids}, f.buildPeers("mesh", 1, 2), 0)},
		"duplicate connection":    {fullMesh, buildGoal(goal{Promise: fullMesh, Mesh: f.ids}, f.buildPeers("mesh", 1, 2, 3, 3), 0)},
		"departed connection":     {departedClosed, buildGoal(goal{Promise: departedClosed, MeshLimit: f.ids[:3]}, f.buildPeers("mesh", 3), 0)},
		"33 gossip connections":   {gossipLimit, []Entry{f.buildPeers("gossip", make([]int, 33)...)}},
		"wrong commitment":        {keyDerivation, []Entry{f.buildCertificate(func(c *reference.Certificate) { c.Commitments[1] = otherKey })}},
		"forged message":          {validMessage, []Entry{f.buildTranscript(forged)}},
		"wrong partial":           {partialSignature, []Entry{changeEntry(f.buildPartial(3), func(e *Entry) { e.Body = strings.Replace(e.Body, `"share_index":1`, `"share_index":2`, 1) })}},
		"abort after a lost disk": {noConflict, []Entry{{Kind: kindStart, Node: 2, Disk: 1, End: f.CeremonyStart.Add(time.Second)}, f.buildTranscript(f.buildMessage(2, "abort", nil))}},
		"unsigned registration":   {registryChanges, []Entry{{Kind: kindRegister, Body: fmt.Sprintf("01%s%x%0224d", f.ids[0], f.keys[0].EncryptionKey, 0)}}},
		"early round":             {beaconSchedule, []Entry{f.buildRound(1000, 1000)}},
		"status 500":              {statusCodes, []Entry{changeEntry(f.buildCall("GET /", `{"error":"x"}`), func(e *Entry) { e.Status = 500 })}},
		"lost announcement":       {durablePut, []Entry{f.buildCall("GET /v1/epochs", "{}")}},
		"lost registry":           {durablePut, []Entry{f.buildCall("GET /v1/status", "{}")}},
		"missing event": {eventStream, []Entry{changeEntry(f.buildCall("GET "+eventsPath, ""), func(e *Entry) { e.End = e.End.Add(time.Minute) }),
			f.buildTable(5, "127.1.1.1:7400"), f.buildTable(6, "127.1.1.1:7400")}},
		"share in reply":     {noSecrets, []Entry{f.buildCall("GET /", fmt.Sprintf("share %x", share.Marshal()))}},
		"seed in log":        {noSecrets, []Entry{{Kind: kindLog, Body: encodeJSON(f.keys[2].Seed)}}},
		"token in log":       {noSecrets, []Entry{{Kind: kindLog, Body: `"0123456789-api-token-of-node-one"`}}},
		"panic in log":       {noCrash, []Entry{{Kind: kindLog, Body: "panic: nil map\n"}}},
		"readable key file":  {fileModes, []Entry{{Kind: kindLocal, Status: 0o644, Expected: &expectation{fileModes, 0o600, ""}}}},
		"missing error text": {startupChecks, []Entry{{Kind: kindLocal, Status: 1, Expected: &expectation{startupChecks, 1, "locked"}}}},
	} {
		t.Run(name, func(t *testing.T) {
			if violations := checkRecord(slices.Concat(valid, test.added)).violations; len(violations[test.violated]) == 0 {
				t.Errorf("violations = %v, expected one of %q", violations, test.violated)
			}
		})
	}
}

func TestSafetyViolationFailsTheCheck(t *testing.T) {
	for _, guarantee := range []string{"G1", "G99"} {
		record := Record{newFixture().buildValidRecord(), map[string]int{guarantee: 1}, map[string][]string{guarantee: {"violation"}}}
		if CheckRecords(io.Discard, []string{"combined"}, func(string) (Record, error) { return record, nil }) == nil {
			t.Errorf("CheckRecords accepted a violation of %s", guarantee)
		}
	}
}

func TestOnlyUnchangedCertificateVerifies(t *testing.T) {
	f := newFixtureWithVersion(2, chainPaced)
	for name, change := range map[string]func(*reference.Certificate){
		"unchanged":            func(*reference.Certificate) {},
		"too few signers":      func(c *reference.Certificate) { c.Signatures = c.Signatures[1:] },
		"duplicate signer":     func(c *reference.Certificate) { c.Signatures = append(c.Signatures, c.Signatures[0]) },
		"forged confirmation":  func(c *reference.Certificate) { c.Signatures[0].Signature[0]++ },
		"unsigned dealer list": func(c *reference.Certificate) { c.Qualified = c.Qualified[1:] },
	} {
		err := decodeJSON[reference.Certificate](f.buildCertificate(change).Body).Verify(chainID, f.Announcement)
		if (err == nil) != (name == "unchanged") {
			t.Errorf("%s: Verify returned %v", name, err)
		}
	}
}

func TestCombinedPartialsEqualTheGroupSignature(t *testing.T) {
	polynomial, message := newFixture().polynomial, []byte("message")
	partials := map[int][]byte{}
	for _, index := range []int{2, 4} {
		partials[index] = signMessage(evaluatePolynomial(polynomial, index), message)
	}
	if actual, expected := combineSignatures(partials), signMessage(polynomial[0], message); !bytes.Equal(actual, expected) {
		t.Errorf("combined signature = %x, expected %x", actual, expected)
	}
}

func TestCertificateProbeAfterPruningMustKeepItsBytes(t *testing.T) {
	f := newFixture()
	record := f.buildValidRecord()
	probe := f.buildCertificate(func(c *reference.Certificate) { slices.Reverse(c.Signatures) })
	probe.Expected = &expectation{pruning, 200, ""}
	if violations := checkRecord(append(record, probe)).violations[durableSuccess]; len(violations) != 1 {
		t.Errorf("violations of %q are %q, expected one", durableSuccess, violations)
	}
}
