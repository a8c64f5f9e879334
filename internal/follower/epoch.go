package follower

import (
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
)

// stalePeriodCount is the age, in periods, above which a clock-paced round is no longer the latest, as on a validator.
const stalePeriodCount = 2

// epochState is what the follower has verified and stored of one epoch. The archive replaces it and never changes it.
type epochState struct {
	number   uint64
	groupKey chain.Point
	// ceremonyID, start and period are zero while nothing proves them, which happens only in the trusted key's epoch.
	ceremonyID chain.Hash
	start      time.Time
	period     chain.BeaconPeriod
	// handovers lead to this epoch, and ascend by their previous epoch.
	handovers []api.Handover
	// successor is one of the next higher epoch's handovers, or nil.
	successor    *api.Handover
	announcement *chain.Announcement
	// info is nil until the chain ID and the schedule are proven.
	info         *api.BeaconInfo
	highestRound uint64
	// newest is highestRound, unless its record is damaged.
	newest   api.Round
	isPruned bool
}

func (e *epochState) hasSchedule() bool { return e.period > 0 }

func (e *epochState) getSchedule() beacon.Schedule {
	return beacon.Schedule{Start: e.start, Period: time.Duration(e.period)}
}

// needsAnnouncement reports whether the announcement could complete drand's info, here or on a follower of this follower.
func (e *epochState) needsAnnouncement() bool {
	return e.announcement == nil && e.ceremonyID != chain.Hash{} && e.period != chain.ChainPaced && !e.isPruned
}

// buildRound derives all fields that the signature does not cover, so that no upstream can choose them.
func (e *epochState) buildRound(round uint64, signature beacon.Signature) api.Round {
	built := api.Round{Epoch: e.number, Round: round, Randomness: signature.Randomness(), Signature: signature}
	if e.hasSchedule() {
		built.Time = e.getSchedule().GetDueTime(round).UTC()
	}
	return built
}

// getDueRound returns the highest round that a signature or the schedule shows to be due.
func (e *epochState) getDueRound(now time.Time) uint64 {
	switch {
	case !e.hasSchedule(), e.successor != nil && e.successor.BeaconPeriod == chain.ChainPaced:
		return e.highestRound
	case e.successor != nil:
		now = e.successor.EpochStart.Add(-time.Nanosecond)
	}
	return max(e.highestRound, e.getSchedule().GetCurrentRound(now))
}

// getStaleTime returns when the highest round of an epoch with a schedule becomes too old.
func (e *epochState) getStaleTime() time.Time {
	return e.getSchedule().GetDueTime(max(e.highestRound, 1) + stalePeriodCount)
}
