package chain

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/strictjson"
)

// Limits on input. Parsers and validation reject anything outside them.
const (
	// MinCommitteeSize is the smallest committee that tolerates one fault.
	MinCommitteeSize = 4
	// MaxCommitteeSize bounds the members of an epoch of version 1 or 2.
	MaxCommitteeSize = 1000
	// MaxWeightedCommitteeSize bounds the members of an epoch of version 3, and so every position.
	MaxWeightedCommitteeSize = 2000
	// MaxTotalWeight bounds the shares of an epoch, and the seats of one draw.
	MaxTotalWeight = 4096
	// MaxValidatorCount bounds a registry: 50,000.
	MaxValidatorCount = strictjson.MaxArrayLength
	// MaxSeedCount bounds the seeds of a network file.
	MaxSeedCount = MaxValidatorCount
	// MaxChainIDLength bounds a chain ID, in bytes.
	MaxChainIDLength = 128
	// MaxAddressLength bounds HOST:PORT: a 253-byte DNS name, a root dot and a port.
	MaxAddressLength = 260
	// MaxRegistryBytes bounds the JSON text of a registry or a network file.
	MaxRegistryBytes = 16 << 20
	// MaxEpochBytes bounds the JSON text of an announcement or a certificate, and binary evidence.
	MaxEpochBytes = 1 << 20
)

// The protocol versions that an announcement or a schedule can select. The bytes of all three are frozen.
const (
	// ProtocolVersion is version 1, the default of protocol_version.
	ProtocolVersion = 1
	// ProtocolVersion2 has the beacon period in the announcement, allows
	// chain-paced epochs, and has the dealers' lists in the certificate.
	ProtocolVersion2 = 2
	// ProtocolVersion3 adds weights, announced_at and threshold dealers.
	ProtocolVersion3 = 3
)

// GetMaxCommitteeSize returns the most members that a protocol version allows.
func GetMaxCommitteeSize(protocolVersion uint32) int {
	if protocolVersion < ProtocolVersion3 {
		return MaxCommitteeSize
	}
	return MaxWeightedCommitteeSize
}

// Defaults of the network file's optional fields.
const (
	DefaultDealingWindow   = 30 * time.Second
	DefaultComplaintWindow = 10 * time.Second
	DefaultBeaconPeriod    = 30 * time.Second
	DefaultCommitteeSize   = 150
	DefaultEpochLength     = 6 * time.Hour
	DefaultCeremonyTimeout = 30 * time.Minute
)

const (
	// minYear and maxYear keep every time, and every difference of two times,
	// representable in int64 nanoseconds.
	minYear = 1970
	maxYear = 2200
	// maxDuration keeps a time plus a few configured durations representable.
	maxDuration = 366 * 24 * time.Hour
	// maxQuotedLength bounds how much of a rejected value an error repeats.
	maxQuotedLength = 200
)
