package attestation

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

// testChain makes the calls of the chain nodes on a network in this process.
type testChain struct {
	*nodetest.Network
	t    *testing.T
	keys map[uint64]chain.Point
}

func newTestChain(t *testing.T, network *nodetest.Network) testChain {
	return testChain{network, t, map[uint64]chain.Point{}}
}

func (c testChain) listRunning() []*nodetest.Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *nodetest.Node) bool { return node == nil })
}

func (c testChain) stopNode(index int) {
	require.NoError(c.t, c.Nodes[index].Stop())
	c.Nodes[index] = nil
}

// buildAnnouncement returns an epoch of the four validators from firstMember on.
func (c testChain) buildAnnouncement(epoch uint64, firstMember int, period chain.BeaconPeriod) *chain.Announcement {
	announcement := c.NewAnnouncement(epoch, 4, time.Hour)
	announcement.ProtocolVersion = chain.ProtocolVersion3
	announcement.BeaconPeriod = period
	announcement.Members = c.File.Validators[firstMember : firstMember+4]
	return announcement
}

// runCeremony returns the certificate when every running node has it, and every member its share.
func (c testChain) runCeremony(announcement *chain.Announcement) (certificate *chain.Certificate) {
	nodetest.AnnounceEpoch(c.t, announcement, c.listRunning()...)
	for _, node := range c.listRunning() {
		state := api.StateCertified
		if announcement.Position(node.ID()) != 0 {
			state = api.StateSucceeded
		}
		c.keys[announcement.Epoch] = node.WaitForState(c.t, announcement.Epoch, state).GroupKey
	}
	certificate, err := c.listRunning()[0].GetCertificate(announcement.Epoch)
	require.NoError(c.t, err)
	return certificate
}

func (c testChain) waitForActiveEpoch(epoch uint64) {
	for _, node := range c.listRunning() {
		nodetest.WaitUntil(c.t, fmt.Sprintf("epoch %d is active", epoch), func() bool {
			active := node.GetStatus().ActiveEpoch
			return active != nil && *active == epoch
		})
	}
}

func (c testChain) startEpoch(epoch uint64) {
	for _, node := range c.listRunning() {
		_, err := node.ReleaseRound(c.t.Context(), epoch, 1)
		require.NoError(c.t, err)
	}
	c.waitForActiveEpoch(epoch)
}

func (c testChain) runEpoch(epoch uint64, firstMember int) {
	c.runCeremony(c.buildAnnouncement(epoch, firstMember, chain.ChainPaced))
	c.startEpoch(epoch)
}

func (c testChain) cancelEpoch(epoch uint64) {
	for _, node := range c.listRunning() {
		require.NoError(c.t, node.CancelEpoch(c.t.Context(), epoch))
	}
}

// expectHandovers waits until every running node lists the given pairs of a previous epoch and its successor, and verifies them.
func (c testChain) expectHandovers(expected ...[2]uint64) {
	c.t.Helper()
	for _, node := range c.listRunning() {
		var handovers []api.Handover
		nodetest.WaitUntil(c.t, fmt.Sprintf("the node has the handovers %v", expected), func() bool {
			handovers, _ = node.Client.ListHandovers(c.t.Context(), 0)
			return len(handovers) >= len(expected)
		})
		var actual [][2]uint64
		for _, handover := range handovers {
			actual = append(actual, [2]uint64{handover.PreviousEpoch, handover.Epoch})
			require.NoError(c.t, handover.Verify(c.keys[handover.PreviousEpoch]))
			if handover.GroupKey != c.keys[handover.Epoch] {
				c.t.Errorf("handover is %+v, expected the group key %s", handover, c.keys[handover.Epoch])
			}
		}
		if !slices.Equal(actual, expected) {
			c.t.Fatalf("handovers are %v, expected %v", actual, expected)
		}
	}
}

func (c testChain) expectNoHandover(epoch uint64) {
	c.t.Helper()
	for _, node := range c.listRunning() {
		_, err := node.Client.GetHandover(c.t.Context(), epoch)
		expectKind(c.t, err, api.ErrNotFound)
	}
}

