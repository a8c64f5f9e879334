package doctor

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

func TestChecksGradeAndGiveAnAction(t *testing.T) {
	missingPath := filepath.Join(t.TempDir(), "missing")
	checkKeyMode := func(mode os.FileMode) api.Check {
		path := filepath.Join(t.TempDir(), "key")
		if err := errors.Join(os.WriteFile(path, nil, mode), os.Chmod(path, mode)); err != nil {
			t.Fatal(err)
		}
		return CheckKeyFile(path)
	}
	checkSkew := func(seconds float64) api.Check {
		return CheckClock(api.Status{GossipPeerCount: 3, ClockSkewSeconds: seconds})
	}
	checkProjection := func(projected time.Duration) api.Check { return CheckCPU(150, projected, 30*time.Minute) }
	for expected, checks := range map[api.CheckResult][]api.Check{
		api.CheckPassed: {
			CheckReadiness(api.Status{Ready: true}), checkKeyMode(0o600), checkKeyMode(0o400), CheckDiskSpace(10<<30, nil),
			checkSkew(-0.2), CheckReachability(nil, 3, 3), checkProjection(375 * time.Second),
		},
		api.CheckWarning: {
			CheckReadiness(api.Status{Standby: true}), CheckReadiness(api.Status{CatchingUp: true}), checkKeyMode(0o640),
			CheckDiskSpace(1<<30, nil), checkSkew(2), CheckReachability(nil, 3, 1), checkProjection(20 * time.Minute),
		},
		api.CheckFailed: {
			CheckReadiness(api.Status{}), checkKeyMode(0o644), checkKeyMode(0o660), CheckKeyFile(missingPath),
			CheckDiskSpace(1<<20, nil), CheckDiskSpace(ReadFreeBytes(missingPath)), checkSkew(-60), CheckClock(api.Status{}),
			CheckReachability(nil, 3, 0), CheckReachability(nil, 0, 0), checkProjection(31 * time.Minute),
		},
	} {
		for _, check := range checks {
			if check.Result != expected || (check.Action == "") != (expected == api.CheckPassed) {
				t.Errorf("%+v: expected result %s, with an action unless it passed", check, expected)
			}
		}
	}
}

func TestReadFreeBytes(t *testing.T) {
	if freeBytes, err := ReadFreeBytes(t.TempDir()); err != nil || freeBytes == 0 {
		t.Errorf("got %d free bytes and error %v", freeBytes, err)
	}
}
