# Review of the DKG, agreement and signing path

A model that wrote none of the code reviewed commit c913189 in under half an hour. This is not an audit. It found no way
to split or forge a key, or to learn a share. It found eight defects in liveness, resource limits, durability and
interoperability.

## Sources

- Tendermint: the algorithm and its description in `consensus.tex` of the `tendermint/spec` repository; not the proofs.
- Joint-Feldman: only the abstract and opening of Gennaro, Jarecki, Krawczyk and Rabin (1999). The comparison with that
  protocol is from memory. ePrint 2021/005 was not opened.
- Excerpts of gnark-crypto 0.22.0, bbolt 1.5.0, and Go 1.26.8's `crypto/tls` and `crypto/ed25519`, as named below.

## Findings

Each test failed before its fix (5482d79, 3c60ead, 669a676). No wire or dealing bytes changed.

| # | Defect | Fix | Test |
|---|---|---|---|
| 1 | A hash was fetched from one peer at a time, and the fetch timeout equals a round. A peer that advertised a proposal's items and withheld them made rounds with honest proposers fail. | Fetch from the proposer regardless | `TestWithheldItemsDoNotDefeatHonestProposers`, `TestProposedItemIsFetchedFromProposerWhileAnotherPeerWithholdsIt` |
| 2 | The rate limit charged the decoded size. A 4 MiB frame that repeats an empty field took about 0.4 s to decode and cost one unit. | Charge the encoded size before decoding | `TestMeshFrameIsChargedForItsEncodedSize` |
| 3 | Work preceded `Limiter.WaitN`, which refunds when the connection closes. A reconnecting peer had 40 of 40 frames processed instead of 3. | Wait first; never refund | `TestReconnectingDoesNotResetRateLimit`, adapted to the new `AdmitFrame` |
| 4 | One frame could cause 1,024 complaint checks under the ceremony's mutex: 17,408 units, of which 10,000 were charged. | One false complaint per muted author and frame; charge in full | `TestBatchChecksOneFalseComplaintPerMutedMember` |
| 5 | A round change and a request with the matching digest sorted the whole inventory at no charge. | Charge the rebuild | `TestInventoryRebuildIsChargedWhenDigestsMatch` |
| 6 | The transcript API returned own messages before their commit. After a crash, a client could hold a vote that the node had forgotten (G5). | Transcript and evidence wait for the commit | `TestTranscriptWaitsUntilSignedMessagesAreSynced` |
| 7 | Tendermint assumes that the quorum behind a proposal reaches everyone in time. Here a member locked on another value depended on the periodic sync for it. | Sync with the proposer | `TestLockedMemberSyncsWithProposerOfAnotherValue` |
| 8 | Nodes accept signatures under small-order keys, and the JavaScript verifier rejected them. One member could make served certificates fail there. | ZIP-215; the rule is documented, and `TestSignaturesUnderSmallOrderKeysVerify` pins Go's behaviour | `certificate.test.js` |

Finding 1, as simulated time to the first decision with `f` malicious members and only honest proposers, seeds 0 to 2
(`go test ./internal/sim/ceremonysim -run WithheldItems -v`, with `-sim.large` for 150):

| Members | Before | After |
|---|---|---|
| 13 | 13.6 to 20.8 s, round 4 or 5 | 1.1 s, round 0 |
| 150 | 115 s, round 28; two seeds were undecided when the run was stopped after 400 s of real time | 1.1 s, round 0 |

The simulator already withheld fetch replies, but its attacker was rarely the first to advertise an item. This one
delays its inventory until the proposal appears.

## Checked by reading, and found sound

- **DKG.** Proofs bind the ceremony, the prover and the whole statement. A complaint reveals a Diffie-Hellman value only
  for an ephemeral key whose dealer proved knowledge of it. Shares are revealed only for a qualified dealing that is
  proven faulty. A copied encryption key gives neither a share nor a valid complaint. The five cofactor conditions hold.
- **Agreement.** The lock and unlock rules equal the paper's. A member precommits without holding the value, which is
  safe because `f+1` honest prevoters hold it. It never votes in an earlier round, also after a restart.
- **Beacon.** Every served signature passed a subgroup and a pairing check. No round is signed before its time, and
  user messages and rounds differ in length.
- **Identity key.** It signs TLS transcripts (which start with 64 spaces), one DER certificate (0x30), and messages under
  distinct, zero-terminated `tuvara/` tags.
- **Runtime.** The lock order is followed, sends follow their commits, and a failed write runs no effect. Indexes and
  lengths from a frame are validated before use; no reachable panic was found.
- **gnark-crypto.** `ClearCofactor` is an addition chain without GLV. Decoding rejects invalid flags, non-canonical
  coordinates and non-residues, also with `NoSubgroupChecks`.
- **bbolt.** It syncs data pages, then the meta page. `NoSync` applies only to a temporary file that is synced before its rename.
- **crypto/tls.** `VerifyConnection` runs before the peer's signature is checked. The transport spends a validator's
  connection budget only after the handshake, and resumption is off.
- **Secrets.** The key file, database and token are created with mode 0600, and the data directory with 0700. No log
  call or reply that was read contains a secret. The token comparison is constant-time.

## Open at that commit

All of these come from reading; none was reproduced. [Constant-time secrets](constant-time-secrets.md), [the paged sync](paged-sync.md),
[the budget](peer-budget.md) and [the handover](handover.md) record later work on them.

- Scalar multiplication is blinded, not constant-time, and the dealer's scalars are not blinded. Leakage was not measured.
- A withholding peer still delays other fetches (catch-up, relayed votes, decided items) by about 2 s per attempt.
- Malicious members can add about 24,000 complaints and reveals about their own dealings at size 150. Honest peers pay
  for relaying them from their own rate limits, and the simulator does not model that limit.
- The lock after catch-up is best effort: a sync counts as finished even if it dropped votes that arrived before their
  round changes. Such a member already counts as malicious.
- A mesh peer can keep every retained epoch in memory by sending frames for it.
- All peers share one limit on beacon partial signatures computed on request, so one peer can slow a backfill.
- A node starts with a world-readable key file. Only `tuvara doctor` reports it.
