package gossipsim

import (
	"slices"
	"testing"
)

func TestIsolatedProcessStaysInStandby(t *testing.T) {
	w, old := startFailoverNetwork(t)
	spare := w.AddHost(old.Validator)
	spare.Start()
	requireOnlyActive(t, w, spare, old)
	w.Network.Partition([]int{old.Index}, slices.Delete(listIndexes(w.Hosts), old.Index, old.Index+1))
	requireStableStandby(t, w)
}
