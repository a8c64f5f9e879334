# Review of the new cryptography

This review is model-made: by a model that wrote none of the code, and no audit. It covers what `dkg`, `beacon`, `internal/curve` and `internal/dkg`
gained between commits 32be1b4 and b0a0f25, built with Go 1.27.3. A [second](#second-review-version-3-in-the-protocol), a [third](#third-review-before-the-freeze) and a [fourth review](#fourth-review-the-freeze) cover the later changes.

**Result.** I found no wrong result, no forgery and no leak of a secret. The findings are two gaps in the tests, one unstated precondition, and three
properties that a caller must know. No product code changed.

## Findings

| | Finding | Action |
|---|---|---|
| 1 | CI never compiled the portable files, which every Arm node runs, and nothing checked a new compiler's output for secret-dependent jumps | `.ci/steps/56-portable-arithmetic` and `test/constanttime` |
| 2 | No test of `dkg` had dealers that choose related polynomials. Three seeded bugs passed all its tests: no case for opposite points, lanes that ignore a zero denominator, and packing that checks only the error of its round trip | `TestChosenPolynomialsGetExactVerdictsAndSums` fails for each |
| 3 | A complaint depends only on the header. If a caller verifies a part whose ciphertexts a relay has altered, its complaint opens its real shares of an honest dealing, and `t` such shares give that dealer's secret. `ParsePart` stated the need for a signature; `ParseDealing` and `VerifyParts` did not | Stated there and in the manual. The package holds no signing keys, so it cannot enforce it |
| 4 | Bisection is slower than separate checks if a tenth or more of the members send invalid values (table below). It is bounded, and each call names those members | Not changed. The comments now say to omit them from all later calls |
| 5 | For a partial signature outside G2, `Aggregate` returns other bytes than the release: in 716 of 724 such cases. Either result verifies only if it is the one right signature, but an input can pass in one release and fail in the other | None. `verifier` checks the subgroup first, and the beacon falls back to separate checks |
| 6 | `PublicShares` accepts the identity as the signature of a share of 0, whose public key `Verify` refuses. A last dealer can make its own share 0, and the aggregate stays right | Stated in the comment |

One call at 1,000 members of weight 1 with `t` = 334, in ms, from one run on a shared machine:

| Invalid among 334 | 0 | 1 | 5 | 33 | 111 | 333 | Separate checks |
|---|---|---|---|---|---|---|---|
| `RecoverShares` | 10 | 100 | 344 | 970 | 1,860 | 2,377 | 585 to 625 |
| `FindInvalid` | 34 | 133 | 437 | 1,259 | 2,349 | 3,148 | 1,001 to 1,153 |

The worst ratio was 4.7, for `RecoverShares` with 50 invalid among 51.

## What I checked

**Arithmetic.** I read every formula and both assembly files for bounds, carries, aliasing and exceptional points. The subgroup check is exact, because
the endomorphism `x^2 + phi^2` has degree `r`. The lanes use only AVX-512 F and IFMA, and `x/sys/cpu` includes the operating system's support.

| Check | Result |
|---|---|
| The packages' tests: by default, with `purego`, with ADX and AVX-512 off, and on arm64 under QEMU | Pass |
| Property tests with 10,000 cases for the fields and secret scalars, and 1,500 for `curve` and `merkle`; 3.1 million inputs to four fuzz targets | Pass |
| gnark-crypto's vector multiplication and sum, which `Evaluator` newly uses, against its scalar code: 485 million products, half from carry-heavy words | Equal |
| Its multi-multiplication against Horner's rule: 506 polynomials of up to 4,096 equal, opposite, identity or torsion points | Equal up to torsion |
| One identity commitment in a combination of 128 dealings | 108 to 114 ms instead of 31 to 33; the portable form needs 103 to 106 |

**Secrets.** `test/constanttime` marks a scalar as uninitialized for Valgrind's Memcheck, which then reports every jump and address that depends on it. It reports none,
with the portable and the ADX multiplication, also for `GOAMD64=v3`. It caught four seeded leaks: a direct table lookup, a skipped zero digit, gnark-crypto's addition, and a branch
in the subtraction. It passed 40 of 40 runs with ten at a time on one core. The runtime's own build tag `valgrind` gave false reports when stacks moved; growing the stack first does not.

Once, with published values unmarked through an overlay, I followed a marked seed through key derivation, dealing, tickets, a batch with a complaint, sums, interpolation and signing. The only report was the
test whether a plaintext is below `r`, whose result the verdict publishes. For arm64 I listed the source lines of conditional jumps: all have public conditions.

**Versions 1 and 2.** A throwaway module linked the release's source beside this one, and compared them for six minutes on random committees of up to 20. Keys were also invalid or copied.
Dealings had flipped bits, flags, unreduced coordinates, torsion, identities, equal and opposite commitments, and wrong lengths. Bytes and verdicts were equal, except for finding 5:

| Compared | Count |
|---|---|
| Keys and proofs of possession; dealings | 8,040; 1,531 |
| Verdicts with their share or complaint; verdicts of `VerifyParts` against the release's single ones | 32,160; 21,756 |
| Judged complaints; checked reveals | 128,640; 32,160 |
| Public polynomials, tickets and recoveries, each | 3,148 |
| Signatures, also under scalars near 0, `r` and powers of `x`; verifications; aggregations | 19,558; 58,674; 19,558 |

**Version 3.** I derived the [eight arguments](weighted-dkg.md#security-arguments) again from the code. All hold, with these remarks.

1. A digit is `(m, 0)`, `(0, m)` or `(-m, -m)` up to sign, so two digits differ by less than the radix. The set of errors that the search misses depends only on its shuffle and on the
   weights of the member's shares, so the second test is independent too. The bound is for one batch: a ceremony has members times batches of them.
2. The weights are drawn when the call's inputs are fixed, provided that nobody modifies a part's retained bytes.
3. It needs finding 3's precondition. Member and judge use the same decoder, range check and equation, so they disagree only within the bounds.
4. `h` annihilates all torsion, and only residuals with a cleared cofactor are multiplied by a weight with the endomorphism.
5. The holder of a copied or related key cannot prove a complaint, so it cannot open the owner's shares.
6. Only the proof of possession is valid in all versions, by design. Separation between ceremonies rests on the ID alone: one ID with two sets of weights would deal the same polynomial to other holders.
7. Unpacking is injective, and the digest covers the unpacked header. An opening has one length and one encoding, so no node can pass as a leaf.
8. It assumes, as version 2 does, that keys are registered before the ceremony ID can be predicted.

The beacon's combinations check each point's subgroup, and the cofactor clearing that `VerifyRounds` postpones is linear. Every function that takes a peer's bytes checks their length first.
`ExtractPart`, `OpeningSize` and `ShareRange` panic on a position out of range, as documented, so the protocol must validate a position that a peer names.

## What stays unverified

- No ceremony uses version 3 yet. Its safety needs the caller to put the weights into the ceremony ID, and to verify the signature on every digest.
- A dealer can sign a root for which it never sends one member's leaf. That member can then neither complain nor ask for reveals. The protocol has to solve this.
- The bounds 2^-40 and 2^-64 are derived, not measured. There is no formal proof of the assembly, or of secrecy against adaptive corruption.
- Memcheck does not see instructions whose time depends on their operands, or speculation. Arm ran only under emulation, and nothing ran on macOS.
- The code relies on gnark-crypto's representation of field elements and on its `ClearCofactor`. An importer can select a newer version, and only v0.21.0 was run.

## Second review: version 3 in the protocol

A model that wrote none of the code did this review too, in under an hour. It is no audit. It covers the cryptography and the safety rules that changed between commits 0d262b3
and 3553d582, and the Cosmos SDK module. The first two points of the list above are settled: the ceremony's admission checks each digest's signature, and a dealing is agreed only if a
member that is not faulty holds all of it.

**Result.** No finding is open. I found no forgery, no leak of a secret, no way to frame a member, and no way to two keys.

| | Finding | Action |
|---|---|---|
| 7 | The early prevote of stage 2 required only that the member's own report exists, while `spec/values.pml` requires a valid one. A member on an old disk adopts its report without the complaints, and prevoted a value without the dealer that it accused. Fewer than `t` honest members could then hold valid shares of a qualified dealing | Fixed in 88abff98; `TestAdoptedReportWithoutItsComplaintAllowsNoPrevote` failed before |
| 8 | Every admitted dealing renewed the pause of the remainders. 50 faulty dealers with four dealings each prolonged it from 5 s to 13 minutes. A thin member could so reach `dealing_window` without the whole of a running dealer's dealing | Fixed by the author in 78a98f46; my test then ended the pause at its first check after 5 s |
| 9 | Of 16 seeded bugs, three passed the ceremony's unit tests: an abridged dealing accepted as a whole one, a part of the own dealing, and a late complaint judged without the released body, which would frame its author | Each now fails a test |
| 10 | `cosmos/go.mod` required a commit from before the bucketed registry hash, so a chain node sent the whole registry to a current sidecar on every pass | It requires a later one. No check notices a stale one |

### What I checked

| Subject | Argument | Experiment |
|---|---|---|
| Parts | A verdict reads the header and the recipient's ciphertexts, and the digest binds both. The tree's shape is fixed, so an opening has one encoding. A complaint's signature covers its opening and the dealing's hash, and the verifier recomputes the digest. Only whole dealings are served or cut | A second dealing sent to members that hold a part of the agreed one: all completed it, in 30 seeds |
| Following `f+1` prevotes, also by bitmaps | The first honest prevote for a dealing cannot rest on `f+1` others, in any round. A bitmap counts once per authenticated sender, for the value of its own prevote, so `f+1` equal ones include a true one | 2,500 new seeds of the random scenarios in version 3, with 4 to 13 members; `spec/check` |
| Leaderless round 1 | It obeys the lock. A member's own value only grows, except by the omissions that others accept too | The same |
| The batch and its sum | The first window loses a factor of 6, which the digit size makes up, so two tests still err below 2^-40. The plain sum is exact, with torsion, and a subtotal's other dealings are subtracted. Only a separate check gives a complaint. Each dealing keeps its own job, which ends only after the full burn. The new table of the generator multiplies no secret | The tests of `dkg` and `curve` with 600 cases each, on AVX2 |
| AVX2 | A high sum stays below 6.5 * 2^96, a column below 18 * 2^48, and `-1/p` has 34 bits, so only the intended operations round | 9.7 million products and differences against `math/big`, mostly of extreme limbs; 10.2 million with IFMA. All equal, and below `2p` |
| Ed25519 with tables | It uses the integers of the standard equation and compares encodings, so torsion changes nothing | 251,284 signatures with torsion, non-canonical points and scalars, and extreme limbs: all verdicts are those of `crypto/ed25519`, 61,859 of them valid |
| Regional collectors, G11 | They only add recipients to `sendPartial`. A signature made in advance enters a frame or an aggregate only behind `maySend` | A seeded bug in that guard fails a test |
| Registry hash | Entries and bucket hashes have fixed sizes, so the encoding is injective | Two seeded bugs fail a test |
| `POST /v1/node/sign` | Its bytes start with their own domain and a zero byte. The identity key's other messages have other domains, and those of TLS start with a space or with DER | It needs the API token |
| The SDK module | An inclusion has one encoding and bounded work, and an invalid part changes nothing. Repeated encryption keys stop no announcement. A vote from a proposal that was not committed can be replayed, but only for the same timeout, as if it had been committed | `TestCorruptAndAbandonedProposalsLeaveNodesInAgreement`, also with 60 other seeds; the trial below |

**The trial.** From the guide alone, a new application on SDK v0.55.2, outside the checkout and without a `replace` of Tuvara, needed 8 added or changed lines for the module, and 28 for a consumer
that requests a seed in every block. Four validators with sidecars agreed on every block at the first attempt; one of them was wired without depinject. `verifier.VerifyRound` confirmed a value, and the handler's seed
matched its formula. About 20 wrong inputs to the commands each gave an error that names the cause. The guide lacked how to verify a value, the order `ExportGenesis`, the gas of `prove-shares`, the
authority of a chain without `x/gov`, and the Go version that v0.55.2 needs.

### What stays unverified

- With a short burn, one member that is not faulty may be the only holder of an agreed dealing until the others have its remainder, as G6 states. A dealer can arrange that on fast links too, by pushing parts.
- A proposer that announces an epoch can try block times and replacement keys, and so choose among ceremony IDs. G12's probabilities exclude that; its worst case does not depend on it.
- A member that proposes can include a share proof whose last signature is wrong, for free. That costs each node about 2.5 ms per seat, in that member's blocks only.
- The AVX2 code assumes the default rounding mode, which only foreign code in the process can change.
- Malicious proposals ran only against applications in one process, without CometBFT. The trial did not use v0.53 or an upgrade. I did not repeat the check under Valgrind, and did not review the transcript files' durability, the sync by bitmaps, or the transport.
- `spec/follow.pml` has one round and equal weights, and no bitmaps.

## Third review: before the freeze

This review is model-made too, and no audit. The reviewer wrote none of the code, except the fixes that the table marks as its own; nobody else has reviewed those.
It covers cryptography, signed bytes, and voting and signing rules from 3553d582 to **c3c751ec**.
The experiments ran with Go 1.26.8. With 1.27.3 I repeated the check under Valgrind, and the tests of the arithmetic, attestations, Go clients and transcript files.

**Result.** No finding is open. No fix changed a signed byte. I found no forgery, no leak of a secret, no way to two keys, and no way for `f` members to disqualify an honest dealer or to keep a member from its share.

| | Finding | Test that failed before | State |
|---|---|---|---|
| 11 | `t` shares of any past committee and one gossip link could end the succession for all current clients. Validators stored its handovers to future epochs for ever, and a stored handover keeps members from signing the true one. It could also fill their disks | `TestLeakedKeyCannotPreemptLaterHandovers` | Fixed by the author in ea19e271 |
| 12 | That fix needed an adopted epoch in the plan. It did not apply between a start and the first plan, nor on a chain that includes no certificates | `TestLeakedKeyNamesNoFutureEpochWithoutAnAdoptedOne` | Own fix, b651b888 |
| 13 | Validators accepted such a handover with a wrong start or period. A period of 1 ns made their whole list undecodable | `TestLeakedKeyCannotChangeStartOrPeriod`; `TestHandoverWithInvalidPeriodIsRefused` | ea19e271; own fix in `verifier`, d0f59a3e |
| 14 | The three clients tested for a conflict before the succession window. So an expired committee could make a follower take its honest upstreams for invalid, and answer 503. The follower also remembered expired handovers without a bound | `TestOldCommitteeCannotMakeAnUpstreamInvalid`; a new vector | Own fix, d0f59a3e |
| 15 | In unpacking, a denominator of 0 spoiled one lane with AVX, and all triples without. A dealer could sign a header that an honest sender packs, and that a receiver with another processor refuses as that sender's fault | `TestUnpackingIsTheSameInBothForms` | Own fix, 0911fbd2 |
| 16 | The manual said that an epoch that is cancelled before its start gets no handover. If it is clock-paced and included, one honest member that learns of the cancellation late completes one with `f` malicious members. The model never asserted the claim. `chainstate` cancels no adopted epoch | None: found by reading | The manual states it |

### What I checked

| Subject | Argument | Experiment |
|---|---|---|
| Proofs and keys in lockstep | They share only inversions, and no random weight, so each verdict is exact and the bound 2^-40 is unchanged. A zero denominator moves the whole addition to the complete formulas. A decoder's error leaves the identity, so no point off the curve enters a batch | 11,791 dealings of up to 39 members, with invalid keys, torsion and flipped bits, against 3553d582: equal bytes, 11,624 equal verdicts of batches and single checks, and 23,248 equal judgements. With IFMA, AVX2 and `purego`. `TestChosenPointsChangeNoOtherVerdictOfTheirBatch` is new, and fails if the lanes ignore a zero denominator |
| Secrets | The shared inversion of Diffie-Hellman values is the constant-time one. Only public keys enter the lanes | `.ci/steps/56-portable-arithmetic`, with Valgrind |
| Ed25519 | The formulas are those of RFC 8032, and complete. The integers and the comparison of encodings are unchanged | The test of all small-order and non-canonical encodings; 346,344 random signatures, a third of them altered: all verdicts are those of `crypto/ed25519` |
| Hash to the curve | It is section 6.6.2 of RFC 9380, with its exceptional case. Every hashed message is public | The RFC's five vectors for G2, from gnark-crypto's copy; 35,894 random messages against the library's map |
| No wait for reports | If one honest voter of a quorum held `q` valid reports, or else each held its own, `t` honest members have valid shares of each qualified dealing. Only a complaint makes an entry valid. The model changed in the same commit as the code, and both limit the early vote to round 0 | `spec/values.pml` and its mutations. Whether a member waits depends on its workers, but the simulator gives all the same number. With a random half waiting, 600 new seeds of the random scenarios passed, and `TestSearch` stayed within G12 |
| Readiness, lottery fetches, remainders | They change when a member votes or fetches, not for what. The pause of remainders still ends after 5 s | The 23 seeded bugs of readiness, availability, the winner's fetch, aggregation and attestations are detected |
| Handovers and messages | The bytes are the specified ones. Their lengths 123 and 90 differ from 32 and 47. The ceremony ID binds chain and epoch. No frame makes a claim due. One guard requires the synced release, which a restart restores | `spec/attestation.pml` and its mutations; 1,501 seeds of `attestationsim` |
| `Driver.ReleaseBlock`, G11 | It releases only the final block's round, which earlier blocks have fixed. A reassignment starts at the next block's round, so it uses no released one | Read only |
| Clients | Each checks the subgroup, the identity and the one encoding, so a round has one randomness. TypeScript's weights are secret and have 64 bits, and a key of a batch is trusted only after its own handover. Without a key, a relayer can add only true epochs, so it cannot push the newest out of the window | The vectors in Go, Node.js, Chromium and the EVM |
| Follower | Every reply is verified or derived from signed fields. An announcement is validated before its hash is compared, so it has no field that the hash omits | Its tests with altered replies |
| Direct I/O | The sync follows the write as before, and the head follows the sync. A start syncs before it reads. A stale cached page fails its checksum, and the repair drops the cache first | `test/powerloss` on ext4; the tests of `transcriptfile` and `diskio` on tmpfs, and on ramfs, which refuses `O_DIRECT` |

### Limits that remain

- A validator that is behind trusts its last active key, and can store a forgery under it. Past keys can also name unused epoch numbers between old epochs, which current clients ignore.
- `t` shares of any of the last 16 committees deceive a client, and can then expire the true epochs. Sixteen consecutive epochs that start and are then cancelled would expire their common predecessor too.
- One message per index holds for one data directory, until the epoch's messages are pruned. Beyond that it rests on the chain's finality.
- G12's probabilities now exclude a voter that lacks over 500 kB of withheld dealings at a lottery. That is `f` dealings at about 150 members, and no larger committee than 300 was [simulated](silent-voters.md).
  `TestWorstPlansStayWithinLimits` has no limit for version 3, and fails if that version is forced, although G12's bound holds.
- Nothing ran on Arm, XFS, Btrfs or ZFS. I did not review the transport, and of the backup only its design.

### Changed tests

I read every changed or removed line of the tests from b7c8c32d on, except `test/malicious`. The entries of [attestations](replaced-tests/attestations.md), [follower](replaced-tests/follower.md), [pacing](replaced-tests/pacing.md),
[reports](replaced-tests/reports.md) and [transport](replaced-tests/transport.md) are as strict as before, or follow a replaced rule. `TestAdoptedReportWithoutItsComplaintAllowsNoPrevote` still fails with finding 7 planted.
These changes were in no list when I read them; [stall](replaced-tests/stall.md) and [cpu](replaced-tests/cpu.md) now have most:

| Change | Judgement |
|---|---|
| `TestOnlyLastDealingsOnIdleLinkAreHedged` became `TestIdleMemberHedgesOneRequestInEachCheck`. Seven further tests of the exchange expect the new hedges, timeouts and 32 announcements | They follow replaced rules, and still assert exact requests. A silent source is now asked seven times in a minute instead of four. |
| `TestRemaindersWaitForTheVotesButNotForEver` became `TestDeferredRemaindersWaitForTheVotesButNotForEver` | It keeps the assertion of finding 8, and adds one. |
| `disseminationsim` resumes remainders at a simulated certificate | It follows the new rule. Its limits are unchanged. |
| `TestHeapGrowthFollowsTheScannedSize` and `TestEachCollectionUpdatesTheTarget` moved to `heaptarget` under new names | New expectations for the new formula, and one more assertion. |
| `TestBatchFrameDecodesToItsMessages` ignores the order of fields | Right: no signature or hash covers that encoding. It now requires that no body is copied. |
| `TestKeyDecodersAcceptOnlyNonIdentitySubgroupPoints` calls `NewPublicKey` | The deleted decoder was that call after `DecodeCurvePoint`, which has its own tests. |
| `TestHolderWithDamagedDealingsListsItsEvidence` | Stricter: it was an expected failure. |
| `TestLeakedKeyCannotMakeTheActiveCommitteeSign` restores its handover from the disk | The same assertion; the fix of finding 11 refuses that handover from a peer. |
| `test/promises` allows the condition `address_partly_unreachable` | A new code, with the causes of the allowed `address_unreachable`. |
| Its goal that all conditions clear accepts that condition | Changed after a failure, and right: the pattern admits one address, of the form of the scenario's closed port. |

The later lists [check](replaced-tests/check.md) and [limits](replaced-tests/limits.md) are right too. In the new scenario, the restored node may answer `sign` with 409 for the rest of the run; only its status must show the end of standby.

## Fourth review: the freeze

This review is model-made too, and no audit. The reviewer wrote none of the product. It covers the third reviewer's own fixes, the changes from c3c751ec to **c293a379**,
and the formats of version 3 as a whole, with Go 1.27.3.

**Result.** No byte and no voting rule had to change, and version 3 is frozen. Five findings are gaps in the vectors and in the specification, and are closed. The sixth is open.

| | Finding | Action |
|---|---|---|
| 17 | No vector covered the derivation of the transcript hash, the values, reports, reveals, the lottery's bound, the order of proposers, the fetch keys, or a part on the wire. Version 3 has no earlier release to run beside, so an unnoticed change would have split a later mixed network | `TestVersion3CeremoniesMatchFrozenVectors`, `TestVersion3RulesMatchFrozenVectors` and `TestVersion3FramesMatchFrozenVectors` |
| 18 | The only signed handovers were in a file that `-update` rewrites, and the verifier's vectors had that flag too | Handovers and messages are in `verifier/testdata`, and no flag rewrites a frozen file |
| 19 | The certificate and cryptography pages did not suffice for a handover. Its bytes were on another page, and no page had its three rules of validity or the signature's encoding | Stated. `test/interop/attestation.js` follows the two pages, and verifies a handover of real processes |
| 20 | The lottery's bound was specified with `n`, but version 3 uses `W`. Another implementation would have accepted proposals that this one charges to their sender | Stated, and recomputed in JavaScript |
| 21 | No sample of the seat vectors fell on a stake's first integer, so an error of one passed them | A new vector, computed in Python |
| 22 | With threshold dealers, malicious members can get healthy substitutes listed as `absent`. No key, share or credit depends on that list | **Open:** [threshold-1](bugs/threshold-1-unasked-substitutes-are-absent.md), found by the [search](adversarial-search.md#version-3-at-its-freeze) |

### The three fixes

| Commit | Argument |
|---|---|
| b651b888 | A refused handover costs its sender no exclusion, and is not remembered. Sweeps begin only with the plan and repeat for ever, so a true one that came early is fetched again. A handover to an epoch that has started here is never refused by this rule. |
| d0f59a3e | All three clients decide in one order: exact replay, window, conflict. Go tests the window before the signature, so it calls a forged, expired handover expired, and the others call it invalid; all refuse it. It repeats the test under the write lock. A page of only expired handovers ends a follower's paging, but validators list such a one only beside the true one, or among epochs that they no longer plan. |
| 0911fbd2 | Spare lanes repeat the last triple, so they add no zero. The lanes' elements are reduced before the comparison with 0. A product is 0 exactly if a denominator is, so both forms refuse the same inputs. |

The Solidity client does not check a handover's period. It stores and serves no list, so finding 13 does not apply, and only `t` shares can sign a wrong one.

The later changes touch no signed byte and no voting rule. ece735ce renames, and the new vectors, which were recorded before it, still pass. 99dd61cd joins two equal derivations of a session.
3292ee6d and d5ecd4b3 change when remainders are fetched, and another reviewer read them. I did not review the changes to the beacon's requests, the health exchange or standby.

### The formats

| Subject | Argument |
|---|---|
| Versions | The ceremony ID has the version at a fixed offset after the chain ID's length, and every signature, proof, pad and ticket covers the ID. Only the proof of possession is shared, by design. |
| Kinds | Each Ed25519 tag ends with a zero byte, so none is a prefix of another. The group key signs 32, 47, 90 or 123 bytes, and each length has one use. |
| Encodings | Every list has its count before it, or follows from `n`, `t` and `W`. A whole and an abridged dealing have one size only if `W` = 1, and a packed and a plain header only if `t` < 3, where they are equal. |
| Unbound fields | The two windows are in the network file and not in the ID; they decide only how long members wait. A handover's `previous_epoch` is unsigned, but selects the key. A message's `epoch` is bound through its ID. A dealing's body is bound by its subject. |
| Limits | Positions and share indexes fit their 16 bits. The largest certificate has 267,169 bytes of a gossip frame's 294,912, the largest evidence 787,169 of 1 MiB, and the largest partial signature 262,080 of a mesh frame's 4 MiB. A draw of 4,096 seats can give over 2,000 members, which `chainstate` reports as `TooManyMembers`. |
| `DrawSeats` | It uses `math/big` and SHA-256 only. Without a remainder there is no draw, so it never samples below 0. The only floating-point rank orders collectors, and decides no signed byte. |

### The freeze

`go run ./test/seededbugs -run ^format/` changes each of 39 tags and 27 encodings, limits and rules, alone. The first run detected 63. One of the others was finding 21, and one named the wrong test.
The third was in my own vector: 256 is 1 modulo 5, so ties of 5 and 10 could not show the byte order of the rotation. Now all 66 are detected. The vectors also pass with AVX2 only, and on arm64 under QEMU.
`test/upgrade/testdata/fifth-release` is a data directory of version 3 that later releases must open.

Not pinned by a vector: the frames that control dissemination and sync, which may gain fields, and the timeouts. The next release's mixed network must cover those.
The schedule's seed is still lowercased by Go's Unicode tables (known issue connectors-3); that belongs to the network file, and not to a version.
