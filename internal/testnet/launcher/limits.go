package launcher

import (
	"errors"
	"fmt"
	"math"

	"golang.org/x/sys/unix"
)

// Estimates of what a network needs.
const (
	mebibyte = 1 << 20
	// Each node needs baseMemory and memoryPerRecord for each validator; a member also memoryPerMeshPeer for each member.
	baseMemory        = 12 * mebibyte
	memoryPerRecord   = 4 << 10
	memoryPerMeshPeer = 384 << 10
	// threadsPerNode is in addition to GOMAXPROCS. A member needs as many again for its verification worker.
	threadsPerNode = 6
	// descriptorsPerNode counts the launcher's process handle and pipe, and the observer's API connections.
	descriptorsPerNode = 4
	baseDescriptors    = 128

	unlimited = math.MaxInt64
)

// resources holds an amount of each resource that limits the size of a network.
type resources struct {
	descriptorCount, memoryBytes, processCount, threadCount int64
}

// CheckLimits returns an error that names each limit of this machine that nodeCount nodes, of which
// memberCount are in a committee, would exceed.
func CheckLimits(nodeCount, memberCount int) error {
	return compareResources(nodeCount, estimateResources(nodeCount, memberCount), readAvailableResources())
}

func estimateResources(nodeCount, memberCount int) resources {
	nodes, members := int64(nodeCount), int64(memberCount)
	return resources{
		descriptorCount: baseDescriptors + descriptorsPerNode*nodes,
		memoryBytes:     nodes*(baseMemory+memoryPerRecord*nodes) + members*members*memoryPerMeshPeer,
		processCount:    nodes + members,
		threadCount:     (nodes + members) * int64(threadsPerNode+divideCores(nodeCount)),
	}
}

func compareResources(nodeCount int, required, available resources) error {
	compare := func(required, available int64, unit, remedy string) error {
		if required <= available {
			return nil
		}
		return fmt.Errorf("%d nodes need about %d %s, but %d are available: run fewer validators or %s",
			nodeCount, required, unit, available, remedy)
	}
	return errors.Join(
		compare(required.descriptorCount, available.descriptorCount, "file descriptors", "raise the limit with `ulimit -n`"),
		compare(required.memoryBytes/mebibyte, available.memoryBytes/mebibyte, "MiB of memory", "free memory"),
		compare(required.processCount, available.processCount, "processes", "raise the limit with `ulimit -u`"),
		compare(required.threadCount, available.threadCount, "threads", "raise kernel.pid_max, `ulimit -u` and the cgroup's pids.max"),
	)
}

// readResourceLimit returns the soft limit of resource. The Go runtime has already raised that of RLIMIT_NOFILE.
func readResourceLimit(resource int) int64 {
	var limit unix.Rlimit
	if err := unix.Getrlimit(resource, &limit); err != nil {
		return unlimited
	}
	return int64(min(limit.Cur, unlimited))
}