func (c testChain) releaseMessage(epoch, index uint64, message string, nodes ...*nodetest.Node) {
	c.t.Helper()
	for _, node := range nodes {
		require.NoError(c.t, node.Client.ReleaseMessage(c.t.Context(), epoch, index, []byte(message)))
	}
}

func (c testChain) expectMessage(epoch, index uint64, message string) (signed api.MessageSignature) {
	c.t.Helper()
	for _, node := range c.listRunning() {
		nodetest.WaitUntil(c.t, fmt.Sprintf("the node has message %d of epoch %d", index, epoch), func() bool {
			var err error
			signed, err = node.Client.GetMessage(c.t.Context(), epoch, index)
			return err == nil
		})
		require.NoError(c.t, signed.Verify(c.keys[epoch]))
		if signed.Epoch != epoch || signed.Index != index || signed.MessageHash != sha256.Sum256([]byte(message)) {
			c.t.Fatalf("reply is %+v, expected message %q as number %d of epoch %d", signed, message, index, epoch)
		}
	}
	return signed
}

func expectKind(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected the kind %v", err, expected)
	}
}

func TestSuccessionPassesEpochsThatNeverStarted(t *testing.T) {
	t.Parallel()
	c := newTestChain(t, nodetest.StartNetwork(t, 8))
	events, err := c.Nodes[7].Subscribe(t.Context(), api.EventHandover)
	require.NoError(t, err)
	first := c.buildAnnouncement(1, 0, chain.ChainPaced)
	first.ProtocolVersion = chain.ProtocolVersion2
	c.runCeremony(first)
	c.startEpoch(1)
	c.runCeremony(c.buildAnnouncement(2, 2, chain.ChainPaced))
	c.cancelEpoch(2)
	c.runCeremony(c.buildAnnouncement(3, 3, chain.ChainPaced))
	c.stopNode(0)
	c.runEpoch(4, 4)
	c.expectHandovers([2]uint64{1, 4})
	for _, epoch := range []uint64{1, 2, 3, 5} {
		c.expectNoHandover(epoch)
	}
	if event := <-events; event.Handover.Epoch != 4 || event.Handover.Verify(c.keys[1]) != nil {
		t.Errorf("event has %+v, expected the handover to epoch 4", event.Handover)
	}
	nodetest.WaitUntil(t, "the old committee has left the mesh", func() bool {
		return !slices.ContainsFunc(c.Nodes[1].GetPeers(), func(peer api.Peer) bool { return peer.Kind == api.PeerKindMesh })
	})

	// The cancellation of a started epoch gives its predecessor a second successor.
	c.cancelEpoch(4)
	c.runEpoch(5, 1)
	c.expectHandovers([2]uint64{1, 4}, [2]uint64{1, 5})
	if page, err := c.Nodes[7].Client.ListHandovers(t.Context(), 4); err != nil || len(page) != 1 || page[0].Epoch != 5 {
		t.Errorf("the page after epoch 4 is %+v (error %v), expected the handover to epoch 5", page, err)
	}
}

// The old committee has no mesh when the chain adopts the epoch, and its members have restarted.
func TestClockPacedHandoverWaitsForTheChainsCertificate(t *testing.T) {
	t.Parallel()
	c := newTestChain(t, nodetest.StartNetwork(t, 8))
	c.runEpoch(1, 0)
	announcement := c.buildAnnouncement(2, 4, chain.BeaconPeriod(time.Second))
	certificate := c.runCeremony(announcement)
	c.SetWallClock(announcement.EpochStart)
	c.waitForActiveEpoch(2)
	c.expectNoHandover(2)

	// One member is less than the threshold. Its adoption must outlast its restart.
	require.NoError(t, c.Nodes[0].Client.PutCertificate(t.Context(), certificate))
	c.stopNode(0)
	c.StartNode(t, 0)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := c.Nodes[0].GetHandover(ctx, 2)
	expectKind(t, err, api.ErrUnavailable)

	c.stopNode(3)
	state := api.ChainState{
		Registry: chain.Registry{Height: 1, Validators: c.File.Validators},
		Epochs:   []api.ChainEpoch{{Announcement: *announcement, Certificate: certificate}},
	}
	require.NoError(t, api.NewEmbeddedReconciler(c.Nodes[1].Node).Reconcile(t.Context(), state))
	c.expectHandovers([2]uint64{1, 2})
}

