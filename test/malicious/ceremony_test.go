//go:build e2e

package malicious

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/keyfile"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
	"github.com/tuvara-chain/tuvara/test/sim/ceremonysim"
	"github.com/tuvara-chain/tuvara/verifier"
)

var (
	memberCountFlag = flag.Int("malicious.members", 0, "run every strategy and flood against a committee of this size")
	binaryFlag      = flag.String("malicious.binary", "", "run this tuvara executable instead of building one")
	seedFlag        = flag.Uint64("malicious.seed", 0, "seed of the strategies' random choices")
	versionFlag     = flag.Uint("malicious.version", chain.ProtocolVersion2, "protocol version")
	dealersFlag     = flag.String("malicious.dealers", string(chain.DealersAll), "dealers in protocol version 3")
	leadTimeFlag    = flag.Duration("malicious.lead", 2*time.Second, "time from the announcement to ceremony_start")
)

const (
	defaultMemberCount = 4
	ceremonyTimeout    = 30 * time.Minute
)

func TestMain(m *testing.M) { localnet.Main(m) }

// attackedCeremony is one ceremony whose first f members are malicious. The last member is their victim.
type attackedCeremony struct {
	*localnet.Network
	*maliciousMembers
	file           chain.Network
	announcement   *chain.Announcement
	maliciousCount int
	honest         []manifest.Node
	victim         manifest.Node
}

// runCeremony calls test with no process started.
func runCeremony(t *testing.T, file chain.Network, test func(context.Context, *attackedCeremony) error) {
	memberCount := cmp.Or(*memberCountFlag, defaultMemberCount)
	options := localnet.Options{
		NodeCount: memberCount, Network: file, Binary: *binaryFlag, StartsStopped: true,
		PollInterval: time.Duration(memberCount) * 10 * time.Millisecond,
	}
	localnet.Run(t, options, func(ctx context.Context, network *localnet.Network) error {
		file.ChainID = network.Manifest.ChainID
		c := &attackedCeremony{Network: network, file: file, maliciousCount: (memberCount - 1) / 3, victim: network.Nodes[memberCount-1]}
		c.honest = network.Nodes[c.maliciousCount:]
		return test(ctx, c)
	})
}

// newClient returns a client whose calls stay out of the history, because its checker assumes honest members.
func (c *attackedCeremony) newClient(node manifest.Node) *api.Client {
	return api.NewClient("http://"+node.APIAddress, c.Manifest.Token)
}

// start starts the honest processes, and the malicious members without connections.
func (c *attackedCeremony) start(ctx context.Context, t *testing.T, selectStrategies func(member int) []string) {
	_, err := c.StartNodes(ctx, c.honest)
	require.NoError(t, err)
	config := ceremonysim.CoalitionConfig{Network: &c.file, Strategies: map[int][]string{}, Victim: len(c.Nodes), Seed: *seedFlag}
	var members []chain.Validator
	for index, node := range c.Nodes {
		key, err := keyfile.Load(c.Manifest.KeyPath(node))
		require.NoError(t, err)
		config.Keys, members = append(config.Keys, key), append(members, node.Validator)
		if index < c.maliciousCount {
			config.Strategies[index+1] = selectStrategies(index + 1)
		}
	}
	ceremonysim.ReplaceEncryptionKeys(members, config.Strategies)
	c.announcement = c.findAnnouncement(t, members, config)
	config.Announcement = c.announcement
	tasks := observer.NewBackground(ctx)
	t.Cleanup(tasks.Stop)
	c.maliciousMembers, err = startMembers(tasks, c.Nodes, config)
	require.NoError(t, err)
}

// findAnnouncement selects an epoch number with which malicious members are the first two proposers of both agreements,
// and the first of threshold dealers. One of them also has the lowest ticket of the first lottery, because a member whose ticket
// loses does not propose, and its strategy cannot act.
// A large coalition computes on one goroutine, and can miss a single round.
func (c *attackedCeremony) findAnnouncement(t *testing.T, members []chain.Validator, config ceremonysim.CoalitionConfig) *chain.Announcement {
	start := time.Now().Add(*leadTimeFlag).Truncate(time.Millisecond)
	deadline := start.Add(ceremonyTimeout)
	for number := uint64(1); ; number++ {
		draft := chain.Announcement{Epoch: number, Members: members, CeremonyStart: start, CeremonyDeadline: deadline, EpochStart: deadline}
		draft.ProtocolVersion = uint32(*versionFlag)
		if draft.ProtocolVersion >= chain.ProtocolVersion2 {
			draft.BeaconPeriod = chain.ChainPaced
		}
		if draft.ProtocolVersion >= chain.ProtocolVersion3 {
			draft.Weights = c.listWeights()
			draft.Dealers = chain.Dealers(*dealersFlag)
		}
		announcement, err := draft.Normalize()
		require.NoError(t, err)
		var proposers []int
		for _, stage := range []ceremony.Stage{ceremony.StageDealings, ceremony.StageReports} {
			order := ceremony.ProposerOrder(announcement.CeremonyID(c.file.ChainID), stage, len(members))
			proposers = append(proposers, order[:min(2, c.maliciousCount)]...)
		}
		if announcement.Dealers == chain.DealersThreshold {
			proposers = append(proposers, announcement.RankDealers(announcement.CeremonyID(c.file.ChainID))[0])
		}
		config.Announcement = announcement
		if slices.Max(proposers) <= c.maliciousCount && config.FindFirstProposer() <= c.maliciousCount {
			return announcement
		}
	}
}

