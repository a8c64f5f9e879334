package blackbox

import (
	"bytes"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

// itemPathPattern matches the paths whose reply never changes. Its groups are the epoch and the route.
var itemPathPattern = regexp.MustCompile(`^/v1/epochs/(\d+)/(handover$|messages/|beacon/public/[1-9])`)

type handover struct {
	PreviousEpoch int                `json:"previous_epoch"`
	Epoch         int                `json:"epoch"`
	CeremonyID    reference.HexBytes `json:"ceremony_id"`
	GroupKey      reference.HexBytes `json:"group_key"`
	EpochStart    time.Time          `json:"epoch_start"`
	BeaconPeriod  string             `json:"beacon_period"`
	Signature     reference.HexBytes `json:"signature"`
}

type handoverList struct{ Handovers []handover }

type signedMessage struct {
	Epoch       int                `json:"epoch"`
	CeremonyID  reference.HexBytes `json:"ceremony_id"`
	Index       int                `json:"index"`
	MessageHash reference.HexBytes `json:"message_hash"`
	Signature   reference.HexBytes `json:"signature"`
}

// checkAttestations checks the handovers and messages of all validators and of the follower, and the follower's rounds.
func (c *checker) checkAttestations() {
	firstReplies := map[storedRound]*Entry{}
	for _, e := range slices.Concat(c.entries[kindCall], c.entries[kindFollower]) {
		match := itemPathPattern.FindStringSubmatch(e.Path)
		isRound := e.Path == latestRoundPath || strings.Contains(e.Path, "/beacon/")
		if e.Method != http.MethodGet || e.Status == 0 || isRound && e.IsCall() {
			continue
		}
		if stored := (storedRound{e.getDiskID(), e.Path}); match != nil && isBefore(firstReplies[stored], reply{Entry: e}) {
			c.assert(durableAttestation, e.Body == firstReplies[stored].Body, e, "the reply differs from an earlier one of this disk")
		} else if match != nil && e.Status == http.StatusOK {
			firstReplies[stored] = e
		}
		switch {
		case e.Status != http.StatusOK:
		case e.Path == handoversPath:
			for _, listed := range decodeJSON[handoverList](e.Body).Handovers {
				c.checkHandover(e, listed.Epoch, listed)
			}
		case e.Path == latestRoundPath:
			round := decodeJSON[timedRound](e.Body)
			c.checkFollowerRound(e, round.Epoch, round.beaconRound)
		case match == nil:
		case match[2] == "handover":
			c.checkHandover(e, must(strconv.Atoi(match[1])), decodeJSON[handover](e.Body))
		case match[2] == "messages/":
			c.checkMessage(e, decodeJSON[signedMessage](e.Body))
		default:
			c.checkFollowerRound(e, must(strconv.Atoi(match[1])), decodeJSON[beaconRound](e.Body))
		}
	}
}

func (c *checker) verifySignature(epoch int, message, signature []byte) bool {
	return c.verdicts.getOrCompute(fmt.Sprintf("%d %x %x", epoch, message, signature), func() bool {
		return reference.VerifySignature(c.getGroupKey(epoch), message, signature)
	})
}

// hasGoverned assumes that the chain cancels no epoch of version 3 after its start.
func (c *checker) hasGoverned(epoch int, moment time.Time) bool {
	return c.hasKey(epoch) && c.mayHaveStarted(epoch, moment) && c.findCancellation(epoch) == nil
}

func (c *checker) checkHandover(e *Entry, epoch int, body handover) {
	a := c.announcements[epoch]
	if !c.assert(validHandover, a.ProtocolVersion == 3 && c.hasGoverned(epoch, e.End), e, "the epoch has no key, has not started or is cancelled") {
		return
	}
	previousEpoch := 0
	for number := range c.announcements {
		if number < epoch && c.hasGoverned(number, e.End) {
			previousEpoch = max(previousEpoch, number)
		}
	}
	expected := handover{previousEpoch, epoch, a.ComputeCeremonyID(chainID), c.getGroupKey(epoch), a.EpochStart.UTC(), a.BeaconPeriod, body.Signature}
	body.EpochStart = body.EpochStart.UTC()
	c.assert(validHandover, encodeJSON(body) == encodeJSON(expected), e, "expected "+encodeJSON(expected))
	c.assert(validHandover, c.verifySignature(previousEpoch, a.encodeHandover(expected.GroupKey), body.Signature), e, "the signature is invalid")
}

func (c *checker) checkMessage(e *Entry, body signedMessage) {
	a := c.announcements[body.Epoch]
	var releasers []string
	for _, put := range c.replies[fmt.Sprintf("PUT {epoch}/messages/%d", body.Index)] {
		message := decodeJSON[struct{ Message reference.HexBytes }](put.Request).Message
		if put.Path == e.Path && put.Status == http.StatusOK && put.Start.Before(e.End) && bytes.Equal(reference.HashParts(message), body.MessageHash) {
			releasers = append(releasers, c.keys[put.Node].ID)
		}
	}
	c.assert(messageRelease, a.SumWeights(func(id string) bool { return slices.Contains(releasers, id) }) >= a.GetThreshold(),
		e, "this message is released on less than weight t")
	c.assert(validSignedMessage, e.Path == formatMessagePath(body.Epoch, body.Index) && bytes.Equal(body.CeremonyID, a.ComputeCeremonyID(chainID)) &&
		c.verifySignature(body.Epoch, a.encodeMessage(body.Index, body.MessageHash), body.Signature), e, "the signature is not for this epoch and index")
}

func (c *checker) checkFollowerRound(e *Entry, epoch int, round beaconRound) {
	isRequested := e.Path == latestRoundPath || e.Path == formatRoundPath(epoch, round.Round)
	c.assert(followerReplies, isRequested && c.hasKey(epoch) && !c.getDueTime(epoch, round.Round).After(e.End) &&
		bytes.Equal(round.Randomness, reference.HashParts(round.Signature)) &&
		c.verifySignature(epoch, reference.HashParts(reference.EncodeUint64(int64(round.Round))), round.Signature), e, "the round is invalid or early")
}
