package chain

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/internal/strictjson"
)

// Announcement is the chain's finalized description of one epoch.
type Announcement struct {
	Epoch uint64 `json:"epoch"`
	// Members is the committee. Members[i] has the position i+1, and its shares follow those of Members[i-1].
	Members []Validator `json:"members"`
	// Weights has the number of shares of each member, which is members[].weight in JSON.
	// Nil selects 1 for each, and is required before version 3.
	Weights          []int     `json:"-"`
	CeremonyStart    time.Time `json:"ceremony_start"`
	CeremonyDeadline time.Time `json:"ceremony_deadline"`
	EpochStart       time.Time `json:"epoch_start"`
	// Threshold is the number of shares that a signature needs; 0 selects W-2f.
	Threshold int `json:"threshold,omitempty"`
	// ProtocolVersion selects the ceremony protocol; 0 selects version 1.
	ProtocolVersion uint32 `json:"protocol_version,omitempty"`
	// BeaconPeriod is required from version 2, and must be 0 in version 1.
	BeaconPeriod BeaconPeriod `json:"beacon_period,omitempty"`
	// AnnouncedAt is when the chain decided the announcement. The zero time selects
	// CeremonyStart, and is required before version 3.
	AnnouncedAt time.Time `json:"announced_at,omitzero"`
	// Dealers must be empty before version 3, where that selects [DealersAll].
	Dealers Dealers `json:"dealers,omitempty"`
}

type memberJSON struct {
	ID            string `json:"id"`
	EncryptionKey string `json:"encryption_key"`
	Weight        *int   `json:"weight,omitempty"`
}

