package ceremony

import (
	"crypto/sha256"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
)

// HandleCertificate adopts a certificate that the caller has verified against the announcement.
func (c *Ceremony) HandleCertificate(now timing.Instant, certificate *chain.Certificate) Output {
	c.setClock(now)
	if c.adoptCertificate(certificate) {
		c.storeCertificate(certificate)
	}
	return c.advance()
}

// Certificate returns the certificate held, or nil. Success outranks failure.
func (c *Ceremony) Certificate() *chain.Certificate {
	if c.success != nil {
		return c.success
	}
	return c.failure
}

// adoptCertificate keeps the first certificate of each outcome. Its signatures join the transcript, which relays them
// to other members and exposes double signers.
func (c *Ceremony) adoptCertificate(certificate *chain.Certificate) bool {
	var template Message
	switch {
	case certificate.Outcome == chain.OutcomeSuccess && c.success == nil:
		c.success, c.successDigest = certificate, chain.ResultDigest(certificate.Commitments, certificate.TranscriptHash)
		template = Message{Kind: KindConfirmation, Subject: c.successDigest}
	case certificate.Outcome == chain.OutcomeFailure && c.failure == nil:
		c.failure = certificate
		template = Message{Kind: KindAbort}
	default:
		return false
	}
	for _, signature := range certificate.Signatures {
		message := template
		message.Author, message.Signature = signature.ShareIndex, signature.Signature
		message.Hash = sha256.Sum256(c.buildSigningBytes(&message))
		if c.transcript.byHash[message.Hash] == nil {
			c.adopt(&message)
		}
	}
	return true
}

func (c *Ceremony) confirmOrAbort() {
	if c.summary.Share != nil {
		c.sign(Message{Kind: KindConfirmation, Subject: chain.Hash(c.summary.ResultDigest)})
	}
	if c.success == nil && c.canSign(KindAbort) && !c.hasConfirmationQuorum() {
		c.sign(Message{Kind: KindAbort})
	}
}

// hasConfirmationQuorum detects success before this member can compute the key that a certificate must contain.
func (c *Ceremony) hasConfirmationQuorum() bool {
	for member := 1; member <= c.memberCount(); member++ {
		for _, confirmation := range c.transcript.listByAuthor(KindConfirmation, member) {
			if len(c.transcript.byTopic[confirmation.topic()]) >= c.config.Announcement.Quorum() {
				return true
			}
		}
	}
	return false
}

func (c *Ceremony) assembleCertificates() {
	announcement := c.config.Announcement
	if c.success == nil && c.summary.ResultDigest != nil {
		confirmations := c.transcript.byTopic[topic{kind: KindConfirmation, subject: chain.Hash(c.summary.ResultDigest)}]
		if len(confirmations) >= announcement.Quorum() {
			commitments := c.listCommitments()
			c.assembleCertificate(confirmations[:announcement.Quorum()], &chain.Certificate{
				Outcome: chain.OutcomeSuccess, GroupKey: commitments[0], Commitments: commitments,
				TranscriptHash: chain.Hash(c.summary.TranscriptHash),
			})
		}
	}
	if aborts := c.transcript.byTopic[topic{kind: KindAbort}]; c.failure == nil && len(aborts) > announcement.FaultLimit() {
		c.assembleCertificate(aborts[:announcement.FaultLimit()+1], &chain.Certificate{Outcome: chain.OutcomeFailure})
	}
}

func (c *Ceremony) assembleCertificate(messages []*Message, certificate *chain.Certificate) {
	certificate.Epoch, certificate.CeremonyID = c.config.Announcement.Epoch, c.id
	for _, message := range slices.SortedFunc(slices.Values(messages), compareMessages) {
		certificate.Signatures = append(certificate.Signatures,
			chain.MemberSignature{ShareIndex: message.Author, Signature: message.Signature})
	}
	c.adoptCertificate(certificate)
	c.storeCertificate(certificate)
}
