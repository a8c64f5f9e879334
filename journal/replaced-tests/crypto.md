# Changed tests: cryptography

No test was removed, and no assertion changed. These follow renamed internal functions.

| Test | Change |
|---|---|
| `TestForgedComplaintWithTorsionIsRejected`, `TestEphemeralKeyWithValidProofMustBeNonIdentitySubgroupPoint` | `checkHeader` for `checkDealing` |
| `TestIdentityAndPureTorsionCommitToZero` | `checkShares` for `checkShareEquation` |
| `TestProofAndNonceBindTheWholeStatement`, and the other tests of `internal/dkg/proof` | Their statement comes from `NewEqualityStatement`, and the second domain is that of possession |
| `TestPointMultiplicationsMatchGnark` | `SignPoint` takes several scalars; both of its tables are now compared |
| `TestBytesMatchFrozenVectors` | The comparison moved to `requireVector`. Its vectors are unchanged |
| `test/interop/dealing.test.js` | The same assertions about version 1, regrouped so that version 3 shares the formulas |
