package cgroup

import (
	"os"
	"testing"
	"testing/fstest"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestLimitsOfAncestorsApply(t *testing.T) {
	for name, files := range map[string]map[string]string{
		"slice in version 2": {
			"proc/self/cgroup":                             "0::/a.slice/b.service\n",
			"sys/fs/cgroup/a.slice/b.service/cpu.max":      "max 100000\n",
			"sys/fs/cgroup/a.slice/b.service/pids.max":     "90\n",
			"sys/fs/cgroup/a.slice/cpu.max":                "150000 100000\n",
			"sys/fs/cgroup/a.slice/cpu.stat":               "usage_usec 7000\nuser_usec 5000\n",
			"sys/fs/cgroup/a.slice/b.service/pids.current": "5\n",
			"sys/fs/cgroup/a.slice/pids.current":           "30\n",
			"sys/fs/cgroup/a.slice/pids.max":               "80\n",
		},
		"container in version 1": {
			"proc/self/cgroup":                            "3:pids:/docker/c\n2:cpu,cpuacct:/docker/c\n",
			"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us":  "75000\n",
			"sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us": "50000\n",
			"sys/fs/cgroup/cpuacct/cpuacct.usage":         "7000000\n",
			"sys/fs/cgroup/pids/pids.current":             "30\n",
			"sys/fs/cgroup/pids/pids.max":                 "80\n",
		},
	} {
		tree, hierarchy := fstest.MapFS{}, Hierarchy(t.TempDir())
		for path, content := range files {
			tree[path] = &fstest.MapFile{Data: []byte(content)}
		}
		require.NoError(t, os.CopyFS(string(hierarchy), tree))
		if quotas := hierarchy.ListCPUQuotas(); len(quotas) != 1 || quotas[0].Cores != 1.5 || quotas[0].ReadUsage() != 7*time.Millisecond {
			t.Errorf("%s: quotas are %+v, expected one of 1.5 cores with 7ms used", name, quotas)
		}
		if count := hierarchy.CountFreeTasks(); count != 50 {
			t.Errorf("%s: %d tasks are free, expected 50", name, count)
		}
		if limit := hierarchy.ReadLimit("pids.max"); limit != 80 {
			t.Errorf("%s: pids.max is %d, expected 80", name, limit)
		}
	}
}
