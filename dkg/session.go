// Package dkg implements the mathematics of Joint-Feldman distributed key generation on BLS12-381: dealings,
// publicly verifiable complaints, share recovery and the public polynomial. docs/design/cryptography.md specifies the bytes
// and gives the soundness arguments.
//
// A member is named by its position in the committee, from 1. It holds as many consecutive shares as it has weight, and
// share indexes also start at 1. In protocol versions 1 and 2 every weight is 1, so the two numbers are equal.
//
// A member calls [Session.Deal], gets its [Part] of each dealing, and checks them with [Session.VerifyParts]. Others judge
// its complaints with [Session.VerifyComplaint], and reveal their shares for [Part.RecoverShares]. The result is
// [Session.AggregateParts] and [SumWeightedShares] of the qualified dealings.
//
// Invariants: all types are safe for concurrent use; one share equation decides verification, complaints and recovery, so
// all members reach the same verdict. Results are deterministic functions of the arguments, except that a check of several
// shares draws secret weights, and misses an invalid one with a probability of at most 2^-40. It never rejects valid ones.
// The package does not authenticate dealers or agree on a set of dealings: the caller does.
package dkg

import (
	"fmt"
	"sync"

	"github.com/tuvara-chain/tuvara/internal/curve/secret"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
)

// The limits of protocol version 3.
const (
	MaxMemberCount = 2000
	MaxShareCount  = 4096
)

// format is the protocol version that introduced a set of domain tags. Version 2 uses those of version 1.
type format int

const (
	unweightedFormat format = 1
	weightedFormat   format = 3
)

// domains holds the tags that keep the hashes and proofs of one format from being valid in another.
type domains struct {
	coefficient, ephemeralSecret, sharePad, digest                    string
	ephemeralKeyProof, constantTermProof, complaintProof, ticketProof string
	ticketBase                                                        string
}

func (f format) getDomains() domains {
	formatTag := func(name string) string { return fmt.Sprintf("tuvara/dkg/%s/v%d", name, f) }
	return domains{
		coefficient:       formatTag("coefficient"),
		ephemeralSecret:   formatTag("ephemeral-secret"),
		sharePad:          formatTag("share-pad"),
		digest:            formatTag("dealing-digest"),
		ephemeralKeyProof: formatTag("ephemeral-key-proof"),
		constantTermProof: formatTag("constant-term-proof"),
		complaintProof:    formatTag("complaint-proof"),
		ticketProof:       formatTag("ticket-proof"),
		ticketBase:        fmt.Sprintf("TUVARA-TICKET-V%02d-with-BLS12381G1_XMD:SHA-256_SSWU_RO_", f),
	}
}

// Member is one member of a weighted committee.
type Member struct {
	EncryptionKey [48]byte
	// Weight is the number of the member's shares.
	Weight int
}

// Session holds the public parameters of one ceremony.
type Session struct {
	format     format
	domains    domains
	ceremonyID [32]byte
	threshold  int
	members    []sessionMember
	shareCount int
}

type sessionMember struct {
	Member
	firstShareIndex int
	// decodeKey decompresses and checks the key on first use.
	decodeKey func() (*secret.PublicKey, error)
}

// NewSession returns a session of protocol version 1 or 2, for members whose encryption keys are given in share index
// order. ceremonyID must commit to threshold and encryptionKeys. An invalid key is not an error: its owner gets no share.
func NewSession(ceremonyID [32]byte, threshold int, encryptionKeys [][48]byte) (*Session, error) {
	if threshold < 1 || threshold > len(encryptionKeys) {
		return nil, fmt.Errorf("threshold is %d, expected 1 to the member count %d", threshold, len(encryptionKeys))
	}
	members := make([]Member, len(encryptionKeys))
	for position, key := range encryptionKeys {
		members[position] = Member{EncryptionKey: key, Weight: 1}
	}
	return newSession(unweightedFormat, ceremonyID, threshold, members), nil
}

