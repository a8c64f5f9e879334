// Package addresstable defines signed, versioned address records and the table that holds the newest one of each
// validator.
//
// Records of one validator are totally ordered by version, then by hash. A [Table] never replaces a record with a
// lower one and never drops one, also when its validator leaves the registry. The package performs no I/O.
package addresstable

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

const (
	// MaxAddressCount is the most addresses that one record lists.
	MaxAddressCount = 8
	// MaxVersion is the highest version: the largest integer that every JSON parser represents exactly.
	MaxVersion = 1<<53 - 1

	recordDomain = "tuvara/address-record/v1"
)

// ErrInvalidAddress is wrapped by every error about a list of addresses.
var ErrInvalidAddress = errors.New("invalid addresses")

// ErrPrivateRecord describes a record that is valid only with allow_private_addresses. An honest node can have stored it.
var ErrPrivateRecord = errors.New("private record")

// Record is a validator's signed list of addresses, in order of preference. Addresses is shared and read-only.
type Record struct {
	Validator chain.ValidatorID
	Version   uint64
	Addresses []string
	Signature chain.Signature
}

// Entry is an immutable Record with its hash. Construct it with [NewEntry].
type Entry struct {
	Record
	hash chain.Hash
}

// NewEntry hashes record. It does not verify it.
func NewEntry(record Record) *Entry {
	var buffer [128]byte
	return &Entry{Record: record, hash: sha256.Sum256(record.appendPayload(append(buffer[:0], record.Validator[:]...)))}
}

func (r *Record) appendPayload(data []byte) []byte {
	data = binary.BigEndian.AppendUint64(data, r.Version)
	for _, address := range r.Addresses {
		data = append(binary.BigEndian.AppendUint16(data, uint16(len(address))), address...)
	}
	return data
}

// Supersedes reports whether e is higher than other, which is nil or an entry of the same validator.
func (e *Entry) Supersedes(other *Entry) bool {
	return other == nil || cmp.Or(cmp.Compare(e.Version, other.Version), bytes.Compare(e.hash[:], other.hash[:])) > 0
}

// Stamp announces a record in 24 bytes.
type Stamp struct {
	// Key is the validator's [Key].
	Key uint64
	// Version and HashPrefix order the stamps of one validator like its records.
	Version, HashPrefix uint64
}

// Key returns the first 8 bytes of id as an integer that sorts like id. Several validators may share a key.
func Key(id chain.ValidatorID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// Stamp returns the stamp of e, or the zero stamp, which every record supersedes, if e is nil.
func (e *Entry) Stamp() Stamp {
	if e == nil {
		return Stamp{}
	}
	return Stamp{Key: Key(e.Validator), Version: e.Version, HashPrefix: binary.BigEndian.Uint64(e.hash[:])}
}

// Supersedes reports whether s is higher than other. It ignores the keys.
func (s Stamp) Supersedes(other Stamp) bool {
	return cmp.Or(cmp.Compare(s.Version, other.Version), cmp.Compare(s.HashPrefix, other.HashPrefix)) > 0
}

func (s Stamp) isZero() bool { return s == Stamp{} }

// Rules are the network parameters that decide whether a record is valid.
type Rules struct {
	ChainID               string
	AllowPrivateAddresses bool
}

// NormalizeAddresses returns the canonical forms of addresses without duplicates. It resolves no DNS name: the
// transport checks resolved IPs when it dials.
func NormalizeAddresses(addresses []string, allowPrivate bool) ([]string, error) {
	if len(addresses) == 0 || len(addresses) > MaxAddressCount {
		return nil, fmt.Errorf("%w: addresses has %d entries, expected 1 to %d", ErrInvalidAddress, len(addresses), MaxAddressCount)
	}
	normalized := make([]string, 0, len(addresses))
	for index, text := range addresses {
		address, err := chain.NormalizeAddress(text)
		if err != nil {
			return nil, fmt.Errorf("%w: addresses[%d]: %w", ErrInvalidAddress, index, err)
		}
		if !allowPrivate && isPrivateAddress(address) {
			return nil, fmt.Errorf("%w: addresses[%d] %q is not public, and allow_private_addresses is false", ErrInvalidAddress, index, address)
		}
		if !slices.Contains(normalized, address) {
			normalized = append(normalized, address)
		}
	}
	return normalized, nil
}

// SigningBytes binds payload to domain, the chain ID and author.
func (r Rules) SigningBytes(domain string, author chain.ValidatorID, payload []byte) []byte {
	return chain.SigningBytes(domain, sha256.Sum256([]byte(r.ChainID)), author, payload)
}

// Sign returns the record of key's validator. addresses must come from [NormalizeAddresses].
func (r Rules) Sign(key ed25519.PrivateKey, version uint64, addresses []string) *Entry {
	record := Record{Validator: chain.ValidatorID(key[ed25519.SeedSize:]), Version: version, Addresses: addresses}
	record.Signature = chain.Signature(ed25519.Sign(key, r.SigningBytes(recordDomain, record.Validator, record.appendPayload(nil))))
	return NewEntry(record)
}

// Verify checks the version, the addresses and the signature of entry.
func (r Rules) Verify(entry *Entry) error {
	id := entry.Validator
	if entry.Version == 0 || entry.Version > MaxVersion {
		return fmt.Errorf("record of %s has version %d, expected 1 to %d", id.Short(), entry.Version, uint64(MaxVersion))
	}
	normalized, err := NormalizeAddresses(entry.Addresses, true)
	if err != nil {
		return fmt.Errorf("record of %s: %w", id.Short(), err)
	}
	if !slices.Equal(normalized, entry.Addresses) {
		return fmt.Errorf("record of %s has addresses %q, expected the canonical form %q", id.Short(), entry.Addresses, normalized)
	}
	if !ed25519.Verify(id[:], r.SigningBytes(recordDomain, id, entry.appendPayload(nil)), entry.Signature[:]) {
		return fmt.Errorf("record of %s with version %d has an invalid signature for chain %q", id.Short(), entry.Version, r.ChainID)
	}
	if !r.AllowsAddresses(entry) {
		return fmt.Errorf("%w of %s: %w: one of %q is not public, and allow_private_addresses is false", ErrPrivateRecord, id.Short(), ErrInvalidAddress, entry.Addresses)
	}
	return nil
}

// AllowsAddresses reports whether the network allows the IPs of an otherwise valid record.
func (r Rules) AllowsAddresses(entry *Entry) bool {
	return r.AllowPrivateAddresses || !slices.ContainsFunc(entry.Addresses, isPrivateAddress)
}

func isPrivateAddress(address string) bool {
	endpoint, err := netip.ParseAddrPort(address)
	return err == nil && !chain.IsPublicIP(endpoint.Addr())
}
