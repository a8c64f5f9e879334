package blackbox

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

const (
	operatorName = "operator-1"
	// maxAnonymousSubscriberCount is the documented limit for subscribers without the token.
	maxAnonymousSubscriberCount = 64
	metricsSampleCount          = 6
)

// probeMetrics runs while the chain is halted after lastRound of the active epoch.
func (s *scenario) probeMetrics(active announcement, lastRound int) {
	for name, value := range map[string]int{
		"tuvara_ready": 1, "tuvara_standby": 0, "tuvara_beacon_missing_rounds": 0,
		"tuvara_registry_height": s.getRegistryHeight(), "tuvara_validators": len(s.order), "tuvara_address_records": len(s.order),
		"tuvara_beacon_round": lastRound, "tuvara_beacon_due_round": lastRound,
		`tuvara_epoch_number{slot="active"}`: active.Epoch, `tuvara_epoch_quorum{slot="active"}`: active.GetQuorum(),
	} {
		s.waitForGoal(goal{Promise: metricValues, Nodes: s.validators[:metricsSampleCount], Path: "/metrics", Text: fmt.Sprintf("\n%s %d\n", name, value)},
			time.Now().Add(reactionTimeout))
	}
}

// probeSubscriberLimit expects that subscribers without the token cannot lock out the chain node.
func (s *scenario) probeSubscriberLimit(node int) {
	p := s.machines[node].process.Load()
	statuses := append(slices.Repeat([]int{http.StatusOK}, maxAnonymousSubscriberCount), http.StatusServiceUnavailable, http.StatusOK)
	for index, status := range statuses {
		request := must(http.NewRequest(http.MethodGet, "http://"+p.api+"/v1/events", nil))
		if index == len(statuses)-1 {
			request.Header.Set("Authorization", "Bearer "+p.token)
		}
		e := Entry{Kind: kindLocal, Node: node, Path: fmt.Sprint("subscriber ", index+1), Expected: &expectation{accessControl, status, ""}}
		response, err := s.client.Do(request)
		if err == nil {
			defer response.Body.Close()
			e.Status = response.StatusCode
		}
		s.appendEntry(e)
	}
}

func (s *scenario) probeRegistration(node int) {
	output := s.runCommand(expectation{commandLine, 0, ""}, "register", "--key", s.testbed.GetFiles(node).Key, "--chain-id", chainID, "--operator", operatorName)
	s.appendEntry(Entry{Kind: kindRegister, Node: node, Body: strings.TrimSpace(output.Body)})
}

// checkRegistrations checks all but the proof of possession of the encryption key.
func (c *checker) checkRegistrations() {
	const registrationSize = 193
	for _, e := range c.entries[kindRegister] {
		id, encryptionKey := reference.DecodeID(c.keys[e.Node].ID), []byte(c.keys[e.Node].EncryptionKey)
		statement := slices.Concat([]byte("tuvara/registration/v1\x00"), reference.EncodeUint32(len(chainID)), []byte(chainID),
			reference.EncodeUint32(len(operatorName)), []byte(operatorName), id, encryptionKey)
		encoded, err := hex.DecodeString(e.Body)
		c.assert(registryChanges, err == nil && len(encoded) == registrationSize && bytes.HasPrefix(encoded, slices.Concat([]byte{1}, id, encryptionKey)) &&
			ed25519.Verify(id, statement, encoded[registrationSize-ed25519.SignatureSize:]), e, "invalid registration")
	}
}
