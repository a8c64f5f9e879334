package blackbox

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/big"
	"slices"
)

type signedMessage struct {
	Kind, Author                   string
	Stage, Round                   int
	Subject, Body, Signature, Hash hexBytes
}

type transcript struct{ Messages []signedMessage }

type evidenceList struct {
	Evidence []struct{ Kind, Offender string }
}

func (m signedMessage) encodeSignedBytes(ceremonyID []byte) []byte {
	prefix, subject := slices.Concat(encodeTag(m.Kind), ceremonyID, decodeID(m.Author)), make([]byte, 32)
	copy(subject, m.Subject)
	switch m.Kind {
	case "abort":
		return prefix
	case "confirmation":
		return slices.Concat(prefix, subject)
	}
	return slices.Concat(prefix, encodeUint32(m.Stage), encodeUint32(m.Round), subject, hashParts(m.Body))
}

// listAccused returns the IDs of the dealers that m accuses, with "" for one that is unknown.
func (t transcript) listAccused(a announcement, m signedMessage) (ids []string) {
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
func (c *checker) lostDiskDuring(id string, a announcement) bool {
	disk := 0
	for _, start := range c.entries[kindStart] {
		if c.keys[start.Node].ID == id && start.Disk > disk {
			disk = start.Disk
			if start.End.After(a.CeremonyStart) && start.End.Before(a.Deadline) {
				return true
			}
		}
	}
	return false
}

// checkTranscripts merges all nodes' transcripts and looks for two messages of one author for one statement.
func (c *checker) checkTranscripts() {
	statements, verified := map[string]string{}, map[string]bool{}
	forEachSuccess(c, "GET {epoch}/transcript", func(r reply, body transcript) {
		a := c.announcements[r.epoch]
		ceremonyID := a.computeCeremonyID()
		for _, m := range body.Messages {
			signed := m.encodeSignedBytes(ceremonyID)
			hash := hashParts(signed)
			key := string(hash) + string(m.Hash) + string(m.Signature)
			if verified[key] {
				continue
			}
			verified[key] = true
			statement := fmt.Sprintf("epoch %d, %s of %s, stage %d, round %d", r.epoch, m.Kind, m.Author, m.Stage, m.Round)
			c.assert(validMessage, a.getShareIndex(m.Author) > 0 && bytes.Equal(m.Hash, hash) &&
				ed25519.Verify(decodeID(m.Author), signed, m.Signature), r.Entry, "invalid: "+statement)
			if c.isMalicious(a, m.Author) {
				continue
			}
			c.assert(noDisqualified, c.areAllMalicious(a, body.listAccused(a, m)), r.Entry, "accuses an honest dealer: "+statement)
			switch m.Kind {
			case "complaint", "reveal":
				statement += fmt.Sprintf(", subject %x", m.Subject)
			case "abort", "confirmation":
				statement = fmt.Sprintf("epoch %d, outcome of %s", r.epoch, m.Author)
			}
			c.assert(noConflict, matchesFirst(statements, statement, string(hash)) ||
				slices.Contains([]string{"proposal", "prevote", "precommit"}, m.Kind) && c.lostDiskDuring(m.Author, a),
				r.Entry, "two messages for "+statement)
		}
	})
}

func (c *checker) checkEvidence() {
	forEachSuccess(c, "GET {epoch}/evidence", func(r reply, list evidenceList) {
		allowed := true
		for _, evidence := range list.Evidence {
			allowed = allowed && (c.isMalicious(c.announcements[r.epoch], evidence.Offender) ||
				evidence.Kind == "conflicting_signatures" && c.lostDiskDuring(evidence.Offender, c.announcements[r.epoch]))
		}
		c.assert(noConflict, allowed, r.Entry, "evidence against an honest member")
	})
}
