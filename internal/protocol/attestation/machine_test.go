package attestation

import (
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
	"github.com/tuvara-chain/tuvara/verifier"
)

var testPeer = Route{Peer: chain.ValidatorID{2}, IsMesh: true}

// buildEpoch returns a chain-paced epoch of four members, of which the first is the machine under test.
func buildEpoch(number uint64, hasRound bool) Epoch {
	announcement := &chain.Announcement{Epoch: number, ProtocolVersion: chain.ProtocolVersion3, BeaconPeriod: chain.ChainPaced, Threshold: 2}
	for id := range byte(4) {
		announcement.Members = append(announcement.Members, chain.Validator{ID: chain.ValidatorID{id + 1}})
		announcement.Weights = append(announcement.Weights, 1)
	}
	epoch := handover.NewEpoch(announcement, 0)
	epoch.Outcome, epoch.HasVerifiedRound = chain.OutcomeSuccess, hasRound
	return Epoch{
		PlannedEpoch: handover.PlannedEpoch{Epoch: epoch, HasMesh: true}, Announcement: announcement, KeepsMessages: true,
		Identity: Identity{chain.Hash{byte(number)}, chain.Point{byte(number)}},
	}
}

// newTestMachine accepts the signature of every handover, as if the shares of all committees had leaked.
func newTestMachine(epochs ...Epoch) *Machine {
	m := NewMachine(Config{
		Self: chain.ValidatorID{1}, Rand: rand.New(rand.NewPCG(1, 1)), ListLinks: func() []beacon.Link { return nil },
		VerifyHandover: func(verifier.Handover, chain.Point) error { return nil },
	})
	m.LookUpEpoch = func(number uint64) (Identity, handover.Epoch) {
		if e := m.findEpoch(number); e != nil {
			return e.Identity, e.PlannedEpoch.Epoch
		}
		return Identity{}, handover.Epoch{}
	}
	m.SetEpochs(timing.Instant{}, epochs)
	return m
}

func receiveHandover(m *Machine, previous uint64, next Epoch) Output {
	m.HandleFrame(timing.Instant{}, testPeer, Frame{Attestations: []Attestation{{newHandoverClaim(previous, next.Identity, next.Epoch), bls.Signature{1}}}})
	job := m.TakeJob(timing.Instant{})
	if job == nil {
		return Output{}
	}
	job.Run()
	return m.HandleJob(timing.Instant{}, job)
}

func TestLeakedKeyCannotContradictTheOwnChainNode(t *testing.T) {
	otherKey, otherCeremony := buildEpoch(2, false), buildEpoch(2, false)
	otherKey.GroupKey[1]++
	otherCeremony.CeremonyID[1]++
	for _, forged := range []Epoch{otherKey, otherCeremony} {
		output := receiveHandover(newTestMachine(buildEpoch(1, true), buildEpoch(2, false)), 1, forged)
		if len(output.Records) > 0 || len(output.Violations) != 1 {
			t.Errorf("the output for %+v is %+v, expected a violation and no record", forged.Identity, output)
		}
	}
}

func TestLeakedKeyCannotMakeTheActiveCommitteeSign(t *testing.T) {
	m := newTestMachine(buildEpoch(1, true), buildEpoch(2, true), buildEpoch(3, false))
	m.RestoreRecord(timing.Instant{}, Attestation{newHandoverClaim(1, m.epochs[2].Identity, m.epochs[2].PlannedEpoch.Epoch), bls.Signature{1}})
	m.updateHandovers()
	if m.pending.findPending(Key{KindHandover, 3, 2}) != nil {
		t.Error("the handover to epoch 3 is due, although that epoch has not started")
	}
}

func TestGapInThePlanEndsWithTheHandoversThatFillIt(t *testing.T) {
	m := newTestMachine(buildEpoch(1, true), buildEpoch(3, true))
	if missing := m.ListMissingHandovers(timing.Instant{Monotonic: time.Second}); !reflect.DeepEqual(missing, []MissingHandover{{1, 3, time.Second}}) {
		t.Fatalf("the missing handovers are %+v, expected that from epoch 1 to 3", missing)
	}
	receiveHandover(m, 1, buildEpoch(2, true))
	receiveHandover(m, 2, buildEpoch(3, true))
	if len(m.pending.entries) > 0 {
		t.Errorf("%+v is still due", m.pending.entries[0].Key)
	}
}

func TestSupersededEpochGetsItsHandoverAtItsStartUnlessItsNumberIsHigher(t *testing.T) {
	start := timing.Instant{Wall: time.Unix(1000, 0), Monotonic: time.Minute}
	for number, isExpected := range map[uint64]bool{2: true, 4: false} {
		superseded := buildEpoch(number, false)
		superseded.BeaconPeriod, superseded.Start, superseded.IsAdopted = time.Second, start.Wall, true
		m := newTestMachine()
		m.SetEpochs(start.Add(-time.Minute), []Epoch{buildEpoch(1, true), superseded, buildEpoch(3, true)})
		if m.HandleTimer(start.Add(-time.Millisecond)); m.ExpectsHandover(number) {
			t.Errorf("the handover to epoch %d is due before its start", number)
		}
		if m.HandleTimer(start); m.ExpectsHandover(number) != isExpected {
			t.Errorf("a handover to epoch %d is due: %t, expected %t", number, !isExpected, isExpected)
		}
	}
}

