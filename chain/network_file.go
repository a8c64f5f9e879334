package chain

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/tuvara-chain/tuvara/internal/strictjson"
)

type networkJSON struct {
	ChainID               string          `json:"chain_id"`
	AllowPrivateAddresses bool            `json:"allow_private_addresses"`
	Validators            []validatorJSON `json:"validators"`
	Seeds                 []string        `json:"seeds"`
	DealingWindow         *string         `json:"dealing_window,omitempty"`
	ComplaintWindow       *string         `json:"complaint_window,omitempty"`
	BeaconPeriod          *string         `json:"beacon_period,omitempty"`
	Schedule              *scheduleJSON   `json:"schedule,omitempty"`
}

type scheduleJSON struct {
	GenesisTime     string  `json:"genesis_time"`
	Seed            string  `json:"seed"`
	CommitteeSize   *int    `json:"committee_size,omitempty"`
	EpochLength     *string `json:"epoch_length,omitempty"`
	CeremonyTimeout *string `json:"ceremony_timeout,omitempty"`
	ProtocolVersion *uint32 `json:"protocol_version,omitempty"`
	Dealers         *string `json:"dealers,omitempty"`
}

// LoadNetwork reads and parses the network file at path.
func LoadNetwork(path string) (*Network, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("network file: %w", err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxRegistryBytes+1))
	if err != nil {
		return nil, fmt.Errorf("network file: %w", err)
	}
	network, err := ParseNetwork(data)
	if err != nil {
		return nil, fmt.Errorf("network file %s: %w", path, err)
	}
	return network, nil
}

// ParseNetwork decodes a network file. The result is normalized.
func ParseNetwork(data []byte) (*Network, error) {
	document, err := strictjson.Decode[networkJSON](data, MaxRegistryBytes)
	if err != nil {
		return nil, err
	}
	network := &Network{ChainID: strings.TrimSpace(document.ChainID), AllowPrivateAddresses: document.AllowPrivateAddresses}
	err = cmp.Or(
		decodeValidators("validators", document.Validators, &network.Validators),
		decodeSeeds(document.Seeds, &network.Seeds),
		decodeDuration("dealing_window", document.DealingWindow, &network.DealingWindow),
		decodeDuration("complaint_window", document.ComplaintWindow, &network.ComplaintWindow),
		decodeDuration("beacon_period", document.BeaconPeriod, &network.BeaconPeriod),
	)
	if err != nil {
		return nil, err
	}
	if document.Schedule != nil {
		network.Schedule, err = parseSchedule(document.Schedule)
		if err != nil {
			return nil, err
		}
	}
	return network.Normalize()
}

func decodeSeeds(texts []string, destination *[]Seed) error {
	if texts == nil {
		return errors.New(`seeds is missing, expected an array of "ID@HOST:PORT"`)
	}
	for index, text := range texts {
		seed, err := ParseSeed(text)
		if err != nil {
			return fmt.Errorf("seeds[%d]: %w", index, err)
		}
		*destination = append(*destination, seed)
	}
	return nil
}

func parseSchedule(document *scheduleJSON) (schedule *Schedule, err error) {
	schedule = &Schedule{Seed: document.Seed}
	return schedule, cmp.Or(
		decodeTime("schedule.genesis_time", document.GenesisTime, &schedule.GenesisTime),
		decodeInteger("schedule.committee_size", document.CommitteeSize, &schedule.CommitteeSize),
		decodeDuration("schedule.epoch_length", document.EpochLength, &schedule.EpochLength),
		decodeDuration("schedule.ceremony_timeout", document.CeremonyTimeout, &schedule.CeremonyTimeout),
		decodeInteger("schedule.protocol_version", document.ProtocolVersion, &schedule.ProtocolVersion),
		decodeDealers("schedule.dealers", document.Dealers, &schedule.Dealers),
	)
}

// MarshalJSON returns the network file.
func (n Network) MarshalJSON() ([]byte, error) {
	document := networkJSON{
		ChainID:               n.ChainID,
		AllowPrivateAddresses: n.AllowPrivateAddresses,
		Validators:            make([]validatorJSON, len(n.Validators)),
		Seeds:                 make([]string, len(n.Seeds)),
		DealingWindow:         formatDuration(n.DealingWindow),
		ComplaintWindow:       formatDuration(n.ComplaintWindow),
		BeaconPeriod:          formatDuration(n.BeaconPeriod),
	}
	for index, validator := range n.Validators {
		document.Validators[index] = validatorJSON{ID: validator.ID.String(), EncryptionKey: validator.EncryptionKey.String()}
	}
	for index, seed := range n.Seeds {
		document.Seeds[index] = seed.String()
	}
	if schedule := n.Schedule; schedule != nil {
		committeeSize := cmp.Or(schedule.CommitteeSize, DefaultCommitteeSize)
		document.Schedule = &scheduleJSON{
			GenesisTime:     formatTime(schedule.GenesisTime),
			Seed:            schedule.Seed,
			CommitteeSize:   &committeeSize,
			EpochLength:     formatDuration(schedule.EpochLength),
			CeremonyTimeout: formatDuration(schedule.CeremonyTimeout),
		}
		// A release without version 2 refuses the field, so the default is omitted.
		if schedule.ProtocolVersion > ProtocolVersion {
			document.Schedule.ProtocolVersion = &schedule.ProtocolVersion
		}
		if schedule.Dealers != "" {
			document.Schedule.Dealers = (*string)(&schedule.Dealers)
		}
	}
	return json.Marshal(document)
}

// UnmarshalJSON is [ParseNetwork] for encoding/json.
func (n *Network) UnmarshalJSON(data []byte) error { return parseInto(n, data, ParseNetwork) }
