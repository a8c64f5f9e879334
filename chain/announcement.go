package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/strictjson"
)

// Announcement is the chain's finalized description of one epoch.
type Announcement struct {
	Epoch uint64 `json:"epoch"`
	// Members is the committee. Members[i] has share index i+1.
	Members          []Validator `json:"members"`
	CeremonyStart    time.Time   `json:"ceremony_start"`
	CeremonyDeadline time.Time   `json:"ceremony_deadline"`
	EpochStart       time.Time   `json:"epoch_start"`
	// Threshold is the number of shares that a signature needs; 0 selects n-2f.
	Threshold int `json:"threshold,omitempty"`
	// ProtocolVersion selects the ceremony protocol; 0 selects version 1.
	ProtocolVersion uint32 `json:"protocol_version,omitempty"`
	// BeaconPeriod is required in version 2, and must be 0 in version 1.
	BeaconPeriod BeaconPeriod `json:"beacon_period,omitempty"`
}

type announcementJSON struct {
	Epoch            *uint64         `json:"epoch"`
	Members          []validatorJSON `json:"members"`
	CeremonyStart    string          `json:"ceremony_start"`
	CeremonyDeadline string          `json:"ceremony_deadline"`
	EpochStart       string          `json:"epoch_start"`
	Threshold        *int            `json:"threshold"`
	ProtocolVersion  *uint32         `json:"protocol_version"`
	BeaconPeriod     *string         `json:"beacon_period"`
}

// ParseAnnouncement decodes the body of PUT /v1/epochs/{epoch} with an added
// "epoch" field. The result is normalized.
func ParseAnnouncement(data []byte) (*Announcement, error) {
	document, err := strictjson.Decode[announcementJSON](data, MaxEpochBytes)
	if err != nil {
		return nil, err
	}
	if document.Epoch == nil {
		return nil, errors.New("epoch is missing")
	}
	return document.parseFields(*document.Epoch)
}

// ParseAnnouncementBody decodes the body of PUT /v1/epochs/{epoch}. An "epoch"
// field is optional and must equal epoch. The result is normalized.
func ParseAnnouncementBody(epoch uint64, data []byte) (*Announcement, error) {
	document, err := strictjson.Decode[announcementJSON](data, MaxEpochBytes)
	if err != nil {
		return nil, err
	}
	if document.Epoch != nil && *document.Epoch != epoch {
		return nil, fmt.Errorf("epoch is %d in the body, expected %d as in the path", *document.Epoch, epoch)
	}
	return document.parseFields(epoch)
}

// UnmarshalJSON is [ParseAnnouncement] for encoding/json.
func (a *Announcement) UnmarshalJSON(data []byte) error { return parseInto(a, data, ParseAnnouncement) }

func (d *announcementJSON) parseFields(epoch uint64) (announcement *Announcement, err error) {
	announcement = &Announcement{Epoch: epoch}
	err = cmp.Or(
		decodeValidators("members", d.Members, &announcement.Members),
		decodeTime("ceremony_start", d.CeremonyStart, &announcement.CeremonyStart),
		decodeTime("ceremony_deadline", d.CeremonyDeadline, &announcement.CeremonyDeadline),
		decodeTime("epoch_start", d.EpochStart, &announcement.EpochStart),
		decodeInteger("threshold", d.Threshold, &announcement.Threshold),
		decodeInteger("protocol_version", d.ProtocolVersion, &announcement.ProtocolVersion),
	)
	if err != nil {
		return nil, err
	}
	if d.BeaconPeriod != nil {
		announcement.BeaconPeriod, err = ParseBeaconPeriod(*d.BeaconPeriod)
		if err != nil {
			return nil, err
		}
	}
	return announcement.Normalize()
}

// Normalize returns a validated deep copy with defaults filled in and UTC times.
func (a *Announcement) Normalize() (*Announcement, error) {
	normalized := a.applyDefaults()
	if err := normalized.validate(); err != nil {
		return nil, err
	}
	normalized.Members = slices.Clone(a.Members)
	return normalized, nil
}

