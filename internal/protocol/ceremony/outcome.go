package ceremony

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/dkg"
	"github.com/tuvara-chain/tuvara/internal/committee"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// outcome derives the key and this member's share, and holds the certificates and the summary, which outlasts the
// transcript.
type outcome struct {
	*parameters
	transcript *transcript

	summary *wire.StoredSummary
	// isDirty means that the summary must be stored. hasNewParticipants means that only its bitmaps have changed.
	isDirty, hasNewParticipants bool
	// success and failure are the certificates held. Both exist only if members both confirmed and aborted.
	success, failure *chain.Certificate
	successDigest    chain.Hash
	// keyError says why this member cannot obtain a share.
	keyError error
	// qualifiedDealings is nil until this member holds both decisions.
	qualifiedDealings []*Message
	// subtotals holds the by-products of the jobs until the key is derived.
	subtotals []*dkg.Subtotal
	// polynomial is the decoded form of the summary's commitments, if this process has derived them.
	polynomial *dkg.Polynomial
	recoveries map[chain.Hash]*recovery
	// invalidRevealers holds the members with an invalid reveal. Finding them is costly, so all recoveries omit them afterwards.
	invalidRevealers *committee.Set
}

// recovery collects the reveals of one qualified dealing that cheated this member.
type recovery struct {
	// revealed holds the shares of holders, which are not known to be invalid.
	revealed map[int][]dkg.Share
	holders  *committee.Set
	// readCount is the number of the dealing's reveals that were read, in transcript order.
	readCount int
	// shares is nil until this member's own are recovered.
	shares []dkg.Share
}

func newOutcome(parameters *parameters, transcript *transcript, own chain.Validator) *outcome {
	o := &outcome{
		parameters: parameters, transcript: transcript, summary: &wire.StoredSummary{}, isDirty: true, recoveries: map[chain.Hash]*recovery{},
		invalidRevealers: parameters.committee.NewSet(),
	}
	if o.self != 0 {
		if announced := o.announcement.Members[o.self-1]; announced != own {
			o.keyError = fmt.Errorf("the announcement lists encryption_key %s for this validator, but the key file has %s",
				announced.EncryptionKey, own.EncryptionKey)
		}
	}
	return o
}

// takeChange reports whether the summary must be stored now. While the ceremony runs, its transcript records the
// participants, so they alone cost no write.
func (o *outcome) takeChange(areParticipantsDue bool) bool {
	if !o.isDirty && (!o.hasNewParticipants || !areParticipantsDue) {
		return false
	}
	o.isDirty = false
	o.hasNewParticipants = false
	return true
}

func (o *outcome) addJobResult(result VerifyResult) {
	if result.batch != nil && o.qualifiedDealings == nil {
		o.subtotals = append(o.subtotals, result.batch.subtotal)
	}
	o.summary.BurnCpuNanoseconds += int64(result.BurnCPU)
	o.summary.CheckNanoseconds += int64(result.CheckTime)
	o.isDirty = true
}

func (o *outcome) setVerifiedCount(count int) {
	if uint32(count) != o.summary.VerifiedCount {
		o.summary.VerifiedCount = uint32(count)
		o.isDirty = true
	}
}

// deriveGroupKey computes the qualified set and the public polynomial from the two decisions.
func (o *outcome) deriveGroupKey(dealings, reports *stageState) {
	if o.qualifiedDealings != nil || !dealings.isComplete() || !reports.isComplete() {
		return
	}
	o.classifyDealers(dealings, reports)
	subtotals := o.subtotals
	o.subtotals = nil
	if o.summary.ResultDigest != nil {
		return
	}
	o.isDirty = true
	var err error
	o.polynomial, err = o.aggregateQualified(subtotals)
	if err != nil {
		o.keyError = fmt.Errorf("the agreed dealings give no key, so more than f members are malicious: %w", err)
		return
	}
	for _, commitment := range o.polynomial.ListCommitments() {
		o.summary.Commitments = append(o.summary.Commitments, commitment[:])
	}
	transcriptHash := sha256.Sum256(slices.Concat(
		[]byte("tuvara/transcript/v1\x00"), o.id[:], dealings.decision[:], reports.decision[:]))
	o.summary.TranscriptHash = transcriptHash[:]
	digest := o.buildUnsignedSuccess().ComputeResultDigest()
	o.summary.ResultDigest = digest[:]
}

