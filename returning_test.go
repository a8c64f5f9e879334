package tuvara_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/test/nodetest"
)

// chainHistory is a chain of chain-paced epochs. Validator 0 is away while it grows, and validator 4 is in no committee.
type chainHistory struct {
	*nodetest.Network
	t      *testing.T
	epochs []*api.ChainEpoch
}

func startChainHistory(t *testing.T) *chainHistory {
	h := &chainHistory{Network: nodetest.NewNetwork(t, 5), t: t}
	for index := 4; index > 0; index-- {
		h.StartNode(t, index)
	}
	return h
}

func (h *chainHistory) addEpoch(recipients []*nodetest.Node, modify func(*chain.Announcement)) *api.ChainEpoch {
	announcement := h.NewVersion2Announcement(uint64(len(h.epochs)+1), 4, time.Hour, chain.ChainPaced)
	modify(announcement)
	nodetest.AnnounceEpoch(h.t, announcement, recipients...)
	h.epochs = append(h.epochs, &api.ChainEpoch{Announcement: *announcement})
	return h.epochs[len(h.epochs)-1]
}

// addKeylessEpoch announces a ceremony that starts after the test has ended.
func (h *chainHistory) addKeylessEpoch() {
	h.addEpoch(h.Nodes[1:], func(announcement *chain.Announcement) {
		announcement.CeremonyStart = announcement.CeremonyDeadline.Add(-time.Minute)
	})
}

// addStartedEpoch returns when recipients hold round 1.
func (h *chainHistory) addStartedEpoch(members []chain.Validator, recipients []*nodetest.Node) *api.ChainEpoch {
	epoch := h.addEpoch(recipients, func(announcement *chain.Announcement) { announcement.Members = members })
	epoch.ReleasedRound = 1
	for _, node := range recipients {
		_, err := node.ReleaseRound(h.t.Context(), epoch.Announcement.Epoch, 1)
		require.NoError(h.t, err)
	}
	waitForActiveEpoch(h.t, epoch.Announcement.Epoch, recipients...)
	return epoch
}

func (h *chainHistory) cancelEpoch(epoch *api.ChainEpoch, recipients []*nodetest.Node) {
	epoch.Cancelled = true
	for _, node := range recipients {
		require.NoError(h.t, node.CancelEpoch(h.t.Context(), epoch.Announcement.Epoch))
	}
}

func (h *chainHistory) replayEpochs(node *nodetest.Node) {
	for _, epoch := range h.epochs {
		nodetest.AnnounceEpoch(h.t, &epoch.Announcement, node)
		if epoch.Cancelled {
			h.cancelEpoch(epoch, []*nodetest.Node{node})
		}
	}
}

func putValidators(t *testing.T, validators []chain.Validator, nodes ...*nodetest.Node) {
	for _, node := range nodes {
		require.NoError(t, node.PutValidators(chain.Registry{Height: 1, Validators: validators}))
	}
}

func waitForActiveEpoch(t *testing.T, epoch uint64, nodes ...*nodetest.Node) {
	t.Helper()
	for _, node := range nodes {
		nodetest.WaitUntil(t, fmt.Sprintf("epoch %d is active", epoch), func() bool {
			active := node.GetStatus().ActiveEpoch
			return active != nil && *active == epoch
		})
	}
}

// waitForRoundResult waits until the error of a read has the kind expected, which may be nil.
func waitForRoundResult(t *testing.T, node *nodetest.Node, epoch, round uint64, expected error) {
	t.Helper()
	nodetest.WaitUntil(t, fmt.Sprintf("round %d of epoch %d gives error %v", round, epoch, expected), func() bool {
		_, err := node.GetBeaconRound(t.Context(), epoch, round)
		return errors.Is(err, expected)
	})
}

func waitForSignature(t *testing.T, node *nodetest.Node, epoch uint64) {
	t.Helper()
	nodetest.WaitUntil(t, fmt.Sprintf("the member signs in epoch %d", epoch), func() bool {
		_, err := node.Sign(epoch, []byte("message"))
		return err == nil
	})
}

// expectRetainedData checks the rule of retention on validator 0, whose peers retain every epoch.
func (h *chainHistory) expectRetainedData() {
	node, retainCount, age := h.Nodes[0], h.Configs[0].RetainEpochs, 0
	for _, epoch := range slices.Backward(h.epochs) {
		number := epoch.Announcement.Epoch
		if epoch.ReleasedRound == 0 {
			continue
		}
		if age <= retainCount {
			waitForRoundResult(h.t, node, number, 1, nil)
		} else {
			certificate, err := h.Nodes[1].GetCertificate(number)
			require.NoError(h.t, errors.Join(err, node.PutCertificate(h.t.Context(), certificate)))
			waitForRoundResult(h.t, node, number, 1, api.ErrPruned)
		}
		if epoch.Cancelled {
			continue
		}
		if age < retainCount && epoch.Announcement.ShareIndex(node.ID()) != 0 {
			waitForSignature(h.t, node, number)
		}
		age++
	}
}

