package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
	"github.com/tuvara-chain/tuvara/verifier"
)

const (
	epochNumber     = 1
	ceremonyTimeout = 30 * time.Minute
	requestTimeout  = 20 * time.Second
	// pollInterval does not affect the reported times, which come from the members' timelines.
	pollInterval = time.Second
)

// committee is the first -members nodes of a testnet. Its calls are not recorded: the history of 1,000 members takes
// longer to check than their ceremony takes to run.
type committee struct {
	*manifest.Manifest
	members, failing []manifest.Node
}

func loadCommittee() (*committee, error) {
	network, err := manifest.Load(*networkDirectory)
	if err != nil {
		return nil, err
	}
	if *memberCount > len(network.Nodes) || *failingCount < 0 || *failingCount >= *memberCount {
		return nil, fmt.Errorf("-failing is %d and -members is %d, expected 0 <= failing < members <= %d", *failingCount, *memberCount, len(network.Nodes))
	}
	network.Nodes = network.Nodes[:*memberCount]
	return &committee{Manifest: network, members: network.Nodes, failing: network.SelectEvenly(*failingCount)}, nil
}

func (c *committee) connect(member manifest.Node) *api.Client {
	client := api.NewClient(member.APIAddress, c.Token)
	client.HTTPClient = httpClient
	return client
}

var httpClient = &http.Client{Timeout: requestTimeout, Transport: &http.Transport{DisableCompression: true}}

// waitUntil returns the last error of check if ctx ends first.
func waitUntil(ctx context.Context, interval time.Duration, check func() error) error {
	for {
		err := check()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(interval)
	}
}

// runEpoch runs the first epoch of new nodes. It reads the large replies only after every member has its key.
func (c *committee) runEpoch(ctx context.Context) (*observer.EpochResult, error) {
	result := &observer.EpochResult{Members: make([]observer.MemberResult, len(c.members))}
	for _, step := range []struct {
		name string
		run  func(context.Context, *observer.EpochResult) error
	}{{"discovery", c.waitForTables}, {"announcement", c.announceEpoch}, {"ceremony", c.waitForKeys}, {"reading", c.readMembers}, {"check", c.checkShares}} {
		startedAt := time.Now()
		err := step.run(ctx, result)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", step.name, err)
		}
		log.Printf("%s took %.1f s", step.name, time.Since(startedAt).Seconds())
	}
	return result, nil
}

// forEachRunning visits the members that are not expected to fail.
func (c *committee) forEachRunning(result *observer.EpochResult, visit func(manifest.Node, *observer.MemberResult) error) error {
	return observer.ForEach(c.members, func(index int, member manifest.Node) error {
		if result.Members[index].Excluded {
			return nil
		}
		return visit(member, &result.Members[index])
	})
}

func (c *committee) waitForTables(ctx context.Context, result *observer.EpochResult) error {
	return observer.ForEach(c.members, func(index int, member manifest.Node) error {
		result.Members[index] = observer.MemberResult{Name: member.Name, Host: member.Host, Excluded: slices.Contains(c.failing, member)}
		return waitUntil(ctx, pollInterval, func() error {
			status, err := c.connect(member).GetStatus(ctx)
			if err == nil && status.RecordCount < len(c.members) {
				return fmt.Errorf("record_count is %d, expected %d", status.RecordCount, len(c.members))
			}
			return err
		})
	})
}

func (c *committee) announceEpoch(ctx context.Context, result *observer.EpochResult) error {
	err := c.forEachRunning(result, func(member manifest.Node, measured *observer.MemberResult) (err error) {
		measured.Before, err = c.readMetrics(ctx, member)
		return err
	})
	if err != nil {
		return err
	}
	result.AnnouncedAt = time.Now()
	start := result.AnnouncedAt.Add(*leadTime).Truncate(time.Second)
	draft := chain.Announcement{Epoch: epochNumber, CeremonyStart: start, CeremonyDeadline: start.Add(ceremonyTimeout), EpochStart: start.Add(ceremonyTimeout)}
	if !*usesVersion1 {
		draft.ProtocolVersion = chain.ProtocolVersion2
		draft.BeaconPeriod = chain.ChainPaced
	}
	for _, member := range c.members {
		draft.Members = append(draft.Members, member.Validator)
	}
	result.Announcement, err = draft.Normalize()
	if err != nil {
		return err
	}
	return observer.ForEach(c.members, func(_ int, member manifest.Node) error {
		return waitUntil(ctx, pollInterval, func() error {
			_, err := c.connect(member).AnnounceEpoch(ctx, result.Announcement)
			return err
		})
	})
}

