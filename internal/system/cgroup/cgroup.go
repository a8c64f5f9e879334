// Package cgroup reads the limits of this process's control groups, in version 1 or 2. A group's ancestors limit it
// too. On a system without control groups there are no limits.
package cgroup

import (
	"fmt"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"time"
)

// Hierarchy is the root of a file system that has proc/self/cgroup and sys/fs/cgroup.
type Hierarchy string

// System is this machine's Hierarchy.
const System Hierarchy = "/"

// group is a control group's path below the mount point of a controller. The controller is empty in version 2.
type group struct {
	hierarchy        Hierarchy
	controller, path string
}

// listGroups returns this process's groups that can have controller's files, and their ancestors. Inside a container
// the deeper ones may not exist, and the mount point is the container's group.
func (h Hierarchy) listGroups(controller string) (groups []group) {
	memberships, _ := os.ReadFile(path.Join(string(h), "proc/self/cgroup"))
	for line := range strings.Lines(string(memberships)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3) // hierarchy ID, controllers, path
		if len(fields) != 3 || (fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), controller)) {
			continue
		}
		for current, previous := fields[2], ""; current != previous; current, previous = path.Dir(current), current {
			groups = append(groups, group{h, fields[1], current})
		}
	}
	return groups
}

// readFile returns an empty string if the file is absent.
func (g group) readFile(name string) string {
	content, _ := os.ReadFile(path.Join(string(g.hierarchy), "sys/fs/cgroup", g.controller, g.path, name))
	return string(content)
}

// ReadLimit returns the lowest number in a file such as "pids.max", or math.MaxInt64.
func (h Hierarchy) ReadLimit(fileName string) int64 {
	lowest := int64(math.MaxInt64)
	controller, _, _ := strings.Cut(fileName, ".")
	for _, group := range h.listGroups(controller) {
		var limit int64
		if _, err := fmt.Sscan(group.readFile(fileName), &limit); err == nil {
			lowest = min(lowest, limit)
		}
	}
	return lowest
}

// CountFreeTasks returns how many more processes and threads all of this process's groups admit, or math.MaxInt64.
func (h Hierarchy) CountFreeTasks() int64 {
	lowest := int64(math.MaxInt64)
	for _, group := range h.listGroups("pids") {
		var limit, usage int64
		if _, err := fmt.Sscan(group.readFile("pids.max")+group.readFile("pids.current"), &limit, &usage); err == nil {
			lowest = min(lowest, limit-usage)
		}
	}
	return lowest
}

// CPUQuota is the CPU bandwidth that all processes of one group share.
type CPUQuota struct {
	// Cores is the CPU time allowed per wall time.
	Cores float64
	group group
}

// ListCPUQuotas returns every quota that applies to this process.
func (h Hierarchy) ListCPUQuotas() (quotas []CPUQuota) {
	for _, group := range h.listGroups("cpu") {
		var runtime, period float64
		// A group has either the first file or the other two.
		text := group.readFile("cpu.max") + group.readFile("cpu.cfs_quota_us") + group.readFile("cpu.cfs_period_us")
		if _, err := fmt.Sscan(text, &runtime, &period); err == nil && runtime > 0 {
			quotas = append(quotas, CPUQuota{Cores: runtime / period, group: group})
		}
	}
	return quotas
}

// ReadUsage returns the CPU time that the group has used, or 0 if the kernel does not account it.
func (q CPUQuota) ReadUsage() time.Duration {
	var usage int64
	if q.group.controller == "" {
		_, _ = fmt.Sscanf(q.group.readFile("cpu.stat"), "usage_usec %d", &usage)
		return time.Duration(usage) * time.Microsecond
	}
	q.group.controller = "cpuacct"
	_, _ = fmt.Sscan(q.group.readFile("cpuacct.usage"), &usage)
	return time.Duration(usage)
}