// applyDefaults returns a copy, sharing Members, with defaults and UTC times.
func (a *Announcement) applyDefaults() *Announcement {
	return &Announcement{
		Epoch:            a.Epoch,
		Members:          a.Members,
		CeremonyStart:    a.CeremonyStart.UTC(),
		CeremonyDeadline: a.CeremonyDeadline.UTC(),
		EpochStart:       a.EpochStart.UTC(),
		Threshold:        cmp.Or(a.Threshold, a.minThreshold()),
		ProtocolVersion:  cmp.Or(a.ProtocolVersion, ProtocolVersion),
		BeaconPeriod:     a.BeaconPeriod,
	}
}

func (a *Announcement) validate() error {
	if err := cmp.Or(
		validateValidators("members", a.Members, MinCommitteeSize, MaxCommitteeSize),
		validateTime("ceremony_start", a.CeremonyStart),
		validateTime("ceremony_deadline", a.CeremonyDeadline),
		validateTime("epoch_start", a.EpochStart),
		validateProtocolVersion("protocol_version", a.ProtocolVersion),
		a.validateBeaconPeriod(),
	); err != nil {
		return err
	}
	switch {
	case !a.CeremonyStart.Before(a.CeremonyDeadline):
		return fmt.Errorf("ceremony_deadline %s is not after ceremony_start %s", formatTime(a.CeremonyDeadline), formatTime(a.CeremonyStart))
	case a.EpochStart.Before(a.CeremonyDeadline):
		return fmt.Errorf("epoch_start %s is before ceremony_deadline %s", formatTime(a.EpochStart), formatTime(a.CeremonyDeadline))
	case a.Threshold < a.minThreshold() || a.Threshold > a.Quorum():
		return fmt.Errorf("threshold is %d, expected %d to %d for %d members", a.Threshold, a.minThreshold(), a.Quorum(), len(a.Members))
	}
	return nil
}

func validateProtocolVersion(field string, version uint32) error {
	if version != ProtocolVersion && version != ProtocolVersion2 {
		return fmt.Errorf("%s is %d, but this release supports only %d and %d", field, version, ProtocolVersion, ProtocolVersion2)
	}
	return nil
}

func (a *Announcement) validateBeaconPeriod() error {
	switch {
	case a.ProtocolVersion == ProtocolVersion && a.BeaconPeriod != 0:
		return fmt.Errorf("beacon_period %s requires protocol_version %d; version %d takes the period from the network file",
			a.BeaconPeriod, ProtocolVersion2, ProtocolVersion)
	case a.ProtocolVersion == ProtocolVersion || a.IsChainPaced():
		return nil
	case a.BeaconPeriod == 0:
		return fmt.Errorf("beacon_period is missing; protocol_version %d requires %q or a duration such as \"30s\"", a.ProtocolVersion, chainPacedText)
	}
	return validateClockPeriod(time.Duration(a.BeaconPeriod))
}

// IsChainPaced reports whether the chain, and not the clock, makes the epoch's rounds due.
func (a *Announcement) IsChainPaced() bool { return a.BeaconPeriod == ChainPaced }

// FaultLimit returns f = (n-1)/3, the number of faulty members tolerated.
func (a *Announcement) FaultLimit() int { return (len(a.Members) - 1) / 3 }

// Quorum returns q = n-f.
func (a *Announcement) Quorum() int { return len(a.Members) - a.FaultLimit() }

func (a *Announcement) minThreshold() int { return a.Quorum() - a.FaultLimit() }

// ShareIndex returns the share index of id, from 1, or 0 if it is not a member.
// It takes time linear in the committee size.
func (a *Announcement) ShareIndex(id ValidatorID) int {
	return 1 + slices.IndexFunc(a.Members, func(member Validator) bool { return member.ID == id })
}
