package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// handoverCommand acts as the chain nodes of one host. All hosts derive the same two announcements from its flags.
type handoverCommand struct {
	hostFlags       `embed:""`
	Start           int64         `required:"" help:"Unix time of the first announcement."`
	Committee       int           `default:"150" help:"Committee size. The second epoch replaces a third."`
	LeadTime        time.Duration `default:"15s" help:"Time from an announcement to its ceremony."`
	CeremonyTimeout time.Duration `default:"30s" help:"Time from there to the start of the epoch, and to the next announcement."`
	BeaconPeriod    time.Duration `default:"30s" help:"Time between two rounds."`
}

// Run prints one line per epoch. The handover is correct if all hosts print the same keys.
func (c *handoverCommand) Run(ctx context.Context, output io.Writer) error {
	host, err := c.loadHost()
	if err != nil {
		return err
	}
	progress := observer.NewProgress(output)
	var epochs sync.WaitGroup
	var results [2]error
	for index := range results {
		epochs.Go(func() {
			var summary string
			summary, results[index] = c.runEpoch(ctx, host, index)
			if results[index] != nil {
				summary = results[index].Error()
			}
			progress.Printf("epoch %d: %s", index+1, summary)
		})
	}
	epochs.Wait()
	return errors.Join(results[:]...)
}

func (c *handoverCommand) buildAnnouncement(network *manifest.Manifest, index int) (*chain.Announcement, error) {
	start := time.Unix(c.Start, 0).Add(time.Duration(index)*(c.LeadTime+c.CeremonyTimeout) + c.LeadTime)
	draft := chain.Announcement{
		Epoch: uint64(index + 1), CeremonyStart: start, CeremonyDeadline: start.Add(c.CeremonyTimeout), EpochStart: start.Add(c.CeremonyTimeout),
		ProtocolVersion: chain.ProtocolVersion2, BeaconPeriod: chain.BeaconPeriod(c.BeaconPeriod),
	}
	replacedCount := c.Committee / 3
	if err := manifest.ValidateCommitteeSize(c.Committee, len(network.Nodes)-replacedCount); err != nil {
		return nil, err
	}
	for _, member := range network.SelectEvenly(c.Committee + replacedCount)[index*replacedCount:][:c.Committee] {
		draft.Members = append(draft.Members, member.Validator)
	}
	return draft.Normalize()
}

func (c *handoverCommand) runEpoch(ctx context.Context, host *localHost, index int) (summary string, err error) {
	announcement, err := c.buildAnnouncement(host.network, index)
	if err != nil {
		return "", err
	}
	if err := observer.Sleep(ctx, time.Until(announcement.CeremonyStart)-c.LeadTime); err != nil {
		return "", err
	}
	_, err = host.waitForNodes(ctx, func(client *api.Client, _ manifest.Node) error {
		_, err := client.AnnounceEpoch(ctx, announcement)
		return err
	})
	if err != nil {
		return "", fmt.Errorf("announce to %w", err)
	}
	if err := observer.Sleep(ctx, time.Until(announcement.EpochStart)); err != nil {
		return "", err
	}
	check := epochCheck{chainID: host.network.ChainID, announcement: announcement}
	times, err := host.waitForNodes(ctx, func(client *api.Client, node manifest.Node) error { return check.checkNode(ctx, client, node) })
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("key %.16s of %d dealers; %d valid shares, the last after %.1f s; active with a valid round 1 on %d nodes: %s", check.certificate.GroupKey,
		check.dealerCount, len(check.keyTimes), check.findLongestKeyTime().Seconds(), len(times), formatTimes(times, announcement.EpochStart)), nil
}

// epochCheck compares the nodes of a host with the first certificate and round that it has verified.
type epochCheck struct {
	chainID      string
	announcement *chain.Announcement

	mutex       sync.Mutex
	certificate *chain.Certificate
	round       api.BeaconRound
	dealerCount int
	// keyTimes has the time to key of each member whose share is valid.
	keyTimes []time.Duration
}

func (c *epochCheck) checkNode(ctx context.Context, client *api.Client, node manifest.Node) error {
	number := c.announcement.Epoch
	round, err := client.GetBeaconRound(ctx, number, 1)
	if err != nil {
		return err
	}
	if err := c.loadReference(ctx, client, round); err != nil {
		return err
	}
	epoch, epochErr := client.GetEpoch(ctx, number)
	status, statusErr := client.GetStatus(ctx)
	switch err := errors.Join(epochErr, statusErr); {
	case err != nil:
		return err
	case epoch.GroupKey != c.certificate.GroupKey || !slices.Equal(epoch.Commitments, c.certificate.Commitments):
		return fmt.Errorf("G1: group_key %s or its commitments differ from the certified key %s", epoch.GroupKey, c.certificate.GroupKey)
	case round != c.round:
		return fmt.Errorf("round 1 is %v, expected %v", round, c.round)
	case status.ActiveEpoch == nil || *status.ActiveEpoch < number:
		return fmt.Errorf("active_epoch is below %d", number)
	case c.announcement.ShareIndex(node.ID()) == 0:
		return nil
	}
	return c.checkShare(ctx, client, c.announcement.ShareIndex(node.ID()), epoch)
}

func (c *epochCheck) loadReference(ctx context.Context, client *api.Client, round api.BeaconRound) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.certificate != nil {
		return nil
	}
	certificate, err := client.GetCertificate(ctx, c.announcement.Epoch)
	if err != nil {
		return err
	}
	groupKey, err := chain.VerifyCertificate(c.chainID, c.announcement, certificate)
	if err := errors.Join(err, round.Verify(groupKey)); err != nil {
		return err
	}
	c.certificate = certificate
	c.round = round
	return nil
}

func (c *epochCheck) checkShare(ctx context.Context, client *api.Client, shareIndex int, epoch api.Epoch) error {
	message := []byte("share check")
	partial, signErr := client.Sign(ctx, epoch.Epoch, message)
	polynomial, parseErr := dkg.ParsePolynomial(c.certificate.Commitments)
	if err := errors.Join(signErr, parseErr); err != nil {
		return err
	}
	if err := beacon.Verify(polynomial.PublicShare(shareIndex), beacon.UserMessage(message), partial.Signature); err != nil {
		return fmt.Errorf("share %d: %w", shareIndex, err)
	}
	done := slices.IndexFunc(epoch.Timeline, func(change api.PhaseChange) bool { return change.Phase == api.PhaseDone })
	if done < 0 {
		return fmt.Errorf("the timeline lacks the phase %q", api.PhaseDone)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dealerCount = len(epoch.Qualified)
	c.keyTimes = append(c.keyTimes, epoch.Timeline[done].At.Sub(epoch.CeremonyStart))
	return nil
}

func (c *epochCheck) findLongestKeyTime() time.Duration { return slices.Max(append(c.keyTimes, 0)) }
