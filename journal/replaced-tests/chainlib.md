# Replaced tests: the chain library

All are in `examples/cometbft`, unless a package is named. The other tests of `app` changed only in how they read the state and name its types, and now run the library through ABCI.

## Moved with their code, with the same assertions

| Test | Now |
|---|---|
| `TestManySmallAccountsRarelyHoldThresholdOfSeats` | In `chain`, on `DrawMembers`, with the same stakes and limits |
| `TestProposerNeverWaitsForRound`, `TestProposerVotesForTimeoutOnlyIfItsSidecarHasTimedOut` | In `sidecar`, on `Driver.GetProposal` |

## The driver has no peer list

The old rule: a chain node is behind if its peers claim higher blocks, and then sends no state. The new rule: it is behind while its blocks are old and their age changes, and then sends no new epoch.

| Removed test | Test of the new rule, in `sidecar` |
|---|---|
| `TestChainNodeThatIsBehindSendsNoState` | `TestCatchUpWithholdsOnlyNewEpochs`, `TestReplayingChainNodeSendsNoEpochAndRequestsNoShare` |
| `TestChainNodeThatIsBehindRequestsNoShare`, `TestPeerAtTheOwnHeightDoesNotEndACatchUp` | `TestReplayingChainNodeSendsNoEpochAndRequestsNoShare`: two speeds of replay, two wrong clocks and a halt. On real processes, `replayToEmptySidecar` is unchanged. |

## Changed

| Test | Change and reason |
|---|---|
| `TestCreditsFollowTheQualifiedListAndShareProofs`, `TestForgedShareProofFailsBeforeThePairing` | One more block, because a proof now answers a challenge from the epoch's first value. A proof has 8 more bytes. `chainstate.TestCreditsNeedAnAnswerToEachChallengeForEachShare` tests the repetition. |
| `TestRestartContinuesFromTheLastCommit` | It read the driver's private state. It now requires a proposal with the stored state's rounds before any block. |
| `TestSelectionOfTheThirdReleaseCompletesAfterAShortHalt` | It writes the same halt into the status record. |
| `TestEveryBlockHasOneVerifiedValueThroughFaults` | A failure certificate takes a majority, so `haltUntilCeremonyFails` waits for a committee with 4 of 7 running, not 3 or 4. The genesis file has `version.app`. The new value timeout is an hour, so its outages change no round, as before. `TestLostCommitteeIsReplacedWhileStakesChange` has a short one. |
| `cmd/tuvara`: `TestUsageErrorsExitWithOne` | The suggestion for its typo also lists the new command `seats`. |
| `docs/integrate/chain-integration.md`, the calls by hand | Two of four members are no majority, so the epoch is `timed_out`, and there is no failure certificate to verify. `cmd/tuvara`'s `TestVerifyExitCodes` still checks exit code 3. |
