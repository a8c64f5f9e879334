//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

const (
	nodeGroup, coTenantGroup = "node", "co-tenant"
	// quotaPeriod is the kernel's default.
	quotaPeriod = 100 * time.Millisecond
)

// cgroups holds a trial's parent cgroup in each hierarchy. It is empty if the processes stay in the caller's.
type cgroups []string

func createGroups(core int) (groups cgroups, err error) {
	if *placement == "core" {
		return nil, nil
	}
	if *placement != "quota" && *placement != "core-across-cgroups" {
		return nil, fmt.Errorf("-placement %q is unknown; see -help", *placement)
	}
	controllers, quotaFile := []string{""}, "cpu.max"
	if _, err := os.Stat("/sys/fs/cgroup/cpu"); err == nil {
		controllers, quotaFile = []string{"cpu", "cpuacct"}, "cpu.cfs_quota_us"
	}
	for _, controller := range controllers {
		parent := filepath.Join("/sys/fs/cgroup", controller, fmt.Sprintf("tuvara-pacing-%d-%d", os.Getpid(), core))
		groups = append(groups, parent)
		err = errors.Join(err, os.MkdirAll(filepath.Join(parent, nodeGroup), 0o755), os.MkdirAll(filepath.Join(parent, coTenantGroup), 0o755))
	}
	if *placement == "quota" {
		err = errors.Join(err, os.WriteFile(filepath.Join(groups[0], quotaFile), fmt.Append(nil, quotaPeriod.Microseconds()), 0))
	}
	return groups, err
}

// start lets a shell join the cgroups, so that the program is in them from its first instruction.
func (g cgroups) start(command *exec.Cmd, name string, core int) error {
	var script strings.Builder
	for _, parent := range g {
		fmt.Fprintf(&script, "echo $$ >%s/%s/cgroup.procs && ", parent, name)
	}
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", script.String() + `exec "$0" "$@"`}, command.Args...)
	if *placement == "quota" {
		return processes.Start(command)
	}
	return startPinned(command, core)
}

// remove waits for the node's burn processes, which exit after it.
func (g cgroups) remove() {
	for _, parent := range g {
		for _, name := range []string{nodeGroup, coTenantGroup, ""} {
			for errors.Is(os.Remove(filepath.Join(parent, name)), syscall.EBUSY) {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
}
