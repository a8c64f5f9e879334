package observer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// EpochResult holds everything that was measured in one epoch.
type EpochResult struct {
	Report       EpochReport         `json:"report"`
	AnnouncedAt  time.Time           `json:"announced_at"`
	Announcement *chain.Announcement `json:"announcement"`
	// Members is in share index order.
	Members []MemberResult `json:"members"`
}

// MemberResult holds one member's last view of an epoch, and its counters before and after.
type MemberResult struct {
	Name string `json:"name"`
	Host string `json:"host"`
	// Excluded is true for a member that was expected to be down or to fail, or that stayed unreachable.
	Excluded bool      `json:"excluded"`
	Epoch    api.Epoch `json:"epoch,omitzero"`
	Before   *Snapshot `json:"before"`
	After    *Snapshot `json:"after"`
}

// Snapshot holds a node's counters at one time.
type Snapshot struct {
	Status api.Status `json:"status"`
	// Metrics is in the Prometheus text format.
	Metrics string `json:"metrics,omitempty"`
}

// countDials returns the member's mesh dials between the snapshots. Those of a process that was killed are lost.
func (m MemberResult) countDials() uint64 {
	switch {
	case m.After == nil:
		return 0
	case m.Before == nil || m.Before.Status.DialCount > m.After.Status.DialCount || m.Before.Status.BytesSent > m.After.Status.BytesSent:
		return m.After.Status.DialCount
	default:
		return m.After.Status.DialCount - m.Before.Status.DialCount
	}
}

func (o *Observer) beginResult(ctx context.Context, plan Plan) *EpochResult {
	result := &EpochResult{Report: EpochReport{Epoch: plan.Epoch}, Members: make([]MemberResult, len(plan.Members))}
	_ = ForEach(plan.Members, func(index int, member manifest.Node) (err error) {
		result.Members[index] = MemberResult{Name: member.Name, Host: member.Host}
		if !slices.Contains(plan.Down, member) {
			result.Members[index].Before, err = o.readSnapshot(ctx, member, plan.ReadsMetrics)
		}
		return err // A member that is down now has no snapshot, and may still return.
	})
	return result
}

func (o *Observer) readSnapshot(ctx context.Context, node manifest.Node, readsMetrics bool) (*Snapshot, error) {
	status, err := o.Connect(node).GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	var metrics strings.Builder
	if readsMetrics {
		err = o.copyReply(ctx, node, "/metrics", &metrics)
	}
	return &Snapshot{Status: status, Metrics: metrics.String()}, err
}

// copyReply copies the reply to GET path to destination, without decoding it.
func (o *Observer) copyReply(ctx context.Context, node manifest.Node, path string, destination io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.APIAddress+path, nil)
	if err != nil {
		return err
	}
	response, err := o.Connect(node).HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status %s", path, response.Status)
	}
	_, err = io.Copy(destination, response.Body)
	return err
}

// completeResult reads the final state of every reachable member into result and the history, and verifies
// the key. Only errors of the required members count.
func (w *Watch) completeResult(ctx context.Context, result *EpochResult, plan Plan, required []manifest.Node) error {
	result.AnnouncedAt, result.Announcement = w.announcedAt, w.Announcement
	result.Report.announcement = w.Announcement
	transcriptMembers := required[:min(len(required), plan.TranscriptCount)]
	// A transcript has several megabytes, so recording all at once would exceed the request timeout.
	transcriptSlots := make(chan struct{}, min(runtime.GOMAXPROCS(0), maxConcurrentTranscripts))
	err := ForEach(w.Members, func(index int, member manifest.Node) error {
		memberResult := &result.Members[index]
		memberResult.Excluded = !slices.Contains(required, member)
		defer func() { memberResult.Epoch = w.GetView(member).Epoch }()
		if memberResult.Excluded {
			if w.GetView(member).isReachable {
				memberResult.After, _ = w.readFinalState(ctx, member, plan.ReadsMetrics)
			}
			return nil
		}
		var err error
		memberResult.After, err = w.readFinalState(ctx, member, plan.ReadsMetrics)
		if err == nil && slices.Contains(transcriptMembers, member) {
			transcriptSlots <- struct{}{}
			err = w.observer.copyReply(ctx, member, fmt.Sprintf("/v1/epochs/%d/transcript", plan.Epoch), io.Discard)
			<-transcriptSlots
		}
		return err
	})
	if err != nil {
		err = fmt.Errorf("read the final state of %w", err)
	}
	w.summarizeMembers(result)
	if result.Report.Outcome != api.StateSucceeded {
		return err
	}
	certificate, signatureError := w.verifyThresholdSignature(ctx, required)
	if signatureError != nil {
		return errors.Join(err, signatureError)
	}
	result.Report.SignatureVerified = true
	return errors.Join(err, w.includeCertificate(ctx, certificate, plan.Down))
}

func (w *Watch) readFinalState(ctx context.Context, member manifest.Node, readsMetrics bool) (*Snapshot, error) {
	client := w.observer.Connect(member)
	if err := w.pollMember(ctx, member); err != nil {
		return nil, err
	}
	snapshot, err := w.observer.readSnapshot(ctx, member, readsMetrics)
	if err != nil {
		return nil, err
	}
	if _, err := client.GetCertificate(ctx, w.Announcement.Epoch); err != nil && !errors.Is(err, api.ErrNotFound) {
		return snapshot, err
	}
	_, err = client.GetEvidence(ctx, w.Announcement.Epoch)
	return snapshot, err
}

func (w *Watch) summarizeMembers(result *EpochResult) {
	report := &result.Report
	report.TimeToMeshSeconds = ToSeconds(w.getTimeToMesh())
	for index, member := range result.Members {
		report.DialCount += member.countDials()
		switch member.Epoch.State {
		case api.StateSucceeded:
			report.SucceededCount++
			report.GroupKey = member.Epoch.GroupKey.String()
			report.QualifiedCount, report.DisqualifiedCount = len(member.Epoch.Qualified), len(member.Epoch.Disqualified)
			if !member.Excluded {
				timeToKey := w.GetView(w.Members[index]).succeededAt.Sub(w.Announcement.CeremonyStart)
				report.TimeToKeySeconds = max(report.TimeToKeySeconds, ToSeconds(timeToKey))
			}
		case api.StateFailed:
			report.FailedCount++
		case api.StateTimedOut:
			report.TimedOutCount++
		}
	}
	switch {
	case report.SucceededCount > 0:
		report.Outcome = api.StateSucceeded
	case report.FailedCount > 0:
		report.Outcome = api.StateFailed
	case report.TimedOutCount > 0:
		report.Outcome = api.StateTimedOut
	default:
		report.Outcome = api.StateRunning
	}
}

// ToSeconds converts duration for a report, with millisecond precision.
func ToSeconds(duration time.Duration) float64 { return float64(duration.Milliseconds()) / 1000 }
