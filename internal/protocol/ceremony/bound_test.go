package ceremony

import (
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
)

// docs/design/guarantees.md states these figures.
func TestDelayBoundAt150Members(t *testing.T) {
	const hopTime = 357500 * time.Microsecond
	announcement := &chain.Announcement{Members: make([]chain.Validator, 150)}
	network := &chain.Network{DealingWindow: chain.DefaultDealingWindow, ComplaintWindow: chain.DefaultComplaintWindow}
	for lastView, hopCount := range map[int]int{4: 75, 13: 721, 99: 3225} {
		bound := ComputeDelayBound(announcement, network, 240*time.Millisecond, 10*time.Millisecond, lastView)
		if expected := 40*time.Second + time.Duration(hopCount)*hopTime; bound != expected {
			t.Errorf("bound for view %d is %v, expected %v", lastView, bound, expected)
		}
	}
}