// The returning node never gets the announcements of epochs 2 and 3, and the new one only that of epoch 1.
func TestNodeThatWasAwayOrIsNewObtainsTheHandovers(t *testing.T) {
	t.Parallel()
	c := newTestChain(t, nodetest.NewNetwork(t, 7))
	for index := range 6 {
		c.StartNode(t, index)
	}
	first := c.buildAnnouncement(1, 0, chain.ChainPaced)
	c.runCeremony(first)
	c.startEpoch(1)
	c.stopNode(5)
	c.releaseMessage(1, 9, "missed", c.listRunning()...)
	c.runEpoch(2, 1)
	c.runEpoch(3, 0)
	c.expectHandovers([2]uint64{1, 2}, [2]uint64{2, 3})
	c.StartNode(t, 5)
	nodetest.AnnounceEpoch(t, first, c.StartNode(t, 6))
	c.expectHandovers([2]uint64{1, 2}, [2]uint64{2, 3})
	c.expectMessage(1, 9, "missed")

	for index := range c.Nodes {
		c.stopNode(index)
	}
	c.StartNode(t, 6)
	c.expectHandovers([2]uint64{1, 2}, [2]uint64{2, 3})
}

func TestScheduleHandsOverWithoutAChainNode(t *testing.T) {
	t.Parallel()
	network := nodetest.NewNetwork(t, 4)
	network.File.Schedule = &chain.Schedule{
		ProtocolVersion: chain.ProtocolVersion3, GenesisTime: time.Now().Truncate(time.Second).Add(time.Hour), Seed: "01",
		EpochLength: 2 * time.Hour, CeremonyTimeout: time.Hour, CommitteeSize: 4,
	}
	c := newTestChain(t, network)
	for index := range c.Nodes {
		c.StartNode(t, index)
	}
	for epoch := uint64(1); epoch <= 2; epoch++ {
		announcement, err := network.File.DeriveAnnouncement(epoch)
		require.NoError(t, err)
		c.SetWallClock(announcement.CeremonyStart)
		for _, node := range c.Nodes {
			c.keys[epoch] = node.WaitForState(t, epoch, api.StateSucceeded).GroupKey
		}
		c.expectNoHandover(epoch)
		c.SetWallClock(announcement.EpochStart)
	}
	c.expectHandovers([2]uint64{1, 2})
}

func TestMessageNeedsTheReleaseOfThresholdMembers(t *testing.T) {
	t.Parallel()
	c := newTestChain(t, nodetest.StartNetwork(t, 5))
	expectKind(t, c.Nodes[0].Client.ReleaseMessage(t.Context(), 1, 0, nil), api.ErrNotFound)
	c.runEpoch(1, 0)
	events, err := c.Nodes[4].Subscribe(t.Context(), api.EventMessage)
	require.NoError(t, err)

	// The threshold is 2. The first member keeps its release across a restart, and the second has another message.
	c.releaseMessage(1, 7, "root", c.Nodes[0], c.Nodes[4])
	c.releaseMessage(1, 7, "other root", c.Nodes[1])
	c.stopNode(0)
	c.StartNode(t, 0)
	expectKind(t, c.Nodes[0].Client.ReleaseMessage(t.Context(), 1, 7, []byte("other root")), api.ErrConflict)
	c.releaseMessage(1, 8, "", c.Nodes[0], c.Nodes[1])
	c.expectMessage(1, 8, "")
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err = c.Nodes[0].GetMessage(ctx, 1, 7)
	expectKind(t, err, api.ErrUnavailable)
	_, err = c.Nodes[2].Client.GetMessage(t.Context(), 1, 7)
	expectKind(t, err, api.ErrNotFound)

	c.releaseMessage(1, 7, "root", c.Nodes[2])
	signed := c.expectMessage(1, 7, "root")
	c.releaseMessage(1, 7, "root", c.Nodes...)
	expectKind(t, c.Nodes[3].Client.ReleaseMessage(t.Context(), 1, 7, []byte("other root")), api.ErrConflict)
	if first, second := <-events, <-events; first.Message.Index != 8 || *second.Message != signed {
		t.Errorf("events have %+v and %+v, expected messages 8 and 7", first.Message, second.Message)
	}
}

