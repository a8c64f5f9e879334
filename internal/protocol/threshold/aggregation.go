package threshold

import (
	"slices"

	bls "github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/internal/committee"
)

// Outcome is the result of an Aggregation.
type Outcome uint8

const (
	// OutcomeTooFew means that the valid partials weigh less than the threshold.
	OutcomeTooFew Outcome = iota
	// OutcomeSigned comes with a verified group signature.
	OutcomeSigned
	// OutcomeInconsistentKey means that valid partials gave an invalid aggregate, which takes a malformed certificate.
	OutcomeInconsistentKey
)

// Aggregation is one attempt to compute the group signature of Subject.
type Aggregation[Subject any] struct {
	Keys      Keys[Subject]
	Committee *committee.Committee
	Subject   Subject
	// Partials weigh at least the threshold.
	Partials []Partial
	// Validity is nil until an aggregate of Subject has failed. From then on it holds the result for each checked signer.
	Validity map[int]bool
}

// Run verifies only the aggregate until that fails once, and from then on the partials that it needs, in batches. A
// subject therefore costs at most two aggregations, and each member is in one batch.
func (a *Aggregation[Subject]) Run() (bls.Signature, Outcome) {
	if a.Validity == nil {
		selected, _ := a.selectPartials()
		if signature, isValid := a.computeAggregate(selected); isValid {
			return signature, OutcomeSigned
		}
		a.Validity = map[int]bool{}
	}
	selected, canSign := a.selectPartials()
	for !a.verifyPartials(selected) {
		selected, canSign = a.selectPartials()
	}
	if !canSign {
		return bls.Signature{}, OutcomeTooFew
	}
	if signature, isValid := a.computeAggregate(selected); isValid {
		return signature, OutcomeSigned
	}
	return bls.Signature{}, OutcomeInconsistentKey
}

// selectPartials returns the first partials that are not known to be invalid, until they weigh the threshold.
func (a *Aggregation[Subject]) selectPartials() (selected []Partial, canSign bool) {
	signers := a.Committee.NewSet()
	for _, partial := range a.Partials {
		if isValid, isKnown := a.Validity[partial.Signer]; (isValid || !isKnown) && !signers.CanSign() {
			signers.Add(partial.Signer)
			selected = append(selected, partial)
		}
	}
	return selected, signers.CanSign()
}

// verifyPartials records the validity of those partials that are not yet verified.
func (a *Aggregation[Subject]) verifyPartials(partials []Partial) (areValid bool) {
	unverified := slices.DeleteFunc(slices.Clone(partials), func(partial Partial) bool { return a.Validity[partial.Signer] })
	invalid := a.Keys.FindInvalid(a.Subject, unverified)
	for _, partial := range unverified {
		a.Validity[partial.Signer] = !slices.Contains(invalid, partial.Signer)
	}
	return len(invalid) == 0
}

func (a *Aggregation[Subject]) computeAggregate(partials []Partial) (signature bls.Signature, isValid bool) {
	signature, err := a.Keys.Aggregate(partials)
	return signature, err == nil && a.Keys.Verify(a.Subject, signature)
}
