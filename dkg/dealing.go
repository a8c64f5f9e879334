package dkg

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/internal/curve"
	"github.com/tuvara-chain/tuvara/internal/dkg/layout"
	"github.com/tuvara-chain/tuvara/internal/dkg/merkle"
	"github.com/tuvara-chain/tuvara/internal/dkg/proof"
)

// Digest identifies a dealing of protocol version 3, and binds its ceremony and dealer. The dealer signs it in place of the
// dealing's bytes, so that one signature authenticates the whole dealing and each of its parts.
type Digest [32]byte

// Dealing is a whole dealing of the right size. Its contents are unchecked.
type Dealing struct {
	session *Session
	dealer  int
	encoded []byte
}

// Part is what one recipient needs of a dealing: the header and its own ciphertexts. In protocol version 3, any part also
// suffices to judge every complaint. Its contents are unchecked.
type Part struct {
	session           *Session
	dealer, recipient int
	header            []byte
	ciphertexts       []byte
	// A parsed part has opening, and an extracted one allCiphertexts.
	opening, allCiphertexts []byte
}

// ParseDealing checks the size of the result of [Session.Deal]. The dealing and its parts retain encoded, which the
// caller must not modify. Verify the dealer's signature, on encoded or on [Dealing.Digest], before a part goes to
// [Session.VerifyParts].
//
// In protocol version 3, bytes of another size have no digest, and so are no dealing. In versions 1 and 2 they are a
// malformed one, about which [Session.VerifyDealing] complains.
func (s *Session) ParseDealing(dealer int, encoded []byte) (*Dealing, error) {
	if err := s.checkMembers(dealer); err != nil {
		return nil, err
	}
	if _, err := layout.SplitDealing(encoded, s.threshold, s.shareCount); err != nil {
		return nil, err
	}
	return &Dealing{session: s, dealer: dealer, encoded: encoded}, nil
}

// Digest computes the value that the dealer signs. It panics in protocol versions 1 and 2, which sign the dealing's bytes.
func (d *Dealing) Digest() Digest {
	s := d.session
	s.requireDigests()
	return s.computeDigest(d.dealer, d.encoded[:s.HeaderSize()], merkle.ComputeRoot(d.encoded[s.HeaderSize():]))
}

// ExtractPart returns the part for recipient, without hashing or copying. It panics if recipient is out of range.
func (d *Dealing) ExtractPart(recipient int) *Part {
	s := d.session
	header, allCiphertexts := slices.Clip(d.encoded[:s.HeaderSize()]), d.encoded[s.HeaderSize():]
	return &Part{
		session: s, dealer: d.dealer, recipient: recipient,
		header: header, ciphertexts: s.getCiphertextRange(recipient).SelectItems(allCiphertexts), allCiphertexts: allCiphertexts,
	}
}

// ComputeDigest returns the digest of a whole dealing of protocol version 3, or of the result of [Part.Abridge].
func (s *Session) ComputeDigest(dealer int, dealing []byte) (Digest, error) {
	if err := errors.Join(s.checkHasDigests(), s.checkMembers(dealer)); err != nil {
		return Digest{}, err
	}
	header, root, err := s.splitRoot(dealing)
	if err != nil {
		return Digest{}, err
	}
	return s.computeDigest(dealer, header, root), nil
}

// splitRoot returns the header, and the root of the ciphertexts, of a whole or an abridged dealing.
func (s *Session) splitRoot(dealing []byte) (header []byte, root merkle.Hash, err error) {
	switch headerSize := s.HeaderSize(); len(dealing) {
	case s.DealingSize():
		return dealing[:headerSize], merkle.ComputeRoot(dealing[headerSize:]), nil
	case headerSize + len(root):
		return dealing[:headerSize], merkle.Hash(dealing[headerSize:]), nil
	default:
		return nil, root, fmt.Errorf("dealing has %d bytes, expected %d, or %d if it is abridged", len(dealing), s.DealingSize(), headerSize+len(root))
	}
}

// ParsePart checks that header and opening are recipient's part of the dealing with the given digest, for which the caller
// must have verified the dealer's signature. An error therefore blames whoever sent the bytes, and never the dealer.
// The part retains header and opening, which the caller must not modify. Only protocol version 3 has such parts.
func (s *Session) ParsePart(dealer int, digest Digest, recipient int, header, opening []byte) (*Part, error) {
	if err := errors.Join(s.checkHasDigests(), s.checkMembers(dealer, recipient)); err != nil {
		return nil, err
	}
	if len(header) != s.HeaderSize() {
		return nil, fmt.Errorf("header has %d bytes, expected %d", len(header), s.HeaderSize())
	}
	ciphertexts, root, err := merkle.ParseOpening(s.shareCount, s.getCiphertextRange(recipient), opening)
	if err != nil {
		return nil, err
	}
	if s.computeDigest(dealer, header, root) != digest {
		return nil, fmt.Errorf("part from dealer %d for member %d does not match digest %x", dealer, recipient, digest)
	}
	return &Part{session: s, dealer: dealer, recipient: recipient, header: header, ciphertexts: ciphertexts, opening: opening}, nil
}

