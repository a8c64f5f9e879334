package chain

import (
	"fmt"
	"strings"
	"time"
)

// BeaconPeriod is an announcement's beacon_period: the time between two
// rounds, in whole seconds, or [ChainPaced]. It is 0 in version 1, which uses
// [Network.BeaconPeriod].
type BeaconPeriod time.Duration

// ChainPaced means that a round is due when the chain releases it, whatever the time.
const ChainPaced BeaconPeriod = -1

const chainPacedText = "chain"

// ParseBeaconPeriod accepts "chain", or a duration of whole seconds such as "30s".
func ParseBeaconPeriod(text string) (BeaconPeriod, error) {
	canonical := strings.ToLower(strings.TrimSpace(text))
	if canonical == chainPacedText {
		return ChainPaced, nil
	}
	period, err := time.ParseDuration(canonical)
	if err != nil {
		return 0, fmt.Errorf("beacon_period %s is neither %q nor a duration such as \"30s\"", quoteValue(text), chainPacedText)
	}
	if err := validateClockPeriod(period); err != nil {
		return 0, err
	}
	return BeaconPeriod(period), nil
}

// String returns the text that [ParseBeaconPeriod] accepts.
func (p BeaconPeriod) String() string {
	if p == ChainPaced {
		return chainPacedText
	}
	return time.Duration(p).String()
}

// MarshalText is [BeaconPeriod.String] for encoding/json.
func (p BeaconPeriod) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText is [ParseBeaconPeriod] for encoding/json. An error leaves the receiver unchanged.
func (p *BeaconPeriod) UnmarshalText(text []byte) error {
	parsed, err := ParseBeaconPeriod(string(text))
	if err == nil {
		*p = parsed
	}
	return err
}

func validateClockPeriod(period time.Duration) error {
	if err := validateDuration("beacon_period", period); err != nil {
		return err
	}
	if period%time.Second != 0 {
		return fmt.Errorf("beacon_period is %s, expected whole seconds as in drand's format", period)
	}
	return nil
}
