package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
)

type ceremonyCommand struct {
	View  viewFlags `embed:""`
	Epoch *uint64   `placeholder:"N" help:"Epoch to show. Default: the next epoch, else the active one."`
}

func (c *ceremonyCommand) Run(ctx context.Context, stdout io.Writer) error {
	return c.View.queryNode(ctx, func(ctx context.Context, client *api.Client) error {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		number := cmp.Or(c.Epoch, status.NextEpoch, status.ActiveEpoch)
		if number == nil {
			return c.printAbsence(stdout, true, "no epoch is announced: the chain node announces one with PUT /v1/epochs/{epoch}")
		}
		epoch, err := client.GetEpoch(ctx, *number)
		if errors.Is(err, api.ErrNotFound) {
			return c.printAbsence(stdout, false, err.Error())
		}
		if err != nil {
			return err
		}
		if c.View.JSON {
			return printReply(stdout, epoch)
		}
		onTime, verdict := epoch.AssessProgress(status.Time)
		return printView(stdout, selectLabel(onTime), verdict, listCeremonyRows(epoch, status.Time))
	})
}

func (c *ceremonyCommand) printAbsence(stdout io.Writer, isExpected bool, reason string) error {
	if c.View.JSON {
		return printReply(stdout, api.ErrorReply{Error: reason})
	}
	return printView(stdout, selectLabel(isExpected), reason, nil)
}

func listCeremonyRows(epoch api.Epoch, now time.Time) [][]string {
	var rows [][]string
	addRow := func(shown bool, name, value string) {
		if shown {
			rows = append(rows, []string{name, value})
		}
	}
	isMember, counts := epoch.ShareIndex > 0, epoch.SumWeights()
	addRow(true, "Ceremony ID", epoch.CeremonyID.String())
	addRow(true, "State", fmt.Sprintf("%s, phase %s", epoch.State, epoch.Phase))
	addRow(len(epoch.WaitingFor) > 0, "Waiting for", health.FormatMembers(epoch.WaitingFor))
	addRow(true, "Start", formatRelativeTime(epoch.CeremonyStart, now))
	addRow(epoch.State == api.StateRunning && !epoch.ProjectedFinish.IsZero() && !epoch.LacksQuorum() && !epoch.Cancelled,
		"Projected finish", formatRelativeTime(epoch.ProjectedFinish, now))
	addRow(true, "Deadline", formatRelativeTime(epoch.CeremonyDeadline, now))
	addRow(!epoch.ChainPaced, "Epoch start", formatRelativeTime(epoch.EpochStart, now))
	addRow(epoch.ChainPaced, "Epoch start", "at its first released round")
	size, progressName := fmt.Sprintf("%d members", epoch.MemberCount), "Members"
	if epoch.TotalWeight > epoch.MemberCount {
		size += fmt.Sprintf(" with %d shares", epoch.TotalWeight)
		progressName = "Shares"
	}
	addRow(true, "Committee", fmt.Sprintf("%s, quorum %d, threshold %d", size, epoch.Quorum(), epoch.Threshold))
	addRow(epoch.Dealers == chain.DealersThreshold, "Dealers", fmt.Sprintf("threshold, %d without faults", epoch.CountDealers()))
	addRow(isMember, "Share index", fmt.Sprint(epoch.ShareIndex))
	if position := epoch.FindPosition(); position > 0 && epoch.TotalWeight > epoch.MemberCount {
		addRow(true, "Weight", fmt.Sprint(epoch.Members[position-1].GetWeight()))
	}
	addRow(isMember && !epoch.Pruned, progressName, fmt.Sprintf("%d connected, %d dealt, %d reported, %d confirmed, %d aborted",
		counts.Connected, counts.Dealt, counts.Reported, counts.Confirmed, counts.Aborted))
	rows = append(rows, listProblemRows(epoch)...)
	addRow(isMember, "Verified", fmt.Sprintf("%d of %d dealings, %.1f CPU-seconds of burn", epoch.VerifiedCount, epoch.DealingCount, epoch.BurnCPUSeconds))
	addRow(len(epoch.Qualified) > 0, "Qualified", fmt.Sprintf("%d dealers", len(epoch.Qualified)))
	addRow(len(epoch.Absent) > 0, "Absent", health.FormatMembers(epoch.Absent))
	addRow(len(epoch.Missing) > 0, "Missing", health.FormatMembers(epoch.Missing))
	addRow(len(epoch.Disqualified) > 0, "Disqualified", health.FormatMembers(epoch.Disqualified))
	addRow(epoch.EvidenceCount > 0, "Evidence", fmt.Sprintf("%d proofs at /v1/epochs/%d/evidence", epoch.EvidenceCount, epoch.Epoch))
	addRow(epoch.GroupKey != chain.Point{}, "Group key", epoch.GroupKey.String())
	addRow(epoch.ReleasedRound > 0, "Released round", fmt.Sprint(epoch.ReleasedRound))
	return rows
}

// listProblemRows returns one row for each problem, with the members that have it.
func listProblemRows(epoch api.Epoch) (rows [][]string) {
	members := map[api.MemberProblem][]chain.ValidatorID{}
	for _, member := range epoch.Members {
		members[member.Problem] = append(members[member.Problem], member.ID)
	}
	delete(members, "")
	for _, problem := range slices.Sorted(maps.Keys(members)) {
		rows = append(rows, []string{"Problem", fmt.Sprintf("%s: %s", problem, health.FormatMembers(members[problem]))})
	}
	return rows
}
