# Tests that changed with parts and the batch's sum

No test was removed, and none changed after a failure of the system.

| Test | Replaced rule | Now |
|---|---|---|
| `TestComplaintAboutAnyOneShareIsProvenFromTheOpening` | The judge gets the complainer's opening separately, and calls `Part.VerifyComplaint`. | The complaint carries it. The same cases run against the whole and the abridged dealing, and a complaint without its opening is added. |
| `TestChosenPolynomialsGetExactVerdictsAndSums`, `FuzzWeightedDealing` | The same | They judge from the abridged dealing. The first also sums with and without the subtotal. |
| `TestNoProofOfOneVersionIsValidInAnother` | Complaints of all versions have one size. | The foreign complaint gets this version's opening, so that its proof is still what fails. |
| The vectors of version 3 in `dkg` and `verifier`, and `test/interop` | A complaint has no opening. | Regenerated. The old "false complaint" is now "opening of another dealing", beside a new false complaint and five more cases. |
| `TestCombinationWeightsHaveEnoughEntropy` | Every window has six automorphisms. | The first has none, so two windows give 24 weights instead of 144. The bound on the entropy is the same. |
| `TestOpeningGivesItsItemsAndBindsEveryByte` | A tree is an object. | The same assertions on the functions that replace it |
| `ceremonysim`'s cost of a check in version 3 | Every dealing is checked separately. | The measured cost in a batch. Packing and unpacking a part now cost time too. |
| `RunSeed` in version 3 | | Three of ten runs have a short burn and members with only parts, so its seeds have other scenarios. |
