package blackbox

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

var epochPathPattern = regexp.MustCompile(`^/v1/epochs/(\d+)(/beacon/public/|.*)`)

// diskID identifies a node's data directory between two rollbacks.
type diskID struct{ node, disk int }

// reply is a call that got a response. epoch is the number in its path, or 0.
type reply struct {
	*Entry
	epoch int
}

func (e *Entry) getDiskID() diskID { return diskID{e.Node, e.Disk} }

// checker indexes a record. Two replies are ordered only if one ended before the other started.
type checker struct {
	*report
	keys          []keyFile
	announcements map[int]announcement
	entries       map[entryKind][]*Entry
	replies       map[string][]reply           // By method and path, with "{epoch}" for the prefix "/v1/epochs/N".
	polynomials   map[int][]fr.Element         // By epoch; derived from the key files, unless a malicious dealer is qualified.
	commitments   map[int][]reference.HexBytes // By epoch; the first that a node reported.
	dueTimes      cache[[2]int, time.Time]     // By epoch and round.
	verdicts      cache[string, bool]          // By epoch, message and signature.
	releases      map[int]map[int][]release    // By epoch and node.
	firstStarts   map[storedEpoch]*Entry       // The first status that shows the epoch as active.
	firstKeys     map[storedEpoch]*Entry       // The first list of epochs that shows a success certificate.
	cancellations map[storedEpoch]*Entry       // The first acknowledged DELETE.
}

// cache is safe for concurrent use.
type cache[K comparable, V any] struct{ results sync.Map }

func (c *cache[K, V]) getOrCompute(key K, compute func() V) V {
	getResult, _ := c.results.LoadOrStore(key, sync.OnceValue(compute))
	return getResult.(func() V)()
}

func checkRecord(entries []Entry) *report {
	c := &checker{report: newReport(),
		announcements: map[int]announcement{}, entries: map[entryKind][]*Entry{},
		replies: map[string][]reply{}, polynomials: map[int][]fr.Element{}, commitments: map[int][]reference.HexBytes{}}
	for index := range entries {
		c.indexEntry(&entries[index])
	}
	c.deriveKeys()
	c.indexEligibility()
	c.indexReleases()
	runParallel([]func(){c.checkGoals, c.checkStates, c.checkKeyDerivation, c.checkTranscripts, c.checkDealerCounts,
		c.checkPartialSignatures, c.checkBeaconRounds, c.checkBeaconInfo, c.checkAddresses, c.checkGossipLimit,
		c.checkDurablePuts, c.checkEvents, c.checkFormats, c.checkSecrets, c.checkActiveEpochs, c.checkCancellations, c.checkTranscriptRetention,
		c.checkRoundEvents, c.checkBeaconHeaders, c.checkConditions, c.checkAddressVersions,
		c.checkReleaseMarks, c.checkDealerLists, c.checkProblems, c.checkRegistrations, c.checkEvidence, c.checkAttestations}, func(check func()) { check() })
	return c.report
}

func (c *checker) indexEntry(e *Entry) {
	c.entries[e.Kind] = append(c.entries[e.Kind], e)
	if expected := e.Expected; expected != nil {
		c.assert(expected.Promise, e.Status == expected.Status && strings.Contains(e.Body, expected.Text), e,
			fmt.Sprintf("expected status %d and text %q", expected.Status, expected.Text))
	}
	switch {
	case e.Kind == kindSetup:
		c.keys = e.Validators
	case e.Kind == kindAnnounce:
		c.announcements[e.Announcement.Epoch] = *e.Announcement
	case e.Kind == kindCall && e.Status != 0:
		route, epoch := e.Method+" "+strings.TrimSuffix(e.Path, "?force=true"), 0
		if match := epochPathPattern.FindStringSubmatch(e.Path); match != nil {
			route, epoch = e.Method+" {epoch}"+match[2], must(strconv.Atoi(match[1]))
			if _, announced := c.announcements[epoch]; !announced {
				c.assert(statusCodes, e.Status != http.StatusOK, e, "200 for an epoch that was never announced")
				return
			}
		}
		c.replies[route] = append(c.replies[route], reply{e, epoch})
	}
}