func TestReturningMemberObtainsEverythingWithinItsRetention(t *testing.T) {
	require.E2E(t)
	for seed := range uint64(4) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			h, random := startChainHistory(t), rand.New(rand.NewPCG(seed, 0))
			var last *api.ChainEpoch
			for index := range 5 {
				// Validator 0 is in every committee but the last.
				last = h.addStartedEpoch(h.File.Validators[index/4:][:4], h.Nodes[1:])
				switch random.IntN(4) {
				case 0:
					h.cancelEpoch(last, h.Nodes[1:])
				case 1:
					for range random.IntN(40) {
						h.addKeylessEpoch()
					}
				}
			}
			registry := h.File.Validators[seed%2:]
			putValidators(t, registry, h.Nodes[1:]...)
			h.Configs[0].RetainEpochs = 1 + random.IntN(2)
			putValidators(t, registry, h.StartNode(t, 0))
			h.replayEpochs(h.Nodes[0])
			h.expectRetainedData()

			h.cancelEpoch(last, h.Nodes)
			h.expectRetainedData()

			require.NoError(t, h.Nodes[0].Stop())
			h.Configs[0].RetainEpochs += 2
			h.StartNode(t, 0)
			h.expectRetainedData()
		})
	}
}

func TestMemberThatLacksTheSuccessorObtainsItsShare(t *testing.T) {
	require.E2E(t)
	t.Parallel()
	h := startChainHistory(t)
	missed := h.addStartedEpoch(h.File.Validators[:4], h.Nodes[1:])
	h.addStartedEpoch(h.File.Validators[1:], h.Nodes[1:])
	nodetest.AnnounceEpoch(t, &missed.Announcement, h.StartNode(t, 0))
	waitForSignature(t, h.Nodes[0], 1)
}

// The holders have left the registry, and are the only ones with a round. The member has no address of them.
func TestEmptyDiskObtainsShareAndRoundFromFormerValidators(t *testing.T) {
	require.E2E(t)
	t.Parallel()
	h := &chainHistory{Network: nodetest.NewNetwork(t, 7), t: t}
	for index := 6; index > 0; index-- {
		h.StartNode(t, index)
	}
	registry := slices.Concat(h.File.Validators[:1], h.File.Validators[4:])
	h.addStartedEpoch(h.File.Validators[:4], h.Nodes[1:])
	h.addStartedEpoch(registry, h.Nodes[1:])
	putValidators(t, registry, h.Nodes[1:]...)
	for _, holder := range h.Nodes[1:4] {
		_, err := holder.ReleaseRound(t.Context(), 1, 2)
		require.NoError(t, err)
	}
	waitForRoundResult(t, h.Nodes[4], 1, 2, nil)

	clear(h.Nodes[1:4]) // StartNode takes its seeds from Nodes.
	putValidators(t, registry, h.StartNode(t, 0))
	h.replayEpochs(h.Nodes[0])
	h.expectRetainedData()
}

func TestPrunedEpochResumesOnlyWithRounds(t *testing.T) {
	require.E2E(t)
	t.Parallel()
	h := &chainHistory{Network: nodetest.NewNetwork(t, 4), t: t}
	for index := range h.Configs {
		h.Configs[index].RetainEpochs = 1
		h.StartNode(t, index)
	}
	h.addEpoch(h.Nodes, func(*chain.Announcement) {})
	for _, node := range h.Nodes {
		node.WaitForState(t, 1, api.StateSucceeded)
	}
	second, third := h.addStartedEpoch(h.File.Validators, h.Nodes), h.addStartedEpoch(h.File.Validators, h.Nodes)
	for _, node := range h.Nodes {
		waitForRoundResult(t, node, 1, 1, api.ErrPruned)
	}
	h.cancelEpoch(third, h.Nodes)
	waitForActiveEpoch(t, 2, h.Nodes...)
	if _, err := h.Nodes[0].GetBeaconRound(t.Context(), 1, 1); !errors.Is(err, api.ErrPruned) {
		t.Errorf("error is %v for a retained round that every node has pruned, expected kind %q", err, api.ErrPruned)
	}
	h.cancelEpoch(second, h.Nodes)
	for _, node := range h.Nodes {
		_, err := node.ReleaseRound(t.Context(), 1, 1)
		require.NoError(t, err)
	}
	waitForActiveEpoch(t, 1, h.Nodes...)
}
