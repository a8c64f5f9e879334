package chain

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const scheduleDomain = "tuvara/schedule/v1"

// Schedule lets every node derive the same announcements without a chain.
//
// The ceremony of epoch e (from 1) starts at GenesisTime + (e-1)*EpochLength,
// and the epoch starts at that ceremony's deadline. The committee is a window
// over the validators shuffled by Seed, which advances by a third of its size
// each epoch.
type Schedule struct {
	GenesisTime time.Time
	// Seed is any text; letter case and surrounding space are ignored.
	Seed            string
	CommitteeSize   int
	EpochLength     time.Duration
	CeremonyTimeout time.Duration
	// ProtocolVersion is that of every announcement; 0 selects version 1.
	ProtocolVersion uint32
	// Dealers is that of every announcement, in which all members have the weight 1. It requires version 3.
	Dealers Dealers
}

// applyDefaults returns a copy with defaults, a UTC time and a canonical seed.
func (s *Schedule) applyDefaults() *Schedule {
	schedule := &Schedule{
		GenesisTime:     s.GenesisTime.UTC(),
		Seed:            strings.ToLower(strings.TrimSpace(s.Seed)),
		CommitteeSize:   cmp.Or(s.CommitteeSize, DefaultCommitteeSize),
		EpochLength:     cmp.Or(s.EpochLength, DefaultEpochLength),
		CeremonyTimeout: cmp.Or(s.CeremonyTimeout, DefaultCeremonyTimeout),
		ProtocolVersion: cmp.Or(s.ProtocolVersion, ProtocolVersion),
		Dealers:         s.Dealers,
	}
	if s.ProtocolVersion >= ProtocolVersion3 {
		schedule.Dealers = cmp.Or(s.Dealers, DealersAll)
	}
	return schedule
}

func (s *Schedule) normalize(validatorCount int) (*Schedule, error) {
	schedule := s.applyDefaults()
	if err := cmp.Or(
		validateTime("schedule.genesis_time", schedule.GenesisTime),
		validateDuration("schedule.epoch_length", schedule.EpochLength),
		validateDuration("schedule.ceremony_timeout", schedule.CeremonyTimeout),
		validateProtocolVersion("schedule.protocol_version", schedule.ProtocolVersion),
		validateDealers("schedule.dealers", schedule.Dealers, schedule.ProtocolVersion),
	); err != nil {
		return nil, err
	}
	maxSize := GetMaxCommitteeSize(schedule.ProtocolVersion)
	if size := schedule.CommitteeSize; size < MinCommitteeSize || size > min(maxSize, validatorCount) {
		return nil, fmt.Errorf("schedule.committee_size is %d, expected %d to %d and at most the %d validators (the default is %d)",
			size, MinCommitteeSize, maxSize, validatorCount, DefaultCommitteeSize)
	}
	if schedule.CeremonyTimeout > schedule.EpochLength {
		return nil, fmt.Errorf("schedule.ceremony_timeout %s exceeds schedule.epoch_length %s", schedule.CeremonyTimeout, schedule.EpochLength)
	}
	return schedule, nil
}

// ScheduledAnnouncements returns the normalized announcements of the epoch that
// is active at now, if any, and of the epoch after it, and the time at which the
// result next changes. Without a schedule it returns nil and the zero time. The
// network must be valid. The cost does not depend on the epoch number.
func (n *Network) ScheduledAnnouncements(now time.Time) (announcements []*Announcement, next time.Time) {
	if n.Schedule == nil {
		return nil, time.Time{}
	}
	schedule := n.Schedule.applyDefaults()
	shuffled := shuffleValidators(n.Validators, schedule.Seed)
	var activeEpoch uint64
	if elapsed := now.Sub(schedule.GenesisTime.Add(schedule.CeremonyTimeout)); elapsed >= 0 {
		activeEpoch = uint64(elapsed/schedule.EpochLength) + 1
		announcements = append(announcements, n.buildAnnouncement(activeEpoch, shuffled))
	}
	upcoming := n.buildAnnouncement(activeEpoch+1, shuffled)
	return append(announcements, upcoming), upcoming.EpochStart
}

// DeriveAnnouncement returns the normalized announcement that the schedule gives
// epoch, which may be untrusted. The network must be valid.
func (n *Network) DeriveAnnouncement(epoch uint64) (*Announcement, error) {
	if n.Schedule == nil {
		return nil, errors.New("the network file has no schedule")
	}
	schedule := n.Schedule.applyDefaults()
	lastStart := time.Date(maxYear+1, time.January, 1, 0, 0, 0, -1, time.UTC).Add(-schedule.CeremonyTimeout)
	var lastEpoch uint64
	if span := lastStart.Sub(schedule.GenesisTime); span >= 0 {
		lastEpoch = uint64(span/schedule.EpochLength) + 1
	}
	if epoch < 1 || epoch > lastEpoch {
		return nil, fmt.Errorf("epoch is %d, expected 1 to %d, the schedule's last epoch in the year %d", epoch, lastEpoch, maxYear)
	}
	return n.buildAnnouncement(epoch, shuffleValidators(n.Validators, schedule.Seed)), nil
}

func (n *Network) buildAnnouncement(epoch uint64, shuffled []Validator) *Announcement {
	s := n.Schedule.applyDefaults()
	firstIndex := int((epoch-1)%uint64(len(shuffled))) * (s.CommitteeSize / 3)
	members := make([]Validator, s.CommitteeSize)
	for index := range members {
		members[index] = shuffled[(firstIndex+index)%len(shuffled)]
	}
	start := s.GenesisTime.Add(time.Duration(epoch-1) * s.EpochLength)
	deadline := start.Add(s.CeremonyTimeout)
	announcement := Announcement{
		Epoch: epoch, Members: members, CeremonyStart: start, CeremonyDeadline: deadline, EpochStart: deadline,
		ProtocolVersion: s.ProtocolVersion, Dealers: s.Dealers,
	}
	if s.ProtocolVersion >= ProtocolVersion2 {
		announcement.BeaconPeriod = BeaconPeriod(cmp.Or(n.BeaconPeriod, DefaultBeaconPeriod))
	}
	return announcement.applyDefaults()
}

// shuffleValidators sorts by a hash of seed and ID, so the result does not
// depend on the order of the network file.
func shuffleValidators(validators []Validator, seed string) []Validator {
	seedHash := Hash(sha256.Sum256([]byte(seed)))
	ranks := make(map[ValidatorID]Hash, len(validators))
	for _, validator := range validators {
		ranks[validator.ID] = sha256.Sum256(joinUnderDomain(scheduleDomain, seedHash[:], validator.ID[:]))
	}
	shuffled := slices.Clone(validators)
	slices.SortFunc(shuffled, func(left, right Validator) int {
		leftRank, rightRank := ranks[left.ID], ranks[right.ID]
		return bytes.Compare(leftRank[:], rightRank[:])
	})
	return shuffled
}