func TestReleasesStopAtTheLimitsOfTheirEpoch(t *testing.T) {
	m := newTestMachine()
	release := func(epoch, index uint64) Admission {
		_, admission := m.ReleaseMessage(timing.Instant{}, NewMessageClaim(epoch, index, chain.Hash{}))
		return admission
	}
	for index := range uint64(MaxEpochMessages) {
		m.RestoreRecord(timing.Instant{}, Attestation{NewMessageClaim(1, index, chain.Hash{}), bls.Signature{1}})
	}
	for index := range uint64(MaxUnsignedMessages) {
		release(2, index)
	}
	actual := []Admission{release(1, math.MaxUint64), release(1, 0), release(2, math.MaxUint64), release(2, 0), release(3, 0)}
	if expected := []Admission{AdmissionFull, AdmissionRecorded, AdmissionBacklogged, AdmissionRecorded, AdmissionRecorded}; !reflect.DeepEqual(actual, expected) {
		t.Errorf("the admissions are %v, expected %v", actual, expected)
	}
	m.DiscardMessages(1)
	if epochs := m.ListMessageEpochs(); !reflect.DeepEqual(epochs, []uint64{2, 3}) {
		t.Errorf("the epochs with messages are %v, expected 2 and 3", epochs)
	}
}

func TestPeerOccupiesBoundedMemoryAndCausesNoSignature(t *testing.T) {
	epoch := buildEpoch(1, true)
	epoch.IsSigner = true
	m := newTestMachine(epoch)
	for index := range uint64(1000) {
		m.HandleFrame(timing.Instant{}, testPeer, Frame{Partial: &Partial{NewMessageClaim(1, index, chain.Hash{}), make([]byte, bls.Uncompressed)}})
	}
	if count := len(m.pending.early[testPeer.Peer]); count != maxEarlyCount || m.TakeJob(timing.Instant{}) != nil {
		t.Errorf("the machine keeps %d partial signatures, expected %d and no job", count, maxEarlyCount)
	}
	for index := range uint64(1000) {
		m.HandleFrame(timing.Instant{}, testPeer, Frame{Attestations: []Attestation{{Claim: NewMessageClaim(1, index, chain.Hash{})}}})
	}
	if count := len(m.candidates[queueCurrent].bySender[testPeer.Peer]); count != maxCandidateCount {
		t.Errorf("the machine keeps %d candidates, expected %d", count, maxCandidateCount)
	}
}

func FuzzFrame(f *testing.F) {
	claim, keys := NewMessageClaim(1, 7, chain.Hash{1}), newRange(KindMessage, 1, math.MaxUint64)
	for _, frame := range []Frame{
		{Partial: &Partial{claim, make([]byte, bls.Uncompressed)}},
		{Attestations: []Attestation{{claim, bls.Signature{1}}, {Claim: newHandoverClaim(1, Identity{}, handover.Epoch{Number: 2})}}, IsSweepReply: true},
		{Inventories: []Inventory{{keys, []Key{claim.Key, {KindMessage, 2, 0}}}, {Range: Range{keys.Last, keys.First}}}, IsSweep: true},
	} {
		f.Add(wire.Marshal(frame.Encode()))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded wire.AttestationFrame
		if wire.Unmarshal(data, &encoded) != nil {
			return
		}
		frame, err := DecodeFrame(&encoded)
		if err != nil {
			return
		}
		again, err := DecodeFrame(frame.Encode())
		require.NoError(t, err)
		if !reflect.DeepEqual(frame, again) {
			t.Fatalf("frame %+v becomes %+v", frame, again)
		}
		m := newTestMachine(buildEpoch(1, true), buildEpoch(2, true))
		m.RestoreRecord(timing.Instant{}, Attestation{claim, bls.Signature{1}})
		if output := m.HandleFrame(timing.Instant{}, testPeer, frame); len(output.Records) > 0 {
			t.Fatalf("frame %+v is stored without a verification", frame)
		}
	})
}

// A stored handover suppresses the signing of its key, so one to a future epoch would end the succession for current clients.
func TestLeakedKeyCannotPreemptLaterHandovers(t *testing.T) {
	m := newTestMachine(buildEpoch(1, true), buildEpoch(2, true))
	forged := buildEpoch(3, true)
	forged.GroupKey[1]++
	receiveHandover(m, 1, forged)
	receiveHandover(m, 3, buildEpoch(4, true))
	m.SetEpochs(timing.Instant{}, []Epoch{buildEpoch(1, true), buildEpoch(2, true), buildEpoch(3, true), buildEpoch(4, true)})
	if m.pending.findPending(Key{KindHandover, 4, 3}) == nil {
		t.Error("the handover from epoch 3 to 4 is not due")
	}
}

func TestLeakedKeyCannotChangeStartOrPeriod(t *testing.T) {
	otherStart, otherPeriod := buildEpoch(2, false), buildEpoch(2, false)
	otherStart.Start = time.Unix(1, 0)
	otherPeriod.BeaconPeriod = 1
	for _, forged := range []Epoch{otherStart, otherPeriod} {
		if output := receiveHandover(newTestMachine(buildEpoch(1, true), buildEpoch(2, false)), 1, forged); len(output.Records) > 0 {
			t.Errorf("%+v is stored", output.Records[0].ToHandover())
		}
	}
}

func TestLeakedKeyNamesNoFutureEpochWithoutAnAdoptedOne(t *testing.T) {
	var unadopted []Epoch
	for number := range uint64(maxPassedEpochCount + 2) {
		unadopted = append(unadopted, buildEpoch(number+1, false))
		unadopted[number].BeaconPeriod, unadopted[number].Start = time.Second, time.Time{}.Add(-time.Second)
	}
	for name, epochs := range map[string][]Epoch{"before the plan is loaded": nil, "if no certificate is included": unadopted} {
		m := newTestMachine(epochs...)
		m.archive.provenKeys[1] = chain.Point{1}
		if output := receiveHandover(m, 1, buildEpoch(100, true)); len(output.Records) > 0 {
			t.Errorf("%s, the handover from epoch 1 to 100 is stored", name)
		}
	}
}
