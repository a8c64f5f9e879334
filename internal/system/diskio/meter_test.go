package diskio

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestStalledWriteAgesUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stall = time.Minute + tickInterval/2
		var meter WriteMeter
		finish := meter.StartWrite()
		time.Sleep(stall)
		meter.StartWrite()(false)
		if stats, expected := meter.GetStats(), (WriteStats{RunningTime: stall}); stats != expected {
			t.Errorf("stats during the write are %+v, expected %+v", stats, expected)
		}
		finish(true)
		if stats, expected := meter.GetStats(), (WriteStats{Count: 1, Time: stall}); stats != expected {
			t.Errorf("stats after the write are %+v, expected %+v", stats, expected)
		}
	})
}

func TestPauseOfTheProcessDoesNotAgeAWrite(t *testing.T) {
	if !require.OwnProcess(t) {
		return
	}
	const pause = 2 * time.Second
	var meter WriteMeter
	startedAt := time.Now()
	defer meter.StartWrite()(false)
	script := fmt.Sprintf("kill -STOP %[1]d; sleep %[2]v; kill -CONT %[1]d", os.Getpid(), pause.Seconds())
	require.NoError(t, exec.Command("sh", "-c", script).Run())
	age := meter.GetStats().RunningTime
	if limit := time.Since(startedAt) - pause + 2*tickInterval; age > limit {
		t.Errorf("the write's age is %s, expected at most %s", age, limit)
	}
}
