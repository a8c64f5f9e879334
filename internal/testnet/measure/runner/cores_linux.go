package runner

import (
	"fmt"
	"os/exec"
	"strconv"

	"golang.org/x/sys/unix"
)

// listCores returns the cores on which this process may run.
func listCores() ([]int, error) {
	if _, err := exec.LookPath("taskset"); err != nil {
		return nil, fmt.Errorf("pin the nodes to cores: %w; install util-linux", err)
	}
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	var cores []int
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

func getPinningCommand(core int) []string {
	return []string{"taskset", "--cpu-list", strconv.Itoa(core)}
}
