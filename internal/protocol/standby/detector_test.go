package standby

import (
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

var (
	testPeer  = chain.ValidatorID{1}
	testStart = timing.Instant{Wall: time.Unix(1_900_000_000, 0)}
)

// testHost has one peer, whose replies the test supplies.
type testHost struct {
	*Detector
	highest   *addresstable.Entry
	challenge uint64
	activity  Activity
}

func (h *testHost) GetHighestRecord() *addresstable.Entry            { return h.highest }
func (h *testHost) StoreOwnRecord(record *addresstable.Entry)        { h.highest = record }
func (*testHost) DeleteOwnRecord()                                   {}
func (*testHost) StoreHistory(*History)                              {}
func (*testHost) HasInboundLink() bool                               { return false }
func (*testHost) DrawPeers(int) []chain.ValidatorID                  { return []chain.ValidatorID{testPeer} }
func (*testHost) ListRendezvousPeers() ([]chain.ValidatorID, bool)   { return nil, false }
func (h *testHost) SendRequest(_ chain.ValidatorID, request Request) { h.challenge = request.Challenge }
func (*testHost) StartDirectProbe(uint64, string)                    {}

func startActiveHost(t *testing.T, nonce byte, address string) *testHost {
	host := &testHost{}
	var err error
	host.Detector, err = NewDetector(testStart, Config{
		Key: keyfile.FromSeed([32]byte{}).Identity(), Nonce: Nonce{15: nonce}, Random: rand.New(rand.NewPCG(uint64(nonce), 1)), Host: host,
		GetActivity: func() Activity { return host.activity }, Addresses: []string{address},
		History: History{Origin: OriginFirst, Periods: []Period{{}}},
	})
	require.NoError(t, err)
	return host
}

func TestExactlyOneOfTwoProcessesOutranksTheOther(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawProcess := func(nonce byte) *process {
			status := Status{Activity: rapid.Make[Activity]().Draw(t, "activity"), Version: rapid.Uint64Range(0, 2).Draw(t, "version")}
			return &process{nonce: Nonce{15: nonce}, isReached: rapid.Bool().Draw(t, "isReached"), status: &status}
		}
		a, b := drawProcess(1), drawProcess(2)
		if staysA := outranks(*a.status, a.nonce, a.isReached, b); staysA == outranks(*b.status, b.nonce, b.isReached, a) {
			t.Fatalf("outranks is %t for both processes", staysA)
		}
	})
}

func TestPeerCannotChangeStatusOfRival(t *testing.T) {
	for name, c := range map[string]struct {
		tamper         func(proof, earlier *Proof)
		expectsStandby bool
	}{
		"rival votes":     {nil, true},
		"claimed votes":   {func(proof, _ *Proof) { proof.Status.IsVoting = true }, false},
		"claimed version": {func(proof, _ *Proof) { proof.Status.Version++ }, false},
		"replayed status": {func(proof, earlier *Proof) {
			proof.Status, proof.StatusSignature = earlier.Status, earlier.StatusSignature
		}, false},
		"replayed proof":   {func(proof, earlier *Proof) { earlier.Challenge = proof.Challenge; *proof = *earlier }, false},
		"unchanged status": {func(_, _ *Proof) {}, false},
	} {
		t.Run(name, func(t *testing.T) {
			host, rival, now := startActiveHost(t, 2, "192.0.2.1:7400"), startActiveHost(t, 1, "192.0.2.1:7400"), testStart.Add(time.Minute)
			rival.activity.IsVoting = true
			earlier := rival.AnswerChallenge(now, 7)
			rival.activity.IsVoting = c.tamper == nil
			host.Advance(now)
			proof := rival.AnswerChallenge(now, host.challenge)
			proof.IsForwarded = true
			if c.tamper != nil {
				c.tamper(proof, earlier)
			}
			host.Prober.HandleProof(testPeer, proof, nil)
			if host.Advance(now); host.IsStandby() != c.expectsStandby {
				t.Errorf("IsStandby is %t, expected %t", !c.expectsStandby, c.expectsStandby)
			}
		})
	}
}

func TestTenureIsLostAtOnceAndGainedWhenSynced(t *testing.T) {
	host, now := startActiveHost(t, 1, "192.0.2.1:7400"), testStart.Add(time.Hour)
	expectTenure := func(announcedAt time.Time, expected Tenure) {
		t.Helper()
		if actual := host.GetTenureSnapshot().GetTenure(announcedAt); actual != expected {
			t.Errorf("the tenure at %v is %d, expected %d", announcedAt, actual, expected)
		}
	}
	replacedAt := testStart.Wall.Add(time.Minute)
	host.highest = host.config.Rules.Sign(host.config.Key, computeClockVersion(replacedAt), []string{"192.0.2.2:7400"})
	host.HandleRecordChange(now)
	expectTenure(replacedAt.Add(-time.Second), TenureActive)
	expectTenure(replacedAt, TenureLater)
	host.HandleCommitted(host.GetTenureSnapshot().Latest)

	host.ConfirmTakeover(now)
	expectTenure(replacedAt.Add(-time.Second), TenureLater)
	expectTenure(now.Wall.Add(time.Second), TenureUnknown)
	host.HandleCommitted(host.GetTenureSnapshot().Latest)
	expectTenure(now.Wall.Add(time.Second), TenureActive)
}

func TestForgottenPeriodsGiveNoVotes(t *testing.T) {
	history, now := &History{Origin: OriginFirst}, testStart.Wall
	for range 2 * maxPeriodCount {
		history = history.beginPeriod(now, 0).endPeriod(now.Add(time.Minute))
		now = now.Add(2 * time.Minute)
	}
	for announcedAt, expected := range map[time.Time]Tenure{
		testStart.Wall.Add(90 * time.Second): TenureLater, now.Add(-90 * time.Second): TenureActive, now.Add(-30 * time.Second): TenureLater,
	} {
		if actual := history.GetTenure(announcedAt); actual != expected || len(history.Periods) != maxPeriodCount {
			t.Errorf("the tenure at %v is %d with %d periods, expected %d with %d", announcedAt, actual, len(history.Periods), expected, maxPeriodCount)
		}
	}
}