func (c *committee) waitForKeys(ctx context.Context, result *observer.EpochResult) error {
	time.Sleep(time.Until(result.Announcement.CeremonyStart) + computeFloor(len(c.members)-len(c.failing)))
	return c.forEachRunning(result, func(member manifest.Node, _ *observer.MemberResult) error {
		return waitUntil(ctx, pollInterval, func() error {
			summaries, err := c.connect(member).ListEpochs(ctx, 1)
			if err == nil && (len(summaries) == 0 || summaries[0].State != api.StateSucceeded) {
				return fmt.Errorf("epochs are %+v, expected one that has succeeded", summaries)
			}
			return err
		})
	})
}

func (c *committee) readMembers(ctx context.Context, result *observer.EpochResult) error {
	return c.forEachRunning(result, func(member manifest.Node, measured *observer.MemberResult) error {
		var metricsErr, epochErr error
		measured.After, metricsErr = c.readMetrics(ctx, member)
		measured.Epoch, epochErr = c.connect(member).GetEpoch(ctx, epochNumber)
		return errors.Join(metricsErr, epochErr)
	})
}

func (c *committee) readMetrics(ctx context.Context, member manifest.Node) (*observer.Snapshot, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+member.APIAddress+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET /metrics: status %s", response.Status)
	}
	metrics, err := io.ReadAll(response.Body)
	return &observer.Snapshot{Metrics: string(metrics)}, err
}

// checkShares verifies one certificate, and against it each running member's key and a signature under its share. It
// then writes the report, and drops the members' lists, whose total size is quadratic.
func (c *committee) checkShares(ctx context.Context, result *observer.EpochResult) error {
	first := slices.IndexFunc(result.Members, func(member observer.MemberResult) bool { return !member.Excluded })
	expected := result.Members[first].Epoch
	certificate, err := c.connect(c.members[first]).GetCertificate(ctx, epochNumber)
	if err != nil {
		return err
	}
	encoded, encodingErr := certificate.MarshalBinary()
	_, certificateErr := verifier.VerifyCertificate(c.ChainID, result.Announcement, encoded)
	key, keyErr := verifier.NewThresholdKey(certificate.Commitments, len(c.members))
	if err := errors.Join(encodingErr, certificateErr, keyErr); err != nil {
		return err
	}
	message := []byte("time to key")
	err = c.forEachRunning(result, func(member manifest.Node, measured *observer.MemberResult) error {
		epoch := &measured.Epoch
		if epoch.GroupKey != certificate.GroupKey || !slices.Equal(epoch.Qualified, expected.Qualified) {
			return fmt.Errorf("group key is %s from %d dealers, expected %s from %d", epoch.GroupKey, len(epoch.Qualified), certificate.GroupKey, len(expected.Qualified))
		}
		epoch.Members = nil
		epoch.Qualified = nil
		epoch.Absent = nil
		epoch.Commitments = nil
		partial, err := c.connect(member).Sign(ctx, epochNumber, message)
		if err != nil {
			return err
		}
		partial.ShareIndex = 1 + slices.Index(result.Announcement.Members, member.Validator)
		return key.VerifyPartial(beacon.UserMessage(message), partial)
	})
	result.Report = observer.EpochReport{
		Epoch: epochNumber, Outcome: api.StateSucceeded, QualifiedCount: len(expected.Qualified), DisqualifiedCount: len(expected.Disqualified),
	}
	for _, member := range result.Members {
		if spans := listPhaseSpans(member.Epoch); len(spans) > 0 {
			result.Report.SucceededCount++
			result.Report.TimeToKeySeconds = max(result.Report.TimeToKeySeconds, spans[len(spans)-1].end)
		}
	}
	return err
}