func (o *outcome) aggregateQualified(subtotals []*dkg.Subtotal) (*dkg.Polynomial, error) {
	parts := make([]*dkg.Part, len(o.qualifiedDealings))
	for index, dealing := range o.qualifiedDealings {
		var err error
		if parts[index], err = parsePart(o.session, dealing, o.self); err != nil {
			return nil, err
		}
	}
	return o.session.AggregateParts(parts, subtotals...)
}

// buildUnsignedSuccess returns the result in the summary as a success certificate without signatures.
func (o *outcome) buildUnsignedSuccess() *chain.Certificate {
	commitments := o.listCommitments()
	certificate := &chain.Certificate{
		Outcome: chain.OutcomeSuccess, GroupKey: commitments[0], Commitments: commitments,
		TranscriptHash: chain.Hash(o.summary.TranscriptHash),
	}
	if !o.isVersion1() {
		for _, dealer := range o.summary.Qualified {
			certificate.Qualified = append(certificate.Qualified, o.getShareIndex(int(dealer)))
		}
		for _, dealer := range o.summary.Disqualified {
			certificate.Disqualified = append(certificate.Disqualified, o.getShareIndex(int(dealer)))
		}
	}
	return certificate
}

func (o *outcome) classifyDealers(dealings, reports *stageState) {
	isAccused := collectAccusedDealers(reports.decidedEntries)
	summary := o.summary
	summary.Absent = nil
	summary.Disqualified = nil
	summary.Qualified = nil
	o.qualifiedDealings = []*Message{}
	for dealer := 1; dealer <= o.memberCount; dealer++ {
		switch dealing := dealings.findDecidedEntry(dealer); {
		case !o.dealers.isAsked(dealer, dealings.lastDecidedAuthor):
		case dealing == nil:
			summary.Absent = append(summary.Absent, uint32(dealer))
		case isAccused[dealer]:
			summary.Disqualified = append(summary.Disqualified, uint32(dealer))
		default:
			summary.Qualified = append(summary.Qualified, uint32(dealer))
			o.qualifiedDealings = append(o.qualifiedDealings, dealing)
		}
	}
}

func (o *outcome) listCommitments() []chain.Point {
	points := make([]chain.Point, len(o.summary.Commitments))
	for index, commitment := range o.summary.Commitments {
		copy(points[index][:], commitment)
	}
	return points
}

// deriveShare sets this member's shares once every qualified dealing's part is verified or recoverable, and reports
// whether it did.
func (o *outcome) deriveShare(results map[chain.Hash]VerifyResult) bool {
	if o.summary.Share != nil || o.qualifiedDealings == nil || o.keyError != nil {
		return false
	}
	shares, err := o.computeShares(results)
	if err != nil {
		o.keyError = fmt.Errorf("compute the share: %w", err)
	}
	if shares == nil {
		return false
	}
	publicShare := shares[0].PublicShare()
	o.summary.Share = joinShares(shares)
	o.summary.PublicShare = publicShare[:]
	o.isDirty = true
	return true
}

// computeShares returns nil while a recovery lacks reveals.
func (o *outcome) computeShares(results map[chain.Hash]VerifyResult) ([]dkg.Share, error) {
	var parts [][]dkg.Share
	for _, dealing := range o.qualifiedDealings {
		part := results[dealing.Hash].Shares
		if len(part) == 0 {
			var err error
			if part, err = o.recoverShares(dealing); part == nil {
				return nil, err
			}
		}
		parts = append(parts, part)
	}
	shares, err := dkg.SumWeightedShares(parts)
	if err == nil && o.polynomial == nil {
		o.polynomial, err = dkg.ParsePolynomial(o.listCommitments())
	}
	if err != nil {
		return nil, err
	}
	if err := o.polynomial.VerifyShares(o.getShareIndex(o.self), shares); err != nil {
		return nil, fmt.Errorf("it does not match the public polynomial: %w", err)
	}
	return shares, nil
}

