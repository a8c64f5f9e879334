// Package doctor grades measurements of a node's environment.
// Every result other than a pass says what the operator should do.
package doctor

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tuvara-chain/tuvara/api"
)

const (
	// The database grows in steps of up to 16 MiB, and the first write that fails stops the node.
	minFreeBytes  = 256 << 20
	warnFreeBytes = 2 << 30

	// Clock skew delays this node's beacon partial signatures by the same time. Beyond the default
	// dealing window, its dealing misses the agreed set.
	warnClockSkew = time.Second
	maxClockSkew  = 10 * time.Second
)

// grade returns a check that has action unless it passes.
func grade(name string, failed, warned bool, detail, action string) api.Check {
	switch {
	case failed:
		return api.Check{Name: name, Result: api.CheckFailed, Detail: detail, Action: action}
	case warned:
		return api.Check{Name: name, Result: api.CheckWarning, Detail: detail, Action: action}
	}
	return api.Check{Name: name, Result: api.CheckPassed, Detail: detail}
}

// CheckReadiness grades the node's own readiness.
func CheckReadiness(status api.Status) api.Check {
	check := api.Check{Name: "readiness", Result: api.CheckWarning, Detail: status.Reason}
	switch {
	case status.Ready:
		check.Result, check.Detail = api.CheckPassed, "the node is registered and active"
	case status.Standby:
		check.Action = "Stop the other process if this one should be active; this one then takes over."
	case status.CatchingUp:
		check.Action = "Wait, or run `tuvara ceremony` to see which members this node cannot reach."
	default:
		check.Result = api.CheckFailed
		check.Action = "Register the validator on the chain, and check that the chain node calls PUT /v1/validators."
	}
	return check
}

// CheckKeyFile checks that the key file still exists and that only its owner can access it.
func CheckKeyFile(path string) api.Check {
	const name = "key_file"
	info, err := os.Stat(path)
	if err != nil {
		return api.Check{Name: name, Result: api.CheckFailed, Detail: err.Error(), Action: "Restore the key file from a backup before the node restarts."}
	}
	mode := info.Mode().Perm()
	return grade(name, mode&0o027 != 0, mode&0o077 != 0, fmt.Sprintf("the key file has mode %04o", mode),
		fmt.Sprintf("Run `chmod 600` on %q. Replace the key if another user may have read it.", path))
}

// ReadFreeBytes returns the space that an unprivileged process can use on the file system of directory.
func ReadFreeBytes(directory string) (uint64, error) {
	var stats unix.Statfs_t
	if err := unix.Statfs(directory, &stats); err != nil {
		return 0, fmt.Errorf("statfs %q: %w", directory, err)
	}
	return stats.Bavail * uint64(stats.Bsize), nil
}

// CheckDiskSpace grades the result of ReadFreeBytes.
func CheckDiskSpace(freeBytes uint64, err error) api.Check {
	const name = "disk_space"
	if err != nil {
		return api.Check{Name: name, Result: api.CheckFailed, Detail: err.Error(), Action: "Check that the data directory is still mounted."}
	}
	return grade(name, freeBytes < minFreeBytes, freeBytes < warnFreeBytes,
		fmt.Sprintf("%.1f GiB are free in the data directory", float64(freeBytes)/(1<<30)),
		"Free disk space or lower --retain-epochs. The node stops when a write fails.")
}

// CheckClock grades the difference between the node's clock and those of its peers.
func CheckClock(status api.Status) api.Check {
	const name = "clock"
	if status.GossipPeerCount+status.MeshPeerCount == 0 {
		return reportMissingPeers(name)
	}
	skew := time.Duration(status.ClockSkewSeconds * float64(time.Second)).Abs().Round(time.Millisecond)
	return grade(name, skew > maxClockSkew, skew > warnClockSkew,
		fmt.Sprintf("the clock differs from the median of the peers by %s", skew),
		"Enable time synchronization, for example with `timedatectl set-ntp true`.")
}

// CheckReachability grades how many of the asked peers completed a handshake at the advertised addresses.
func CheckReachability(addresses []string, askedCount, reachedCount int) api.Check {
	const name = "reachability"
	if askedCount == 0 {
		return reportMissingPeers(name)
	}
	return grade(name, reachedCount == 0, reachedCount < askedCount,
		fmt.Sprintf("%d of %d peers reached this node at %s", reachedCount, askedCount, strings.Join(addresses, ", ")),
		"Open the TCP port in the firewall, forward it through any NAT, or correct --advertise.")
}

func reportMissingPeers(name string) api.Check {
	return api.Check{Name: name, Result: api.CheckFailed, Detail: "no peer is connected to measure against",
		Action: "Check that outbound TCP is allowed, and pass a running validator with --seed."}
}

// CheckCPU grades the projected verification time of memberCount dealings against the ceremony timeout.
// It warns above half of the timeout, where the pacer leaves idle priority and competes with the chain node.
func CheckCPU(memberCount int, projected, timeout time.Duration) api.Check {
	return grade("cpu", projected >= timeout, projected > timeout/2,
		fmt.Sprintf("verifying %d dealings is projected to take %s of the %s timeout", memberCount, projected.Round(time.Millisecond), timeout),
		"Raise --workers or --cpu-limit, or give the node more CPU.")
}
