package launcher

import (
	"fmt"
	"os"

	"github.com/prometheus/procfs"

	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

// ResetPeakMemory sets the peak resident size of node's process to the present one. If that fails, the peak stays higher.
func (l *Launcher) ResetPeakMemory(node manifest.Node) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", l.GetProcessID(node)), []byte("5"), 0)
}

// ReadPeakMemory returns the peak resident size of node's process in bytes, or 0 without a process or without Linux.
func (l *Launcher) ReadPeakMemory(node manifest.Node) uint64 {
	process, err := procfs.NewProc(l.GetProcessID(node))
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus()
	return status.VmHWM
}
