package main

import "strings"

const (
	dealingVectors     = "dkg.TestBytesMatchWeightedVectors"
	verifierVectors    = "verifier.TestVersion3"
	ceremonyVectors    = "ceremony.TestVersion3"
	attestationVectors = "attestation.TestVersion3"
	seatVectors        = "chain.TestDrawsMatchTheVectors"
)

// formatBugs change the frozen bytes of protocol version 3. Signer and verifier change alike, so only a vector detects most.
var formatBugs = []bug{
	changeTag("chain/digest.go", "tuvara/ceremony/v1", verifierVectors),
	changeTag("chain/digest.go", "tuvara/confirmation/v1", verifierVectors),
	changeTag("chain/digest.go", "tuvara/abort/v1", verifierVectors),
	changeTag("chain/digest.go", "tuvara/result/v1", verifierVectors),
	changeTag("chain/digest.go", "tuvara/result/v2", verifierVectors),
	changeTag("chain/seats.go", "tuvara/seats/v1", seatVectors),
	changeTag("chain/registration.go", "tuvara/registration/v1", "verifier.TestCasesMatchFrozenVectors"),
	changeTag("chain/message.go", "dealing", ceremonyVectors),
	changeTag("chain/message.go", "complaint", ceremonyVectors),
	changeTag("chain/message.go", "reveal", ceremonyVectors),
	changeTag("chain/message.go", "report", ceremonyVectors),
	changeTag("chain/message.go", "round_change", ceremonyVectors),
	changeTag("chain/message.go", "prevote", ceremonyVectors),
	changeTag("chain/message.go", "precommit", ceremonyVectors),
	changeTag("chain/message.go", "proposal", ceremonyVectors),
	changeTag("dkg/session.go", "coefficient", dealingVectors),
	changeTag("dkg/session.go", "ephemeral-secret", dealingVectors),
	changeTag("dkg/session.go", "share-pad", dealingVectors),
	changeTag("dkg/session.go", "dealing-digest", dealingVectors),
	changeTag("dkg/session.go", "ephemeral-key-proof", dealingVectors),
	changeTag("dkg/session.go", "constant-term-proof", dealingVectors),
	changeTag("dkg/session.go", "complaint-proof", dealingVectors),
	changeTag("dkg/session.go", "ticket-proof", dealingVectors),
	changeTag("dkg/session.go", "TUVARA-TICKET", dealingVectors),
	changeTag("dkg/encryption.go", "tuvara/dkg/encryption-secret/v1", dealingVectors),
	changeTag("internal/dkg/proof/proof.go", "tuvara/dkg/proof-nonce/v1", dealingVectors),
	changeTag("internal/dkg/proof/statements.go", "tuvara/dkg/possession-proof/v1", "verifier.TestCasesMatchFrozenVectors"),
	changeTag("internal/system/keyfile/key.go", "tuvara/key/identity/v1", ceremonyVectors),
	changeTag("internal/system/keyfile/key.go", "tuvara/key/encryption/v1", ceremonyVectors),
	changeTag("internal/system/keyfile/key.go", "tuvara/key/dealing/v1", ceremonyVectors),
	changeTag(ceremonyDirectory+"outcome.go", "tuvara/transcript/v1", ceremonyVectors),
	changeTag(ceremonyDirectory+"proposers.go", "tuvara/proposer-order/v1", ceremonyVectors),
	changeTag(ceremonyDirectory+"transcript.go", "tuvara/value-key/v1", ceremonyVectors),
	changeTag(ceremonyDirectory+"transcript.go", "tuvara/proof-key/v1", ceremonyVectors),
	changeTag(ceremonyDirectory+"transcript.go", "tuvara/conflict-key/v1", ceremonyVectors),
	changeTag("verifier/handover.go", "tuvara/handover/v1", verifierVectors),
	changeTag("verifier/handover.go", "tuvara/message/v1", verifierVectors),
	changeTag("beacon/beacon.go", "BLS_SIG_BLS12381G2", dealingVectors),
	{"format/tag/sign/v1", "beacon/beacon.go", `= "tuvara/sign/v1`, `= "xtuvara/sign/v1`, verifierVectors},

	{"format/id_omits_announced_at", "chain/digest.go", "a.AnnouncedAt.UnixNano()", "a.CeremonyStart.UnixNano()", verifierVectors},
	{"format/id_omits_dealers", "chain/digest.go", "string(a.Dealers)", "string(DealersAll)", verifierVectors},
	{"format/id_has_short_weights", "chain/digest.go", "AppendUint32(data, uint32(weight))", "AppendUint16(data, uint16(weight))", verifierVectors},
	{"format/dealer_lists_are_little_endian", "chain/certificate_dealers.go", "BigEndian.AppendUint16(data, uint16(index))", "LittleEndian.AppendUint16(data, uint16(index))", ceremonyVectors},
	{"format/dealer_signs_body", "chain/message.go", "m.Body = nil", "", verifierVectors},
	{"format/failure_needs_no_majority", "chain/certificate.go", "announcement.Majority()", "announcement.FaultLimit() + 1", verifierVectors},
	{"format/ties_rotate_differently", "chain/weights.go", "BigEndian.Uint64(ceremonyID[:])", "LittleEndian.Uint64(ceremonyID[:])", ceremonyVectors},
	{"format/lower_member_limit", "chain/limits.go", "MaxWeightedCommitteeSize = 2000", "MaxWeightedCommitteeSize = 1999", "chain.TestLargestAnnouncement"},
	{"format/lower_weight_limit", "chain/limits.go", "MaxTotalWeight = 4096", "MaxTotalWeight = 4095", seatVectors},
	{"format/seat_counter_is_little_endian", "chain/seats.go", "BigEndian.AppendUint64(nil, s.counter)", "LittleEndian.AppendUint64(nil, s.counter)", seatVectors},
	{"format/seat_sample_is_shifted", "chain/seats.go", "sample.Add(sample, big.NewInt(1))", "sample", seatVectors},
	{"format/dealing_has_version_1_tags", "dkg/session.go", "domains: format.getDomains()", "domains: unweightedFormat.getDomains()", dealingVectors},
	{"format/pad_omits_share_index", "dkg/encryption.go", "c.dealer, shareIndex)", "c.dealer, 1)", dealingVectors},
	{"format/ranks_count_from_2", "dkg/ticket.go", "uint32(draw)", "uint32(draw+1)", dealingVectors},
	{"format/smaller_leaves", "internal/dkg/merkle/merkle.go", "maxLeafItemCount = 8", "maxLeafItemCount = 7", dealingVectors},
	{"format/left_subtree_is_larger", "internal/dkg/merkle/merkle.go", "(r.Start + r.End) / 2", "(r.Start + r.End + 1) / 2", dealingVectors},
	{"format/other_node_prefix", "internal/dkg/merkle/merkle.go", "nodePrefix = 1", "nodePrefix = 2", dealingVectors},
	{"format/other_complaint_kind", "internal/dkg/layout/layout.go", "KindInvalidShare byte = 2", "KindInvalidShare byte = 3", dealingVectors},
	{"format/transcript_swaps_values", ceremonyDirectory + "outcome.go", "dealings.decision[:], reports.decision[:]", "reports.decision[:], dealings.decision[:]", ceremonyVectors},
	{"format/report_names_share_index", ceremonyDirectory + "publisher.go", "uint16(dealing.Author)", "uint16(p.getShareIndex(dealing.Author))", ceremonyVectors},
	{"format/more_lottery_winners", ceremonyDirectory + "proposers.go", "meanProposerCount = 12", "meanProposerCount = 13", ceremonyVectors},
	{"format/lottery_bound_counts_members", ceremonyDirectory + "proposers.go", "uint64(p.committee.GetTotalWeight())", "uint64(p.memberCount)", ceremonyVectors},
	{"format/part_is_not_packed", ceremonyDirectory + "parts.go", "part.PackHeader()", "part.Header()", ceremonyVectors},
	{"format/handover_has_milliseconds", "verifier/handover.go", "h.EpochStart.UnixNano()", "h.EpochStart.UnixMilli()", verifierVectors},
	{"format/message_omits_index", "verifier/handover.go", "data, m.Index)", "data, 0)", verifierVectors},
	{"format/other_attestation_kind", attestationDirectory + "attestation.go", "KindMessage  Kind = 2", "KindMessage  Kind = 3", attestationVectors},
	{"format/partials_are_compressed", "internal/protocol/threshold/keys.go", "return bls.Uncompressed", "return bls.Compressed", attestationVectors},
}

// changeTag returns the bug that puts a letter before the string literal that starts with tag.
func changeTag(file, tag, detector string) bug {
	return bug{"format/tag/" + strings.TrimPrefix(tag, "tuvara/"), file, `"` + tag, `"x` + tag, detector}
}
