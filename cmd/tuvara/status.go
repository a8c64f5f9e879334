package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/tuvara-chain/tuvara/api"
)

type statusCommand struct {
	View viewFlags `embed:""`
}

func (c *statusCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.View.queryNode(ctx, func(ctx context.Context, client *api.Client) error {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		if c.View.JSON {
			return printReply(stdout, status)
		}
		label := selectLabel(status.OnTime)
		if status.OnTime && len(status.PendingConditions) > 0 {
			label = labelPending
		}
		return printView(stdout, label, status.Summary, listStatusRows(status))
	})
}

func listStatusRows(status api.Status) [][]string {
	const mebibyte = 1 << 20
	activeEpoch := "none"
	if status.ActiveEpoch != nil {
		activeEpoch = fmt.Sprint(*status.ActiveEpoch)
	}
	latestRound := "none"
	if round := status.LatestRound; round != nil {
		latestRound = fmt.Sprint(round.Round)
		if !round.Time.IsZero() {
			latestRound += ", due at " + formatRelativeTime(round.Time, status.Time)
		}
	}
	var rows [][]string
	for _, condition := range status.Conditions {
		rows = append(rows,
			[]string{strings.ToUpper(string(condition.Severity)), fmt.Sprintf("%s since %s", condition.Code, formatRelativeTime(condition.Since, status.Time))},
			[]string{"", condition.Action})
	}
	return append(rows, [][]string{
		{"Validator", status.ID.String()},
		{"Chain", status.ChainID},
		{"Version", status.Version},
		{"Addresses", strings.Join(status.Addresses, ", ")},
		{"Active epoch", activeEpoch},
		{"Latest round", latestRound},
		{"Announced epochs", cmp.Or(strings.Trim(fmt.Sprint(status.AnnouncedEpochs), "[]"), "none")},
		{"Registry", fmt.Sprintf("%d validators at height %d", status.ValidatorCount, status.RegistryHeight)},
		{"Gossip", fmt.Sprintf("%d connections, %d address records", status.GossipPeerCount, status.RecordCount)},
		{"Mesh", fmt.Sprintf("%d of %d peers, %d dials", status.MeshPeerCount, status.ExpectedMeshPeerCount, status.DialCount)},
		{"Traffic", fmt.Sprintf("%.2f MiB sent, %.2f MiB received", float64(status.BytesSent)/mebibyte, float64(status.BytesReceived)/mebibyte)},
		{"Clock skew", fmt.Sprintf("%+.3f s", status.ClockSkewSeconds)},
	}...)
}