type announcementJSON struct {
	Epoch            *uint64      `json:"epoch"`
	Members          []memberJSON `json:"members"`
	CeremonyStart    string       `json:"ceremony_start"`
	CeremonyDeadline string       `json:"ceremony_deadline"`
	EpochStart       string       `json:"epoch_start"`
	Threshold        *int         `json:"threshold"`
	ProtocolVersion  *uint32      `json:"protocol_version"`
	BeaconPeriod     *string      `json:"beacon_period"`
	AnnouncedAt      *string      `json:"announced_at"`
	Dealers          *string      `json:"dealers"`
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

// MarshalJSON returns the form that [ParseAnnouncement] accepts.
func (a Announcement) MarshalJSON() ([]byte, error) {
	members := make([]memberJSON, len(a.Members))
	for index, member := range a.Members {
		members[index] = memberJSON{ID: member.ID.String(), EncryptionKey: member.EncryptionKey.String()}
		if index < len(a.Weights) {
			members[index].Weight = &a.Weights[index]
		}
	}
	// The conversion drops this method, and the outer fields hide those of the same name.
	type fields Announcement
	return json.Marshal(struct {
		Epoch   uint64       `json:"epoch"`
		Members []memberJSON `json:"members"`
		fields
	}{a.Epoch, members, fields(a)})
}

func (d *announcementJSON) parseFields(epoch uint64) (announcement *Announcement, err error) {
	announcement = &Announcement{Epoch: epoch}
	err = cmp.Or(
		d.parseMembers(announcement),
		decodeTime("ceremony_start", d.CeremonyStart, &announcement.CeremonyStart),
		decodeTime("ceremony_deadline", d.CeremonyDeadline, &announcement.CeremonyDeadline),
		decodeTime("epoch_start", d.EpochStart, &announcement.EpochStart),
		decodeInteger("threshold", d.Threshold, &announcement.Threshold),
		decodeInteger("protocol_version", d.ProtocolVersion, &announcement.ProtocolVersion),
		decodeDealers("dealers", d.Dealers, &announcement.Dealers),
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
	if d.AnnouncedAt != nil {
		// Normalize would take the year 1 for an absent field.
		err := cmp.Or(decodeTime("announced_at", *d.AnnouncedAt, &announcement.AnnouncedAt), validateTime("announced_at", announcement.AnnouncedAt))
		if err != nil {
			return nil, err
		}
	}
	return announcement.Normalize()
}

func (d *announcementJSON) parseMembers(announcement *Announcement) error {
	protocolVersion := uint32(ProtocolVersion)
	if d.ProtocolVersion != nil {
		protocolVersion = *d.ProtocolVersion
	}
	validators := make([]validatorJSON, len(d.Members))
	for index, member := range d.Members {
		validators[index] = validatorJSON{ID: member.ID, EncryptionKey: member.EncryptionKey}
		if member.Weight == nil {
			continue
		}
		if protocolVersion < ProtocolVersion3 {
			return newVersion3FieldError(fmt.Sprintf("members[%d].weight", index), *member.Weight, protocolVersion)
		}
		if announcement.Weights == nil {
			announcement.Weights = slices.Repeat([]int{1}, len(d.Members))
		}
		announcement.Weights[index] = *member.Weight
	}
	return decodeValidators("members", validators, &announcement.Members)
}

// Normalize returns a validated deep copy with defaults filled in and UTC times.
func (a *Announcement) Normalize() (*Announcement, error) {
	normalized := a.applyDefaults()
	if err := normalized.validate(); err != nil {
		return nil, err
	}
	normalized.Members = slices.Clone(a.Members)
	normalized.Weights = slices.Clone(normalized.Weights)
	return normalized, nil
}

// applyDefaults returns a copy, sharing Members and Weights, with defaults and UTC times.
func (a *Announcement) applyDefaults() *Announcement {
	result := &Announcement{
		Epoch:            a.Epoch,
		Members:          a.Members,
		CeremonyStart:    a.CeremonyStart.UTC(),
		CeremonyDeadline: a.CeremonyDeadline.UTC(),
		EpochStart:       a.EpochStart.UTC(),
		Threshold:        cmp.Or(a.Threshold, a.minThreshold()),
		ProtocolVersion:  cmp.Or(a.ProtocolVersion, ProtocolVersion),
		BeaconPeriod:     a.BeaconPeriod,
		Weights:          a.Weights,
		AnnouncedAt:      a.AnnouncedAt.UTC(),
		Dealers:          a.Dealers,
	}
	if a.ProtocolVersion >= ProtocolVersion3 {
		result.AnnouncedAt = a.AnnouncementTime().UTC()
		result.Dealers = cmp.Or(a.Dealers, DealersAll)
		if len(a.Weights) == 0 {
			result.Weights = slices.Repeat([]int{1}, len(a.Members))
		}
	}
	return result
}

func (a *Announcement) validate() error {
	if err := cmp.Or(
		validateValidators("members", a.Members, MinCommitteeSize, GetMaxCommitteeSize(a.ProtocolVersion)),
		validateTime("ceremony_start", a.CeremonyStart),
		validateTime("ceremony_deadline", a.CeremonyDeadline),
		validateTime("epoch_start", a.EpochStart),
		validateProtocolVersion("protocol_version", a.ProtocolVersion),
		a.validateBeaconPeriod(),
		a.validateWeights(),
		a.validateAnnouncedAt(),
		validateDealers("dealers", a.Dealers, a.ProtocolVersion),
	); err != nil {
		return err
	}
	switch {
	case !a.CeremonyStart.Before(a.CeremonyDeadline):
		return fmt.Errorf("ceremony_deadline %s is not after ceremony_start %s", formatTime(a.CeremonyDeadline), formatTime(a.CeremonyStart))
	case a.EpochStart.Before(a.CeremonyDeadline):
		return fmt.Errorf("epoch_start %s is before ceremony_deadline %s", formatTime(a.EpochStart), formatTime(a.CeremonyDeadline))
	case a.Threshold < a.minThreshold() || a.Threshold > a.Quorum():
		return fmt.Errorf("threshold is %d, expected %d to %d for %d members of total weight %d",
			a.Threshold, a.minThreshold(), a.Quorum(), len(a.Members), a.TotalWeight())
	}
	return nil
}

func validateProtocolVersion(field string, version uint32) error {
	if version < ProtocolVersion || version > ProtocolVersion3 {
		return fmt.Errorf("%s is %d, but this release supports only %d to %d", field, version, ProtocolVersion, ProtocolVersion3)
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

// NeedsInclusion reports whether the epoch's handover waits until a node's own chain node has sent it the success certificate.
// A chain-paced epoch's first round proves instead that the chain has adopted it.
func (a *Announcement) NeedsInclusion() bool {
	return a.ProtocolVersion >= ProtocolVersion3 && !a.IsChainPaced()
}

func (a *Announcement) validateAnnouncedAt() error {
	switch {
	case a.AnnouncedAt.IsZero():
		return nil
	case a.ProtocolVersion < ProtocolVersion3:
		return newVersion3FieldError("announced_at", formatTime(a.AnnouncedAt), a.ProtocolVersion)
	case a.AnnouncedAt.After(a.CeremonyStart):
		return fmt.Errorf("announced_at %s is after ceremony_start %s", formatTime(a.AnnouncedAt), formatTime(a.CeremonyStart))
	}
	return validateTime("announced_at", a.AnnouncedAt)
}

// AnnouncementTime returns AnnouncedAt, or CeremonyStart if the announcement has none.
func (a *Announcement) AnnouncementTime() time.Time {
	if a.AnnouncedAt.IsZero() {
		return a.CeremonyStart
	}
	return a.AnnouncedAt
}