// recoverShares returns this member's shares of a dealing, or nil while the valid reveals weigh less than t.
func (o *outcome) recoverShares(dealing *Message) ([]dkg.Share, error) {
	state := o.recoveries[dealing.Hash]
	if state == nil {
		state = &recovery{revealed: map[int][]dkg.Share{}, holders: o.committee.NewSet()}
		o.recoveries[dealing.Hash] = state
	}
	reveals := o.transcript.byTopic[topic{kind: KindReveal, subject: dealing.Hash}]
	for _, reveal := range reveals[state.readCount:] {
		// An author with two reveals is malicious, so its second one is not needed.
		if !o.invalidRevealers.Contains(reveal.Author) && state.holders.Add(reveal.Author) {
			state.revealed[reveal.Author] = splitShares(reveal.Body)
		}
	}
	state.readCount = len(reveals)
	if state.shares != nil || !state.holders.CanSign() {
		return state.shares, nil
	}
	part, err := parsePart(o.session, dealing, o.self)
	if err != nil {
		return nil, err
	}
	recovered, err := part.RecoverShares(state.revealed)
	if err != nil {
		return nil, err
	}
	for _, member := range recovered.InvalidMembers {
		o.invalidRevealers.Add(member)
		for _, other := range o.recoveries {
			delete(other.revealed, member)
			other.holders.Remove(member)
		}
	}
	state.shares = recovered.Shares
	return state.shares, nil
}

// addCertificate keeps the first certificate of each outcome, and returns the message that its signers signed.
func (o *outcome) addCertificate(certificate *chain.Certificate) (signed Message, isNew bool) {
	switch {
	case certificate.Outcome == chain.OutcomeSuccess && o.success == nil:
		o.success = certificate
		o.successDigest = certificate.ComputeResultDigest()
		return Message{Kind: KindConfirmation, Subject: o.successDigest}, true
	case certificate.Outcome == chain.OutcomeFailure && o.failure == nil:
		o.failure = certificate
		return Message{Kind: KindAbort}, true
	default:
		return Message{}, false
	}
}

// hasConfirmationQuorum detects success before this member can compute the key that a certificate must contain.
func (o *outcome) hasConfirmationQuorum() bool {
	return slices.ContainsFunc(o.transcript.byGroup[messageGroup{kind: KindConfirmation}], func(confirmation *Message) bool {
		return o.transcript.voteWeights[confirmation.getTopic()] >= o.committee.GetQuorum()
	})
}

// buildCertificate returns a certificate that the transcript completes and this member lacks, or nil.
func (o *outcome) buildCertificate() *chain.Certificate {
	var signers []*Message
	if o.success == nil && o.summary.ResultDigest != nil {
		signers = o.transcript.selectSigners(topic{kind: KindConfirmation, subject: chain.Hash(o.summary.ResultDigest)}, o.committee.GetQuorum())
	}
	if signers == nil && o.failure == nil {
		signers = o.transcript.selectSigners(topic{kind: KindAbort}, o.committee.GetMajority())
	}
	if signers == nil {
		return nil
	}
	certificate := &chain.Certificate{Outcome: chain.OutcomeFailure}
	if signers[0].Kind == KindConfirmation {
		certificate = o.buildUnsignedSuccess()
	}
	certificate.Epoch = o.announcement.Epoch
	certificate.CeremonyID = o.id
	for _, message := range slices.SortedFunc(slices.Values(signers), compareMessages) {
		certificate.Signatures = append(certificate.Signatures,
			chain.MemberSignature{ShareIndex: o.getShareIndex(message.Author), Signature: message.Signature})
	}
	return certificate
}