// NewWeightedSession returns a session of protocol version 3. threshold counts shares.
// ceremonyID must commit to threshold and members, weights included: a dealer's secrets derive from it, so two sessions
// with one ID would reuse them. An invalid key is not an error: its owner gets no share.
func NewWeightedSession(ceremonyID [32]byte, threshold int, members []Member) (*Session, error) {
	if len(members) > MaxMemberCount {
		return nil, fmt.Errorf("member count is %d, expected at most %d", len(members), MaxMemberCount)
	}
	totalWeight := 0
	for position, member := range members {
		if member.Weight < 1 || member.Weight > MaxShareCount {
			return nil, fmt.Errorf("members[%d].Weight is %d, expected 1 to %d", position, member.Weight, MaxShareCount)
		}
		totalWeight += member.Weight
	}
	if totalWeight > MaxShareCount {
		return nil, fmt.Errorf("total weight is %d, expected at most %d", totalWeight, MaxShareCount)
	}
	if threshold < 1 || threshold > totalWeight {
		return nil, fmt.Errorf("threshold is %d, expected 1 to the total weight %d", threshold, totalWeight)
	}
	return newSession(weightedFormat, ceremonyID, threshold, members), nil
}

func newSession(format format, ceremonyID [32]byte, threshold int, members []Member) *Session {
	s := &Session{format: format, domains: format.getDomains(), ceremonyID: ceremonyID, threshold: threshold}
	for _, member := range members {
		s.members = append(s.members, sessionMember{
			Member:          member,
			firstShareIndex: s.shareCount + 1,
			decodeKey:       sync.OnceValues(func() (*secret.PublicKey, error) { return secret.DecodeCompressedKey(member.EncryptionKey) }),
		})
		s.shareCount += member.Weight
	}
	return s
}

// CeremonyID returns the identifier that every proof and key derivation binds.
func (s *Session) CeremonyID() [32]byte { return s.ceremonyID }

// Threshold returns the number of shares that determine a secret, which is also the number of commitments.
func (s *Session) Threshold() int { return s.threshold }

// MemberCount returns the highest member position.
func (s *Session) MemberCount() int { return len(s.members) }

// ShareCount returns the total weight, which is the highest share index.
func (s *Session) ShareCount() int { return s.shareCount }

// ShareRange returns the index of a member's first share, and its weight. It panics if member is out of range.
func (s *Session) ShareRange(member int) (firstIndex, weight int) {
	s.requireMembers(member)
	return s.members[member-1].firstShareIndex, s.members[member-1].Weight
}

// DealingSize returns the size in bytes of every well-formed dealing.
func (s *Session) DealingSize() int { return layout.DealingSize(s.threshold, s.shareCount) }

// HeaderSize returns the size in bytes of a dealing's first bytes, which every recipient needs: its proofs and commitments.
func (s *Session) HeaderSize() int { return layout.DealingSize(s.threshold, 0) }

// HasValidKey reports whether member exists, and its encryption key is a subgroup point other than the identity.
func (s *Session) HasValidKey(member int) bool {
	_, err := s.decodeKey(member)
	return err == nil
}

func (s *Session) decodeKey(member int) (*secret.PublicKey, error) {
	if err := s.checkMembers(member); err != nil {
		return nil, err
	}
	key, err := s.members[member-1].decodeKey()
	if err != nil {
		return nil, fmt.Errorf("encryption key of member %d: %w", member, err)
	}
	return key, nil
}

func (s *Session) listShareIndexes(member int) []int {
	return listConsecutiveIndexes(s.ShareRange(member))
}

func listConsecutiveIndexes(first, count int) []int {
	indexes := make([]int, count)
	for offset := range indexes {
		indexes[offset] = first + offset
	}
	return indexes
}

func (s *Session) checkMembers(members ...int) error {
	if s.format == unweightedFormat {
		return s.checkShareIndexes(members...)
	}
	return checkRange("member", len(s.members), members)
}

func (s *Session) checkShareIndexes(indexes ...int) error {
	return checkRange("share index", s.shareCount, indexes)
}

func checkRange(name string, limit int, values []int) error {
	for _, value := range values {
		if value < 1 || value > limit {
			return fmt.Errorf("%s is %d, expected 1 to %d", name, value, limit)
		}
	}
	return nil
}

// requireMembers panics on a position that the caller should have validated.
func (s *Session) requireMembers(members ...int) {
	if err := s.checkMembers(members...); err != nil {
		panic(err)
	}
}
