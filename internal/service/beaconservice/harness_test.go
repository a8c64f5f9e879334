package beaconservice

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/api"
	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/service/epochs"
	"github.com/tuvara-chain/tuvara/internal/system/clock/clocktest"
	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	testMemberCount = 7
	testThreshold   = 3
	testPeriod      = 30 * time.Second
	testLinkDelay   = 120 * time.Millisecond
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testNetwork connects services through delayed in-memory links inside a synctest bubble.
type testNetwork struct {
	t       *testing.T
	members []*testMember
	// start is the time of round 1 of epoch 1.
	start      time.Time
	deliveries sync.WaitGroup

	// mutex guards sentFrames and the mutable fields of the members.
	mutex      sync.Mutex
	sentFrames []*wire.BeaconFrame
}

// testMember is one node. It implements Epochs, and Network with frames on the mesh only.
type testMember struct {
	// isIsolated means that no gossip link opens at the next start.
	isIsolated                         bool
	network                            *testNetwork
	id                                 chain.ValidatorID
	store                              *store.Store
	keys                               map[uint64]epochs.SigningKey
	isStandby, isBacklogged, isBurning bool
	prunedEpoch, startedEpoch          atomic.Uint64
	charges                            map[chain.ValidatorID]time.Duration
	service                            *Service
	stop                               func()
	// verifiedEpoch is the epoch that has HasVerifiedRound in the snapshot.
	verifiedEpoch atomic.Uint64
}

// runNetwork calls test with epoch 1 announced to start in one minute, and the first runningCount members started.
func runNetwork(t *testing.T, runningCount int, test func(*testing.T, *testNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		network := &testNetwork{
			t: t, start: time.Now().Add(time.Minute),
		}
		for position := range testMemberCount {
			member := &testMember{network: network, id: chain.ValidatorID{byte(position + 1)}, keys: map[uint64]epochs.SigningKey{}}
			member.charges = map[chain.ValidatorID]time.Duration{}
			network.members = append(network.members, member)
		}
		defer network.shutDown()
		network.addEpoch(1, network.start)
		network.startMembers(network.members[:runningCount]...)
		test(t, network)
	})
}

func (n *testNetwork) shutDown() {
	n.stopMembers(n.members...)
	n.deliveries.Wait()
	for _, member := range n.members {
		if member.store != nil {
			member.store.Close()
		}
	}
}

func (n *testNetwork) addEpoch(epoch uint64, start time.Time) {
	n.addAnnouncement(&chain.Announcement{Epoch: epoch, EpochStart: start, Threshold: testThreshold})
}

// addChainPacedEpoch adds an epoch whose epoch_start is a day ahead.
func (n *testNetwork) addChainPacedEpoch(epoch uint64) {
	n.addAnnouncement(&chain.Announcement{
		ProtocolVersion: chain.ProtocolVersion2, BeaconPeriod: chain.ChainPaced,
		Epoch: epoch, EpochStart: n.start.Add(24 * time.Hour), Threshold: testThreshold,
	})
}

func (n *testNetwork) addAnnouncement(announcement *chain.Announcement) {
	epoch, start := announcement.Epoch, announcement.EpochStart
	committee := dkgtest.NewCommittee(start.String(), testMemberCount, testThreshold)
	committee.Dealings = committee.Dealings[:1]
	certificate := &chain.Certificate{Epoch: epoch, CeremonyID: chain.Hash{byte(epoch)}, Outcome: chain.OutcomeSuccess}
	for _, commitment := range committee.ComputeCommitments() {
		certificate.Commitments = append(certificate.Commitments, commitment)
	}
	certificate.GroupKey = certificate.Commitments[0]
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for position, member := range n.members {
		announcement.Members = append(announcement.Members, chain.Validator{ID: member.id})
		member.keys[epoch] = epochs.SigningKey{
			Announcement: announcement, Certificate: certificate, ShareIndex: position + 1, Shares: []dkg.Share{committee.ComputeShare(position + 1)},
		}
		if member.service != nil {
			member.service.NotifyEpochChange()
		}
	}
}