func TestEndedEpochSignsMessagesUntilItIsPrunedOrCancelled(t *testing.T) {
	t.Parallel()
	c := newTestChain(t, nodetest.NewNetwork(t, 8))
	for index := range c.Nodes {
		c.Configs[index].RetainEpochs = 1
		c.StartNode(t, index)
	}
	c.runEpoch(1, 0)
	c.runEpoch(2, 4)
	c.expectHandovers([2]uint64{1, 2})
	state := api.ChainState{Registry: chain.Registry{Height: 1, Validators: c.File.Validators}}
	announcement, err := c.Nodes[0].GetAnnouncement(1)
	require.NoError(t, err)
	state.Epochs = []api.ChainEpoch{{Announcement: *announcement, Messages: map[uint64][]byte{0: []byte("first"), 1<<64 - 1: []byte("last")}}}
	for _, node := range c.Nodes[:2] {
		require.NoError(t, api.NewEmbeddedReconciler(node.Node).Reconcile(t.Context(), state))
	}
	c.expectMessage(1, 0, "first")
	c.expectMessage(1, 1<<64-1, "last")

	c.runEpoch(3, 4)
	node := c.Nodes[0]
	nodetest.WaitUntil(t, "the messages of epoch 1 are pruned", func() bool {
		_, err := node.Client.GetMessage(t.Context(), 1, 0)
		return errors.Is(err, api.ErrPruned)
	})
	expectKind(t, node.Client.ReleaseMessage(t.Context(), 1, 0, []byte("other")), api.ErrPruned)
	c.expectHandovers([2]uint64{1, 2}, [2]uint64{2, 3})

	c.releaseMessage(3, 1, "unsigned", node)
	c.cancelEpoch(3)
	expectKind(t, node.Client.ReleaseMessage(t.Context(), 3, 2, nil), api.ErrConflict)
	_, err = node.Client.GetMessage(t.Context(), 3, 1)
	expectKind(t, err, api.ErrNotFound)
}

func TestSignatureIsValidForOneSubjectOnly(t *testing.T) {
	t.Parallel()
	c := newTestChain(t, nodetest.StartNetwork(t, 4))
	c.runEpoch(1, 0)
	c.runEpoch(2, 0)
	c.expectHandovers([2]uint64{1, 2})
	handover, err := c.Nodes[0].GetHandover(t.Context(), 2)
	require.NoError(t, err)
	// The message is what a round signs, so a node that signed messages without a prefix would reveal round 2.
	roundMessage := beacon.RoundMessage(2)
	c.releaseMessage(1, 2, string(roundMessage), c.Nodes...)
	signed := c.expectMessage(1, 2, string(roundMessage))

	otherIndex, otherChain, otherEpoch := signed, signed, handover
	otherIndex.Index++
	announcement, err := c.Nodes[0].GetAnnouncement(1)
	require.NoError(t, err)
	otherChain.CeremonyID = announcement.CeremonyID("another-chain")
	otherEpoch.Epoch++
	for name, err := range map[string]error{
		"a round": beacon.Verify(c.keys[1], roundMessage, signed.Signature), "another index": otherIndex.Verify(c.keys[1]),
		"another chain": otherChain.Verify(c.keys[1]), "another key": signed.Verify(c.keys[2]), "another epoch": otherEpoch.Verify(c.keys[1]),
	} {
		if err == nil {
			t.Errorf("the signature is valid for %s", name)
		}
	}

	for _, signingBytes := range [][]byte{otherEpoch.SigningBytes(), otherIndex.SigningBytes()} {
		var partials []beacon.Partial
		for _, node := range c.Nodes {
			partial, err := node.Client.Sign(t.Context(), 1, signingBytes)
			require.NoError(t, err)
			partials = append(partials, partial)
		}
		signature, err := beacon.Aggregate(partials)
		require.NoError(t, errors.Join(err, beacon.Verify(c.keys[1], beacon.UserMessage(signingBytes), signature)))
		if beacon.Verify(c.keys[1], signingBytes, signature) == nil {
			t.Errorf("the sign route has signed the bytes %q", signingBytes)
		}
	}
}
