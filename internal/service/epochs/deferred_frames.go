package epochs

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/wakeup"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// maxDeferredBytes bounds one member's deferred frames. It fits the largest reply to a fetch.
	maxDeferredBytes = 640 << 10
	// deferredFrameOverhead is the memory of a decoded frame beyond its encoded size.
	deferredFrameOverhead = 512
)

// deferredFrames holds the ceremony frames that wait for the disk: for their ceremony to load, or for the commit queue.
type deferredFrames struct {
	added wakeup.Signal

	mutex      sync.Mutex
	frames     []deferredFrame
	byteCounts map[chain.ValidatorID]int
}

type deferredFrame struct {
	peer  chain.ValidatorID
	frame *wire.CeremonyFrame
	size  int
}

func newDeferredFrames() *deferredFrames {
	return &deferredFrames{added: wakeup.NewSignal(), byteCounts: map[chain.ValidatorID]int{}}
}

// addFrame drops a frame that exceeds its sender's limit.
func (d *deferredFrames) addFrame(peer chain.ValidatorID, frame *wire.CeremonyFrame) {
	size := proto.Size(frame) + deferredFrameOverhead
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.byteCounts[peer]+size <= maxDeferredBytes {
		d.byteCounts[peer] += size
		d.frames = append(d.frames, deferredFrame{peer, frame, size})
		d.added.Send()
	}
}

// takeFrame removes the oldest frame, if there is one.
func (d *deferredFrames) takeFrame() (deferredFrame, bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.frames) == 0 {
		clear(d.byteCounts)
		return deferredFrame{}, false
	}
	oldest := d.frames[0]
	d.frames[0] = deferredFrame{}
	d.frames = d.frames[1:]
	d.byteCounts[oldest.peer] -= oldest.size
	return oldest, true
}