func (n *testNetwork) startMembers(members ...*testMember) {
	for _, member := range members {
		if member.store == nil {
			member.openStore(n.t.TempDir())
		}
		service := New(Config{
			Self: member.id, Clock: clocktest.New(), Rand: rand.New(rand.NewPCG(1, 1)), Epochs: member, Store: member.store.GetRounds(),
			Network: member, NewKeys: beacon.NewBLSKeys, OnRound: func(beacon.Round) {}, RunBackground: member.runBackground,
			OnEpochStarted: member.startedEpoch.Store,
		})
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error, 1)
		member.stop = sync.OnceFunc(func() {
			member.setService(nil)
			for _, peer := range n.listRunningMembers() {
				peer.service.PeerDisconnected(member.id)
			}
			cancel()
			if err := <-result; err != nil {
				n.t.Errorf("Run: %v", err)
			}
		})
		peers := n.listRunningMembers()
		member.setService(service)
		for _, peer := range peers {
			service.PeerConnected(peer.id)
			peer.service.PeerConnected(member.id)
		}
		if !member.isIsolated {
			service.HandleLinkOpened(member.ListLinks()[0])
		}
		go func() { result <- service.Run(ctx) }()
	}
	synctest.Wait()
}

func (m *testMember) openStore(directory string) {
	var err error
	if m.store, err = store.Open(m.network.t.Context(), slog.Default(), directory, m.id, "test"); err != nil {
		m.network.t.Fatal(err)
	}
}

func (n *testNetwork) listRunningMembers() []*testMember {
	return slices.DeleteFunc(slices.Clone(n.members), func(member *testMember) bool { return member.service == nil })
}

func (n *testNetwork) stopMembers(members ...*testMember) {
	for _, member := range members {
		if member.stop != nil {
			member.stop()
		}
	}
}

// advanceTo moves the fake clock to offset after the time of a round of epoch 1.
func (n *testNetwork) advanceTo(round int, offset time.Duration) {
	<-time.After(time.Until(n.start.Add(time.Duration(round-1)*testPeriod + offset)))
	synctest.Wait()
}

func (n *testNetwork) takeSentFrames() []*wire.BeaconFrame {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	frames := n.sentFrames
	n.sentFrames = nil
	return frames
}

func (n *testNetwork) decodeFrame(payload []byte) *wire.BeaconFrame {
	var frame wire.MeshFrame
	if err := proto.Unmarshal(payload, &frame); err != nil {
		n.t.Error(err)
	}
	return frame.GetBeacon()
}

// Send also checks, in every test, that no frame leaves before its round's time.
func (m *testMember) Send(route beacon.Route, payload []byte) {
	if !route.IsMesh {
		return
	}
	n := m.network
	frame := n.decodeFrame(payload)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	announcement := m.keys[frame.GetEpoch()].Announcement
	elapsed := time.Since(announcement.EpochStart)
	hasDueTime := !announcement.IsChainPaced() && (frame.GetHighestRound() == nil || frame.GetRound() > 0)
	if hasDueTime && (elapsed < 0 || frame.GetRound() == 0 || frame.GetRound() > uint64(elapsed/testPeriod)+1) {
		n.t.Errorf("frame for round %d was sent %s after the epoch's start", frame.GetRound(), elapsed)
	}
	n.sentFrames = append(n.sentFrames, frame)
	receiver := n.members[route.Peer[0]-1].service
	if receiver != nil {
		n.deliveries.Go(func() {
			<-time.After(testLinkDelay)
			if err := receiver.HandleFrame(context.Background(), m.id, frame); err != nil {
				n.t.Errorf("HandleFrame: %v", err)
			}
		})
	}
}

// ListLinks returns links to non-members that confirm the time, and answer no frame.
func (*testMember) ListLinks() (links []beacon.Link) {
	for index := range byte(testThreshold) {
		links = append(links, beacon.Link{Peer: chain.ValidatorID{0xf0 + index}, IsOutbound: true})
	}
	return links
}

func (*testMember) RedialPeers([]chain.ValidatorID)                     {}
func (*testMember) LeaseConnections([]chain.ValidatorID, time.Duration) {}
func (*testMember) GetRoundTrip(chain.ValidatorID) time.Duration        { return 0 }

func (*testMember) GetClockOffset(chain.ValidatorID) (time.Duration, bool) { return 0, true }
func (m *testMember) IsBacklogged(chain.ValidatorID) bool                  { return m.isBacklogged }

func (*testMember) SetSources([]chain.ValidatorID) {}

