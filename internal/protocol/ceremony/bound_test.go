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
	for lastRound, hopCount := range map[int]int{4: 75, 13: 721, 99: 3225} {
		bound := ComputeDelayBound(announcement, network, 240*time.Millisecond, 10*time.Millisecond, lastRound)
		if expected := 40*time.Second + time.Duration(hopCount)*hopTime; bound != expected {
			t.Errorf("bound for round %d is %v, expected %v", lastRound, bound, expected)
		}
	}
}
