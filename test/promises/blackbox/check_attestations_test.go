//go:build e2e

package blackbox

import (
	"net/http"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

// buildHandover returns the entries of epoch 2, which has just started, and a reply with its handover.
func (f *fixture) buildHandover(change func(*handover)) []Entry {
	next := f.announcement
	next.Epoch, next.EpochStart = 2, f.now
	polynomial := derivePolynomial(next, f.keys, f.ids)
	commitments := []reference.HexBytes{computePublicKey(polynomial[0]), computePublicKey(polynomial[1])}
	body := handover{1, 2, next.ComputeCeremonyID(chainID), commitments[0], next.EpochStart, next.BeaconPeriod,
		signMessage(f.polynomial[0], next.encodeHandover(commitments[0]))}
	change(&body)
	return []Entry{{Kind: kindAnnounce, Announcement: &next},
		f.buildCall("GET /v1/epochs/2", encodeJSON(epochView{Epoch: 2, State: "succeeded", Qualified: f.ids, Commitments: commitments})),
		f.buildCall("GET /v1/epochs/2/handover", encodeJSON(body))}
}

// buildSignedMessage releases message 0 on releaserCount members, and replies with the signature for signedIndex.
func (f *fixture) buildSignedMessage(releaserCount, signedIndex int) (entries []Entry) {
	for node := range releaserCount {
		entries = append(entries, changeEntry(f.buildCall("PUT "+formatMessagePath(1, 0), "{}"), func(e *Entry) { e.Node = node }))
	}
	hash := reference.HashParts([]byte{0xc0, 0xff, 0xee})
	body := signedMessage{1, f.ComputeCeremonyID(chainID), 0, hash, signMessage(f.polynomial[0], f.encodeMessage(signedIndex, hash))}
	return append(entries, f.buildCall("GET "+formatMessagePath(1, 0), encodeJSON(body)))
}

func TestOneCorruptedAttestationViolatesItsPromise(t *testing.T) {
	runCorruptionCases(t, func() *fixture { return newFixtureWithVersion(3, beaconPeriod.String()) }, map[string]corruptionCase{
		"handover with another start": {validHandover, func(f *fixture, isCorrupted bool) []Entry {
			return f.buildHandover(func(body *handover) {
				body.EpochStart = body.EpochStart.Add(selectValue(isCorrupted, 0, time.Second))
			})
		}},
		"handover with a round's signature": {validHandover, func(f *fixture, isCorrupted bool) []Entry {
			return f.buildHandover(func(body *handover) {
				body.Signature = selectValue(isCorrupted, body.Signature, decodeJSON[beaconRound](f.buildRound(1, 1).Body).Signature)
			})
		}},
		"handover to a cancelled epoch": {validHandover, func(f *fixture, isCorrupted bool) []Entry {
			cancelled := announcement{reference.Announcement{Epoch: selectValue(isCorrupted, 3, 2)}}
			return append(f.buildHandover(func(*handover) {}), Entry{Kind: kindCancel, Announcement: &cancelled})
		}},
		"message below the threshold": {messageRelease, func(f *fixture, isCorrupted bool) []Entry {
			return f.buildSignedMessage(selectValue(isCorrupted, 2, 1), 0)
		}},
		"message of another index": {validSignedMessage, func(f *fixture, isCorrupted bool) []Entry {
			return f.buildSignedMessage(2, selectValue(isCorrupted, 0, 1))
		}},
		"lost message": {durableAttestation, func(f *fixture, isCorrupted bool) []Entry {
			entries := f.buildSignedMessage(2, 0)
			absent := f.buildCall("GET "+formatMessagePath(1, 0), `{"error":"not released"}`)
			absent.Status, absent.Disk = http.StatusNotFound, selectValue(isCorrupted, 1, 0)
			return append(entries, absent)
		}},
		"follower with another round": {followerReplies, func(f *fixture, isCorrupted bool) []Entry {
			return []Entry{changeEntry(f.buildRound(1, selectValue(isCorrupted, 1, 2)), func(e *Entry) { e.Kind, e.Node = kindFollower, followerNode })}
		}},
	})
}
