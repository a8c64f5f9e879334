package faults

import (
	"context"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
	"github.com/tuvara-chain/tuvara/internal/testnet/observer"
)

// timeSlice is how long a group of members runs before its phases are read.
const timeSlice = 20 * time.Millisecond

// stepToComplaintAgreement returns with all members paused, the first of them in the second agreement. That agreement
// can finish before its event reaches the observer. So from the reporting phase on only f members run at a time, and
// their phases are read before the next f run. The pauses are not recorded as faults, and so excuse nothing.
func (s *script) stepToComplaintAgreement(ctx context.Context) error {
	if err := s.watch.WaitForPhase(ctx, s.members, api.PhaseReporting); err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, s.getDeadline())
	defer cancel()
	s.launcher.Pause(s.members...)
	for {
		for remaining := s.members; len(remaining) > 0; {
			group := s.weights.SelectAtMost(remaining, s.faultLimit)
			remaining = manifest.Subtract(remaining, group)
			hasReached, err := s.runTimeSlice(ctx, group, api.PhaseComplaintAgreement)
			if err != nil {
				s.launcher.Resume(s.members...)
				return err
			}
			if hasReached {
				return nil
			}
		}
	}
}

// runTimeSlice resumes group briefly, and reports whether one of its members has reached phase.
func (s *script) runTimeSlice(ctx context.Context, group []manifest.Node, phase api.Phase) (bool, error) {
	s.launcher.Resume(group...)
	defer s.launcher.Pause(group...)
	if err := observer.Sleep(ctx, timeSlice); err != nil {
		return false, err
	}
	return s.watch.HasReachedPhase(ctx, group, phase)
}
