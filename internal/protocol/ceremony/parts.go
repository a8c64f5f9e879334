package ceremony

import (
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/protocol/dissemination"
)

// maxBurnWithParts is the longest burn, divided among the workers, with which a member accepts parts. A dealing takes about
// that long on a thin link, so longer burns hide the download. It also bounds what a dealer wastes with a part that it never
// completes, which the rules against wasted burns cannot see.
const maxBurnWithParts = 10 * time.Millisecond

// BodyForm says which bytes of a dealing a message holds. The values are part of the wire and storage formats.
//
// A member on a thin link first fetches its part of each dealing, which gives the same verdicts, evidence and key as the whole.
// It later adds the remainder in place, so the dealing stays one Message with one burn. Nobody else can use that part, so
// until then the dealing does not count as held: it is in no inventory, and no proof of a conflict. Otherwise a dealer could
// give one member a reason to omit it, which that member could never show to the others.
type BodyForm = dissemination.Form

// Only a dealing of protocol version 3 has a form other than FormWhole.
const (
	FormWhole = dissemination.FormWhole
	// FormPart is the header, followed by the recipient's opening. In transit the header is packed.
	FormPart = dissemination.FormPart
	// FormRemainder is all ciphertexts, for a recipient that holds its part. It exists only in transit.
	FormRemainder = dissemination.FormRemainder
)

// isWhole is false for a version 3 dealing of which this member holds only its own part.
func (*parameters) isWhole(message *Message) bool { return message.Form == FormWhole }

// cutDealing returns a whole dealing in the form that recipient has requested.
func (p *parameters) cutDealing(dealing *Message, recipient int, form BodyForm) *Message {
	if form == FormWhole || !p.hasDealingDigests() || dealing.Author == recipient {
		return dealing
	}
	cut := *dealing
	cut.Form = form
	if form == FormRemainder {
		cut.Body = dealing.Body[p.session.HeaderSize():]
		return &cut
	}
	part, err := parsePart(p.session, dealing, recipient)
	if err != nil {
		panic(fmt.Errorf("cut an admitted dealing: %w", err))
	}
	cut.Body = slices.Concat(part.PackHeader(), part.Opening())
	return &cut
}

// parsePart returns recipient's part of a dealing that is whole, or is that part.
func parsePart(session *dkg.Session, dealing *Message, recipient int) (*dkg.Part, error) {
	if dealing.Form == FormPart {
		header, opening := dealing.Body[:session.HeaderSize()], dealing.Body[session.HeaderSize():]
		return session.ParsePart(dealing.Author, dkg.Digest(dealing.Subject), recipient, header, opening)
	}
	parsed, err := session.ParseDealing(dealing.Author, dealing.Body)
	if err != nil {
		return nil, err
	}
	return parsed.ExtractPart(recipient), nil
}

// exportBody returns a held message's body in a form that others can verify: a part becomes the abridged dealing.
func (p *parameters) exportBody(message *Message) []byte {
	if p.isWhole(message) || message.isEvicted() {
		return message.Body
	}
	part, err := parsePart(p.session, message, p.self)
	if err != nil {
		panic(fmt.Errorf("abridge an admitted part: %w", err))
	}
	return part.Abridge()
}

// isValidCutBody checks the size of a part or a remainder.
func (p *parameters) isValidCutBody(message *Message) bool {
	if message.Kind != KindDealing || !p.hasDealingDigests() || p.self == 0 {
		return false
	}
	switch size, headerSize := len(message.Body), p.session.HeaderSize(); message.Form {
	case FormPart:
		return size > p.session.OpeningSize(p.self) && size <= headerSize+p.session.OpeningSize(p.self)
	case FormRemainder:
		return size == p.session.DealingSize()-headerSize
	default:
		return false
	}
}

// authenticateBody unpacks a part, and refuses a body that the dealer's signature does not cover. A complaint about it would
// open this member's shares of an honest dealing. The message has passed validateFormat.
func (p *parameters) authenticateBody(message *Message) error {
	switch {
	case message.Kind != KindDealing:
		return nil
	case message.Form == FormPart:
		return p.unpackPart(message)
	case message.Form != FormWhole || message.Subject != p.computeDealingSubject(message.Author, message.Body):
		return fmt.Errorf("dealing of member %d has a body that does not match its subject %s", message.Author, message.Subject)
	default:
		return nil
	}
}

func (p *parameters) unpackPart(dealing *Message) error {
	packedSize := len(dealing.Body) - p.session.OpeningSize(p.self)
	header, err := p.session.UnpackHeader(dealing.Body[:packedSize])
	if err != nil {
		return fmt.Errorf("part of the dealing of member %d: %w", dealing.Author, err)
	}
	if len(header) != packedSize {
		dealing.Body = slices.Concat(header, dealing.Body[packedSize:])
	}
	_, err = parsePart(p.session, dealing, p.self)
	return err
}

// insertPart makes a dealing usable for verification, complaints and values. It is inserted again once it is whole.
func (c *Ceremony) insertPart(dealing *Message) {
	c.transcript.addPart(dealing)
	c.outcome.addParticipant(dealing)
	c.dealings.observeMessage(dealing)
	c.verification.offerDealing(dealing)
	c.bodies.AddPart(dealing.Author)
	c.availability.deferRemainder(dealing)
}

func (t *transcript) addPart(dealing *Message) {
	t.byKey[dealing.Hash] = dealing
	t.partAuthors[dealing.Author] = true
}

// lacksKey reports whether a fetch by key is useful. That would repeat a part's header, so it waits while a request for the
// dealer's remainder can succeed.
func (t *transcript) lacksKey(key chain.Hash) bool {
	if held := t.byKey[key]; held != nil && !t.isWhole(held) {
		return !t.isRemainderObtainable(held.Author)
	}
	return t.findByKey(key) == nil
}

// isUselessCut selects a remainder without its part, and each part but a dealer's first. That bounds the parts, which the
// limits on conflicting messages do not count. This member's own dealing enters the transcript whole when it signs it.
func (a *admission) isUselessCut(dealing *Message) bool {
	isFirst := !a.transcript.partAuthors[dealing.Author] && !a.transcript.hasMessage(KindDealing, dealing.Author)
	return dealing.Form == FormRemainder || !a.acceptsParts || !isFirst || dealing.Author == a.self
}

// completeDealing takes another copy of a message that the transcript has.
func (a *admission) completeDealing(held, received *Message) error {
	if a.isWhole(held) || received.Form == FormPart {
		return nil
	}
	if received.Form == FormRemainder {
		received.Body = slices.Concat(held.Body[:a.session.HeaderSize()], received.Body)
		received.Form = FormWhole
	}
	if err := a.authenticateBody(received); err != nil {
		return err
	}
	held.Body = received.Body
	held.Form = FormWhole
	a.accept(held)
	return nil
}
