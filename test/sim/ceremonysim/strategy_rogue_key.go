package ceremonysim

import "github.com/tuvara-chain/tuvara/internal/dkg/dkgtest"

// rogueKey tries to cancel the next member's contribution to the group key.
var rogueKey = strategy{"rogue_key", func(a attack) {
	other := a.computeDealing(a.member%a.memberCount + 1)
	a.dealing = a.forgeInvalidDealing(dkgtest.MakeRogueKeyDealing(a.session, a.computeDealing(a.member), other))
}}

// copiedEphemeralKey tries to obtain complaints that decrypt the next member's dealing.
var copiedEphemeralKey = strategy{"copied_ephemeral_key", func(a attack) {
	other := a.computeDealing(a.member%a.memberCount + 1)
	a.dealing = a.forgeInvalidDealing(dkgtest.CopyEphemeralKey(a.session, a.computeDealing(a.member), other))
}}
