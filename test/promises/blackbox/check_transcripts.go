package blackbox

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/big"
	"slices"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

type transcript struct{ Messages []reference.SignedMessage }

// listAccused returns the IDs of the dealers that m accuses, with "" for one that is unknown.
func (t transcript) listAccused(a announcement, m reference.SignedMessage) (ids []string) {
	switch m.Kind {
	case "complaint", "reveal":
		for _, dealing := range t.Messages {
			if bytes.Equal(dealing.Hash, m.Subject) {
				return []string{dealing.Author}
			}
		}
		return []string{""}
	case "report":
		for encoded := range slices.Chunk(m.Body, 2) {
			index := int(new(big.Int).SetBytes(encoded).Int64())
			if index < 1 || index > len(a.Members) {
				return []string{""}
			}
			ids = append(ids, a.Members[index-1].ID)
		}
	}
	return ids
}

// lostDiskDuring reports whether id was rolled back during the ceremony, so that it may have forgotten a vote.
// A spare counts only in its own transcript, because the original machine keeps its disk, and may abort when it returns.
func (c *checker) lostDiskDuring(id string, a announcement, reader int) bool {
	disk := 0
	for _, start := range c.entries[kindStart] {
		isSpare := slices.ContainsFunc(c.keys[:start.Node], func(original keyFile) bool { return original.ID == id })
		isOtherSpare := isSpare && start.Node != reader
		if c.keys[start.Node].ID == id && start.Disk > disk && !isOtherSpare {
			disk = start.Disk
			if start.End.After(a.CeremonyStart) && start.End.Before(a.Deadline) {
				return true
			}
		}
	}
	return false
}

// checkTranscripts verifies each message, and its accusations. A member that lost its disk during a ceremony must not abort it.
func (c *checker) checkTranscripts() {
	verified := map[string]bool{}
	forEachSuccess(c, "GET {epoch}/transcript", func(r reply, body transcript) {
		a := c.announcements[r.epoch]
		ceremonyID := a.ComputeCeremonyID(chainID)
		for _, m := range body.Messages {
			signed := m.EncodeSignedBytes(ceremonyID)
			hash := reference.HashParts(signed)
			key := string(hash) + string(m.Hash) + string(m.Signature)
			if verified[key] {
				continue
			}
			verified[key] = true
			statement := fmt.Sprintf("epoch %d, %s of %s, stage %d, round %d", r.epoch, m.Kind, m.Author, m.Stage, m.Round)
			c.assert(validMessage, verifyMessage(a, m), r.Entry, "invalid: "+statement)
			if c.isMalicious(a, m.Author) {
				continue
			}
			c.assert(noDisqualified, c.areAllMalicious(a, body.listAccused(a, m)), r.Entry, "accuses an honest dealer: "+statement)
			c.assert(noConflict, m.Kind != "abort" || !c.lostDiskDuring(m.Author, a, r.Node), r.Entry, "follows a lost disk: "+statement)
		}
	})
}

type evidence struct {
	Kind, Offender string
	Messages       []reference.SignedMessage
}

type evidenceList struct{ Evidence []evidence }

func verifyMessage(a announcement, m reference.SignedMessage) bool {
	signed := a.encodeSignedBytes(m)
	return a.GetShareIndex(m.Author) > 0 && bytes.Equal(m.Hash, reference.HashParts(signed)) && ed25519.Verify(reference.DecodeID(m.Author), signed, m.Signature)
}

// isValid follows docs/integrate/verifier.md, except that it does not decide whether a complaint is true.
func (e evidence) isValid(a announcement) bool {
	if len(e.Messages) != 2 || !verifyMessage(a, e.Messages[0]) || !verifyMessage(a, e.Messages[1]) {
		return false
	}
	first, second := e.Messages[0], e.Messages[1]
	isConflict := e.Kind == "conflicting_signatures" && first.Author == e.Offender && second.Author == e.Offender && !bytes.Equal(first.Hash, second.Hash)
	switch first.Kind + " " + second.Kind {
	case "dealing complaint":
		return bytes.Equal(second.Subject, first.Hash) &&
			(e.Kind == "invalid_dealing" && e.Offender == first.Author || e.Kind == "false_complaint" && e.Offender == second.Author)
	case "confirmation abort", "abort confirmation":
		return isConflict
	case "complaint complaint", "reveal reveal":
		return isConflict && bytes.Equal(first.Subject, second.Subject)
	}
	return isConflict && first.Kind == second.Kind && first.Stage == second.Stage && first.Round == second.Round
}

func (c *checker) checkEvidence() {
	forEachSuccess(c, "GET {epoch}/evidence", func(r reply, list evidenceList) {
		for index, item := range list.Evidence {
			c.assert(validEvidence, item.isValid(c.announcements[r.epoch]), r.Entry, fmt.Sprintf("item %d, of kind %s, is invalid", index, item.Kind))
		}
	})
}
