//go:build e2e

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"

	"github.com/tuvara-chain/tuvara/internal/system/store"
	"github.com/tuvara-chain/tuvara/internal/testnet/localnet"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

var soakEpochCount = flag.Int("discovery.epochs", 0, "number of epochs in TestResourcesStayFlat, at least 48; 0 skips it")

const (
	// With these sizes the committees repeat every 6 epochs, so that all quarters of a run have similar roles.
	soakNodeCount       = 24
	soakCommitteeSize   = 12
	minSoakEpochCount   = 48
	soakLeadTime        = 200 * time.Millisecond
	soakCeremonyTimeout = 5 * time.Second
	allocatedDiskMetric = "allocated_disk_bytes"
)

// resourceLimit bounds the growth of a metric's mean per node from the second quarter of a run to the last.
type resourceLimit struct {
	metric    string
	tolerance float64
	// growthPerEpoch covers the announcement, certificate and share, which a node keeps for every epoch.
	growthPerEpoch float64
}

var resourceLimits = []resourceLimit{
	{metric: "tuvara_peers", tolerance: 2},
	{metric: "process_open_fds", tolerance: 2},
	{metric: "go_goroutines", tolerance: 3},
	{metric: "go_memstats_next_gc_bytes", tolerance: mebibyte / 2},
	{metric: "process_resident_memory_bytes", tolerance: 2 * mebibyte},
	{metric: allocatedDiskMetric, tolerance: 64 << 10, growthPerEpoch: 8 << 10},
}

// resourceSample maps a metric to its mean over the nodes.
type resourceSample map[string]float64

// TestResourcesStayFlat runs short epochs with address changes and one restart on a new address per epoch.
// It measures only the nodes that never restart.
func TestResourcesStayFlat(t *testing.T) {
	if *soakEpochCount == 0 {
		t.Skip("set -discovery.epochs=72 to run the soak test")
	}
	if *soakEpochCount < minSoakEpochCount {
		t.Fatalf("-discovery.epochs is %d, expected at least %d", *soakEpochCount, minSoakEpochCount)
	}
	options := localnet.Options{NodeCount: soakNodeCount, Burn: time.Millisecond, ExtraArguments: []string{"--retain-epochs", "4"}}
	runLocalNetwork(t, options, func(ctx context.Context, n *localNetwork) error {
		churn := observer.NewBackground(ctx)
		churn.Go(func(ctx context.Context) { n.Churn(ctx, churnRate, 1) })
		samples, err := n.runSoakEpochs(ctx)
		churn.Stop()
		if err != nil {
			return err
		}
		for _, limit := range resourceLimits {
			checkGrowth(t, limit, samples)
		}
		return n.WaitForNewestRecords(ctx, n.Manifest.Nodes)
	})
}

func (n *localNetwork) runSoakEpochs(ctx context.Context) ([]resourceSample, error) {
	moving := n.listNonSeeds()[:movedNodeCount]
	var samples []resourceSample
	for index := range *soakEpochCount {
		members, err := n.Manifest.SelectCommittee(soakCommitteeSize, uint(index))
		if err != nil {
			return nil, err
		}
		plan := observer.Plan{Epoch: uint64(index + 1), Members: members, LeadTime: soakLeadTime, CeremonyTimeout: soakCeremonyTimeout}
		announcement, err := runEpoch(ctx, n.Observer, plan)
		if err != nil {
			return nil, err
		}
		sample, err := n.sampleResources(ctx, manifest.Subtract(n.Manifest.Nodes, moving))
		err = errors.Join(err, n.restartOnNewAddress(ctx, moving[index%len(moving)]), observer.Sleep(ctx, time.Until(announcement.EpochStart)))
		if err != nil {
			return nil, err
		}
		samples = append(samples, sample)
	}
	return samples, nil
}

func (n *localNetwork) sampleResources(ctx context.Context, nodes []manifest.Node) (resourceSample, error) {
	sample := resourceSample{}
	for _, node := range nodes {
		values, err := n.readResources(ctx, node)
		if err != nil {
			return nil, fmt.Errorf("read the resources of %s: %w", node.Name, err)
		}
		for metric, value := range values {
			sample[metric] += value / float64(len(nodes))
		}
	}
	return sample, nil
}

// readResources returns node's gauges, summed over their labels, and the allocated size of its database.
func (n *localNetwork) readResources(ctx context.Context, node manifest.Node) (resourceSample, error) {
	var database syscall.Stat_t
	statErr := syscall.Stat(filepath.Join(n.Launcher.DataPath(node), store.FileName), &database)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.APIAddress+"/metrics", nil)
	if err := errors.Join(statErr, err); err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	var parser expfmt.TextParser
	families, err := parser.TextToMetricFamilies(response.Body)
	values := resourceSample{allocatedDiskMetric: float64(database.Blocks * 512)}
	for name, family := range families {
		for _, series := range family.GetMetric() {
			values[name] += series.GetGauge().GetValue()
		}
	}
	return values, err
}

func checkGrowth(t *testing.T, limit resourceLimit, samples []resourceSample) {
	quarterLength := len(samples) / 4
	var means [4]float64
	for index, sample := range samples[len(samples)%4:] {
		means[index/quarterLength] += sample[limit.metric] / float64(quarterLength)
	}
	t.Logf("%s by quarter: %.1f", limit.metric, means)
	maxGrowth := limit.tolerance + limit.growthPerEpoch*float64(2*quarterLength)
	if means[1] == 0 || means[3]-means[1] > maxGrowth {
		t.Errorf("%s went from %.1f to %.1f, expected a positive value that grows by at most %.1f", limit.metric, means[1], means[3], maxGrowth)
	}
}