func (m *testMember) runBackground(ctx context.Context, work func()) error {
	if m.isBurning {
		<-ctx.Done()
		return ctx.Err()
	}
	work()
	return nil
}

func (m *testMember) Charge(peer chain.ValidatorID, cost time.Duration) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.charges[peer] += cost
}

func (m *testMember) getCharge(peer *testMember) time.Duration {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	return m.charges[peer.id]
}

func encodeFrame(kind beacon.Kind, epoch, round uint64, signature beacon.Signature) []byte {
	return EncodeMessage(beacon.Message{Key: beacon.Key{Epoch: epoch, Round: round}, Kind: kind, Signature: signature, Partial: signature[:]}, true)
}

func encodeRequest(epoch, round uint64) []byte {
	return encodeFrame(beacon.KindRequest, epoch, round, beacon.Signature{})
}

// injectFrame delivers payload from sender without a delay.
func (m *testMember) injectFrame(sender *testMember, payload []byte) {
	if err := m.service.HandleFrame(context.Background(), sender.id, m.network.decodeFrame(payload)); err != nil {
		m.network.t.Errorf("HandleFrame: %v", err)
	}
}

func (m *testMember) signRound(round uint64) beacon.Signature {
	key, _ := m.getKey(1)
	return bls.Sign(key.Shares[0], bls.RoundMessage(round))
}

// requireRound checks that the member serves a valid round within maxWait.
func (m *testMember) requireRound(epoch, round uint64, maxWait time.Duration) {
	t := m.network.t
	t.Helper()
	requestedAt := time.Now()
	reply, err := m.service.GetRound(t.Context(), beacon.Key{Epoch: epoch, Round: round})
	if err != nil {
		t.Fatalf("member %d: %v", m.id[0], err)
	}
	certificate, _ := m.GetCertificate(epoch)
	if err := bls.Verify(certificate.GroupKey, bls.RoundMessage(round), reply.Signature); err != nil || reply.Round != round || time.Since(requestedAt) > maxWait {
		t.Fatalf("member %d served round %d after %s (%v), expected round %d within %s",
			m.id[0], reply.Round, time.Since(requestedAt), err, round, maxWait)
	}
}

func (m *testMember) setService(service *Service) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.service = service
}

func (m *testMember) setStandby(isStandby bool) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	m.isStandby = isStandby
}

func (m *testMember) getKey(epoch uint64) (epochs.SigningKey, error) {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	if key, ok := m.keys[epoch]; ok {
		return key, nil
	}
	return epochs.SigningKey{}, api.ErrNotFound
}

func (m *testMember) GetSigningKey(epoch uint64) (epochs.SigningKey, error) {
	m.network.mutex.Lock()
	isStandby := m.isStandby
	m.network.mutex.Unlock()
	if isStandby {
		return epochs.SigningKey{}, api.ErrConflict
	}
	return m.getKey(epoch)
}

func (m *testMember) GetAnnouncement(epoch uint64) (*chain.Announcement, error) {
	key, err := m.getKey(epoch)
	return key.Announcement, err
}

func (m *testMember) GetCertificate(epoch uint64) (*chain.Certificate, error) {
	key, err := m.getKey(epoch)
	return key.Certificate, err
}

func convertKey(key epochs.SigningKey) handover.Epoch {
	epoch := handover.NewEpoch(key.Announcement, testPeriod)
	epoch.Outcome = key.Certificate.Outcome
	return epoch
}

func (m *testMember) GetRecord(epoch uint64) (epochs.Record, error) {
	key, err := m.getKey(epoch)
	if err != nil {
		return epochs.Record{}, err
	}
	return epochs.Record{Epoch: convertKey(key), AreRoundsPruned: epoch == m.prunedEpoch.Load()}, nil
}

func (m *testMember) GetSnapshot() *epochs.Snapshot {
	m.network.mutex.Lock()
	defer m.network.mutex.Unlock()
	snapshot := &epochs.Snapshot{RetainCount: 2, IsStandby: m.isStandby}
	for _, key := range m.keys {
		epoch := convertKey(key)
		epoch.HasVerifiedRound = epoch.Number == m.verifiedEpoch.Load()
		snapshot.Epochs = append(snapshot.Epochs, epoch)
	}
	return snapshot
}
