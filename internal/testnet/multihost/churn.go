package multihost

import (
	"context"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/history"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

const (
	// sampledTableCount nodes have their address table read once per tableSampleInterval.
	sampledTableCount   = 8
	tableSampleInterval = time.Minute
)

// ChurnConfig describes a run of address changes.
type ChurnConfig struct {
	Manifest *manifest.Manifest
	// Rate is in changes per second.
	Rate        float64
	Seed        uint64
	HistoryPath string
}

// ChurnReport is the output of `tuvara testnet churn`.
type ChurnReport struct {
	observer.ChurnReport
	History *history.Result `json:"history"`
}

// RunChurn changes addresses until ctx ends, samples some nodes' tables meanwhile, and checks the history.
func RunChurn(ctx context.Context, config ChurnConfig, progress *observer.Progress) (ChurnReport, error) {
	var result ChurnReport
	if err := observer.ValidateChurnRate("--rate", config.Rate); err != nil {
		return result, err
	}
	report, err := observer.RunSession(observer.Config{Manifest: config.Manifest, Progress: progress}, config.HistoryPath, true,
		func(o *observer.Observer, _ *observer.Report) error {
			progress.Printf("changing %v addresses per second", config.Rate)
			sampler := observer.NewBackground(ctx)
			defer sampler.Stop()
			sampler.Go(func(ctx context.Context) {
				o.SampleTables(ctx, config.Manifest.SelectEvenly(sampledTableCount), tableSampleInterval)
			})
			result.ChurnReport = o.Churn(ctx, config.Rate, config.Seed)
			return nil
		})
	result.History = report.History
	return result, err
}