// listWeights gives the malicious members 3 shares each, and all but two others too. They then weigh at most f.
func (c *attackedCeremony) listWeights() []int {
	weights := slices.Repeat([]int{3}, len(c.Nodes))
	for index := c.maliciousCount; index < c.maliciousCount+2; index++ {
		weights[index] = 2
	}
	return weights
}

// announce gives nodes the epoch, and calls connect for each of their links to a malicious member.
func (c *attackedCeremony) announce(ctx context.Context, nodes []manifest.Node, connect func(link)) error {
	return observer.ForEach(nodes, func(_ int, node manifest.Node) error {
		_, err := c.newClient(node).AnnounceEpoch(ctx, c.announcement)
		for member := 1; member <= c.maliciousCount; member++ {
			connect(link{member, c.announcement.Position(node.ID())})
		}
		return err
	})
}

func (c *attackedCeremony) waitForSuccess(ctx context.Context, nodes []manifest.Node) error {
	return c.WaitForEach(ctx, nodes, c.announcement.CeremonyDeadline, func(node manifest.Node) error {
		view, err := c.newClient(node).GetEpoch(ctx, c.announcement.Epoch)
		if err == nil && view.State != api.StateSucceeded {
			return fmt.Errorf("state is %s in phase %s: %s", view.State, view.Phase, view.Reason)
		}
		return err
	})
}

func (c *attackedCeremony) waitForUse(ctx context.Context, strategyNames []string) error {
	return c.WaitUntil(ctx, time.Now().Add(localnet.Timeout), func() (err error) {
		c.useCoalition(func() {
			if unused := slices.DeleteFunc(slices.Clone(strategyNames), c.coalition.HasUsed); len(unused) > 0 {
				err = fmt.Errorf("the strategies %v had no occasion to act", unused)
			}
		})
		return err
	})
}

// finish stops the malicious members and checks every honest member's result. It returns the victim's view.
func (c *attackedCeremony) finish(ctx context.Context) (api.Epoch, error) {
	c.tasks.Stop()
	expected, err := c.newClient(c.victim).GetEpoch(ctx, c.announcement.Epoch)
	if err = errors.Join(err, c.coalition.Close()); err != nil {
		return expected, err
	}
	polynomial, err := dkg.ParsePolynomial(expected.Commitments)
	if err != nil {
		return expected, err
	}
	for _, id := range expected.Disqualified {
		if dealer := c.announcement.Position(id); !c.coalition.HasInvalidDealing(dealer) {
			return expected, fmt.Errorf("member %d is disqualified, but its dealing is valid", dealer)
		}
	}
	return expected, observer.ForEach(c.honest, func(_ int, node manifest.Node) error {
		return errors.Join(c.checkKey(ctx, node, expected, polynomial), c.checkEvidence(ctx, node))
	})
}

func (c *attackedCeremony) checkKey(ctx context.Context, node manifest.Node, expected api.Epoch, polynomial *dkg.Polynomial) error {
	view, viewErr := c.newClient(node).GetEpoch(ctx, c.announcement.Epoch)
	certificate, err := c.newClient(node).GetCertificate(ctx, c.announcement.Epoch)
	switch {
	case viewErr != nil || err != nil:
		return errors.Join(viewErr, err)
	case certificate.GroupKey != expected.GroupKey || !slices.Equal(view.Qualified, expected.Qualified) || !slices.Equal(view.Disqualified, expected.Disqualified):
		return fmt.Errorf("group key is %s from %d dealers, expected %s from %d", certificate.GroupKey, len(view.Qualified), expected.GroupKey, len(expected.Qualified))
	case view.PublicShare != polynomial.PublicShare(view.ShareIndex):
		return fmt.Errorf("public share %s does not match the commitments", view.PublicShare)
	}
	_, err = chain.VerifyCertificate(c.file.ChainID, c.announcement, certificate)
	return err
}

// checkEvidence verifies everything that a node serves as a chain would.
func (c *attackedCeremony) checkEvidence(ctx context.Context, node manifest.Node) error {
	served, err := c.newClient(node).GetEvidence(ctx, c.announcement.Epoch)
	for _, evidence := range served {
		data, encodeErr := evidence.MarshalBinary()
		verdict, verifyErr := verifier.VerifyEvidence(c.file.ChainID, c.announcement, data)
		if err := errors.Join(encodeErr, verifyErr); err != nil {
			return fmt.Errorf("%s evidence against %s: %w", evidence.Kind, evidence.Offender, err)
		}
		offender := c.announcement.Position(evidence.Offender)
		if offender > c.maliciousCount || verdict.Offender != evidence.Offender || string(verdict.Violation) != evidence.Kind {
			return fmt.Errorf("%s evidence against member %d has the verdict %+v; members 1 to %d are malicious", evidence.Kind, offender, verdict, c.maliciousCount)
		}
	}
	return err
}

// computeTimeToKey reads the time from ceremony_start until success from a node's own timeline.
func computeTimeToKey(view api.Epoch) time.Duration {
	return view.Timeline[len(view.Timeline)-1].At.Sub(view.CeremonyStart).Round(time.Millisecond)
}