func (c *checker) isMalicious(a announcement, id string) bool {
	return slices.ContainsFunc(c.entries[kindMalicious], func(e *Entry) bool { return c.keys[e.Node].ID == id && e.End.Before(a.CeremonyStart) })
}

func (c *checker) areAllMalicious(a announcement, ids []string) bool {
	return !slices.ContainsFunc(ids, func(id string) bool { return !c.isMalicious(a, id) })
}

func (c *checker) hasKey(epoch int) bool { return len(c.commitments[epoch]) > 0 }

func (c *checker) hasSecondInstance(node int) bool {
	return slices.ContainsFunc(slices.Concat(c.keys[:node], c.keys[node+1:]), func(other keyFile) bool { return other.ID == c.keys[node].ID })
}

// forEachSuccess calls visit with each reply of route that has status 200, and its decoded body.
func forEachSuccess[T any](c *checker, route string, visit func(reply, T)) {
	for _, r := range c.replies[route] {
		var body T
		if r.Status == http.StatusOK && c.assert(statusCodes, json.Unmarshal([]byte(r.Body), &body) == nil, r.Entry, "body does not decode") {
			visit(r, body)
		}
	}
}

// matchesFirst stores the first value for key, and reports whether value equals it.
func matchesFirst[K, V comparable](values map[K]V, key K, value V) bool {
	if _, found := values[key]; !found {
		values[key] = value
	}
	return values[key] == value
}

func (c *checker) checkGoals() {
	runParallel(c.entries[kindGoal], func(e *Entry) {
		satisfied, lastReplies := map[int]bool{}, map[int]Entry{}
		for _, call := range c.entries[kindCall] {
			if call.Path == e.Goal.Path && !satisfied[call.Node] && !call.Start.Before(e.Start) && !call.End.After(e.End) {
				satisfied[call.Node], lastReplies[call.Node] = e.Goal.isSatisfiedBy(*call, c.keys[call.Node].ID), *call
			}
		}
		for _, node := range e.Goal.Nodes {
			last := lastReplies[node]
			last.Node = node
			c.assert(e.Goal.Promise, satisfied[node], &last, "goal not reached by "+e.End.Format("15:04:05.000"))
		}
	})
}

func (c *checker) checkDurablePuts() {
	epochPuts, registryPuts := map[diskID][]reply{}, map[diskID][]reply{}
	forEachSuccess(c, "PUT {epoch}", func(r reply, _ struct{}) { epochPuts[r.getDiskID()] = append(epochPuts[r.getDiskID()], r) })
	forEachSuccess(c, "PUT /v1/validators", func(r reply, _ struct{}) { registryPuts[r.getDiskID()] = append(registryPuts[r.getDiskID()], r) })
	forEachSuccess(c, "GET /v1/epochs", func(r reply, list epochList) {
		c.assert(durablePut, !slices.ContainsFunc(epochPuts[r.getDiskID()], func(put reply) bool {
			return put.End.Before(r.Start) && !slices.ContainsFunc(list.Epochs, func(view epochView) bool { return view.Epoch == put.epoch })
		}), r.Entry, "an acknowledged announcement is missing")
	})
	forEachSuccess(c, "GET /v1/status", func(r reply, status nodeStatus) {
		heights := []int{status.RegistryHeight} // Any height is valid before the first PUT.
		for _, put := range registryPuts[r.getDiskID()] {
			height := decodeJSON[registryBody](put.Body).Height
			if isBefore(put.Entry, r) {
				heights = []int{height}
			} else if put.Start.Before(r.End) {
				heights = append(heights, height)
			}
		}
		c.assert(durablePut, slices.Contains(heights, status.RegistryHeight), r.Entry, "registry_height differs from the acknowledged one")
	})
}
