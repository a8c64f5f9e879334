package ceremonyrunner

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/wire"
)

func TestLongPhaseIsLoggedAtGrowingIntervals(t *testing.T) {
	var log strings.Builder
	f := newFixture(t)
	f.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	runner := f.startCeremony(1)
	f.scheduler.RunFor(minLoggedDuration - time.Millisecond)
	f.deliverFrame(runner, 2, &wire.CeremonyFrame{Payload: &wire.CeremonyFrame_DealingStatus{DealingStatus: &wire.DealingStatus{HeldDealers: []byte{0b1110}}}})
	if log.Len() > 0 {
		t.Fatalf("the log is %q before minLoggedDuration, expected none", log.String())
	}
	f.scheduler.RunFor(time.Minute)
	if lineCount := strings.Count(log.String(), "ceremony phase continues"); lineCount < 5 || lineCount > 9 || !strings.Contains(log.String(), "download: 1 whole, 3 offered") {
		t.Errorf("the log is %q, expected 5 to 9 lines, and the state of the download", log.String())
	}
}