// OpeningSize returns the size in bytes of recipient's [Part.Opening]. It panics if recipient is out of range.
func (s *Session) OpeningSize(recipient int) int {
	return merkle.GetOpeningSize(s.shareCount, s.getCiphertextRange(recipient))
}

// Dealer returns the dealer's position.
func (p *Part) Dealer() int { return p.dealer }

// Recipient returns the position of the member whose ciphertexts the part holds.
func (p *Part) Recipient() int { return p.recipient }

// Digest computes the digest of the whole dealing. It panics in protocol versions 1 and 2.
func (p *Part) Digest() Digest { return p.session.computeDigest(p.dealer, p.header, p.computeRoot()) }

// Abridge returns the header, followed by the root of the ciphertexts. That is the same for all parts, and stands for the
// dealing in [Session.VerifyComplaint] and in evidence. It panics in protocol versions 1 and 2.
func (p *Part) Abridge() []byte {
	if p.session.shareCount == 1 {
		// The two forms have one size, which means the whole dealing.
		return slices.Concat(p.header, p.Opening())
	}
	root := p.computeRoot()
	return slices.Concat(p.header, root[:])
}

func (p *Part) computeRoot() merkle.Hash {
	_, root, _ := merkle.ParseOpening(p.session.shareCount, p.session.getCiphertextRange(p.recipient), p.Opening()) // Its size is right.
	return root
}

// Header returns the bytes that all parts of the dealing have in common. The caller must not modify them.
func (p *Part) Header() []byte { return p.header }

// Opening returns the recipient's ciphertexts with their Merkle proof. The caller must not modify it. It panics in protocol
// versions 1 and 2.
func (p *Part) Opening() []byte {
	p.session.requireDigests()
	if p.opening != nil {
		return p.opening
	}
	return merkle.Open(p.allCiphertexts, p.session.getCiphertextRange(p.recipient))
}

// PackHeader returns the header in a form for slow links, which is up to a third smaller. It returns the header itself if
// that has no such form, which only a faulty dealer causes.
func (p *Part) PackHeader() []byte {
	offset := layout.DealingSize(0, 0)
	packed := slices.Concat(p.header[:offset], curve.PackPoints(p.header[offset:]))
	if unpacked, err := p.session.UnpackHeader(packed); err != nil || !bytes.Equal(unpacked, p.header) {
		return p.header
	}
	return packed
}

// UnpackHeader is the inverse of [Part.PackHeader], and returns a header that is not packed as it is. Only the digest shows
// whether the result is the dealer's.
func (s *Session) UnpackHeader(packed []byte) ([]byte, error) {
	offset := layout.DealingSize(0, 0)
	switch packedSize := offset + curve.GetPackedSize(s.threshold); len(packed) {
	case s.HeaderSize():
		return packed, nil
	case packedSize:
		return curve.UnpackPoints(append(make([]byte, 0, s.HeaderSize()), packed[:offset]...), packed[offset:], s.threshold)
	default:
		return nil, fmt.Errorf("packed header has %d bytes, expected %d or %d", len(packed), packedSize, s.HeaderSize())
	}
}

func (s *Session) computeDigest(dealer int, header []byte, root merkle.Hash) Digest {
	headerHash := sha256.Sum256(header)
	return sha256.Sum256(slices.Concat([]byte(s.domains.digest), []byte{0}, proof.EncodeContext(s.ceremonyID, dealer), headerHash[:], root[:]))
}

func (s *Session) getCiphertextRange(recipient int) merkle.Range {
	firstIndex, weight := s.ShareRange(recipient)
	return merkle.Range{Start: firstIndex - 1, End: firstIndex - 1 + weight}
}

func (s *Session) checkOwnPart(part *Part) error {
	if part == nil || part.session != s {
		return errors.New("part is not from this session")
	}
	return nil
}

func (s *Session) checkHasDigests() error {
	if s.format != weightedFormat {
		return errors.New("dealings of protocol versions 1 and 2 have no digest and no openings")
	}
	return nil
}

func (s *Session) requireDigests() {
	if err := s.checkHasDigests(); err != nil {
		panic(err)
	}
}
