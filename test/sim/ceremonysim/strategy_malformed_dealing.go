package ceremonysim

import (
	"github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// listMalformedDealings returns a strategy for each wrong length, invalid point and invalid proof.
func listMalformedDealings() []strategy {
	var variants []strategy
	for _, dealingFault := range dkgtest.ListDealingFaults() {
		variants = append(variants, strategy{"malformed_dealing/" + string(dealingFault), func(a attack) {
			a.dealing = a.forgeInvalidDealing(dkgtest.CorruptDealing(a.session, a.computeDealing(a.member), dealingFault))
		}})
	}
	return variants
}

// torsionCommitments moves the commitments out of the subgroup. The dealing stays valid, so a disqualification fails
// the run.
var torsionCommitments = strategy{"commitments_outside_subgroup", func(a attack) {
	a.dealing = a.forgeMessage(ceremony.Message{
		Kind: ceremony.KindDealing, Body: dkgtest.AddTorsion(a.session, a.computeDealing(a.member)),
	})
}}
