package blackbox

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	registryHeight = 10
	rejectedEpoch  = 99
)

func (s *scenario) encodeRegistry(height int, nodes []int) string {
	return fmt.Sprintf(`{"height":%d,"validators":%s}`, height, encodeJSON(s.listValidators(nodes)))
}

// probeAPI sends the documented valid and invalid requests to one member of epoch 1 and one non-member.
func (s *scenario) probeAPI(a announcement) {
	s.registry = s.encodeRegistry(registryHeight, s.validators)
	runParallel(s.validators, s.sendChainState)
	modify := func(epoch int, change func(*announcement)) string {
		modified := a
		modified.Epoch, modified.Members = epoch, slices.Clone(a.Members)
		change(&modified)
		return encodeJSON(modified)
	}
	equivalent := modify(a.Epoch, func(m *announcement) {
		m.Threshold, m.Deadline = a.GetThreshold(), a.Deadline.In(time.FixedZone("", 7200))
		m.Members[0].ID = strings.ToUpper(m.Members[0].ID)
	})
	rejectedPath := formatEpochPath(rejectedEpoch, "")
	invalid := func(field string) expectation { return expectation{statusCodes, http.StatusUnprocessableEntity, field} }
	status := func(code int) expectation { return expectation{statusCodes, code, ""} }
	conflict := expectation{idempotence, http.StatusConflict, ""}
	probes := []struct {
		request, body string
		expected      expectation
	}{
		{"PUT /v1/epochs/1", equivalent, expectation{idempotence, http.StatusOK, fmt.Sprintf("%x", a.ComputeCeremonyID(chainID))}},
		{"PUT /v1/epochs/1", modify(a.Epoch, func(m *announcement) { slices.Reverse(m.Members) }), conflict},
		{"PUT /v1/validators", s.encodeRegistry(registryHeight, s.order), expectation{idempotence, http.StatusOK, ""}},
		{"PUT /v1/validators", s.encodeRegistry(registryHeight, s.order[1:]), conflict},
		{"PUT /v1/validators", s.encodeRegistry(registryHeight-1, s.order), conflict},
		{"PUT /v1/validators", s.encodeRegistry(registryHeight+1, []int{0, 0}), invalid("validators")},
		{"PUT " + rejectedPath, modify(rejectedEpoch, func(m *announcement) { m.Members = m.Members[:3] }), invalid("members")},
		{"PUT " + rejectedPath, modify(rejectedEpoch, func(m *announcement) { m.Members[1] = m.Members[0] }), invalid("members")},
		{"PUT " + rejectedPath, modify(rejectedEpoch, func(m *announcement) { m.Deadline = m.CeremonyStart }), invalid("ceremony_deadline")},
		{"PUT " + rejectedPath, modify(rejectedEpoch, func(m *announcement) { m.EpochStart = m.Deadline.Add(-1) }), invalid("epoch_start")},
		{"PUT " + rejectedPath, modify(rejectedEpoch, func(m *announcement) { m.Threshold = a.GetThreshold() - 1 }), invalid("threshold")},
		{"PUT " + rejectedPath, modify(rejectedEpoch, func(m *announcement) { m.Threshold = a.GetQuorum() + 1 }), invalid("threshold")},
		{"PUT " + rejectedPath, modify(rejectedEpoch, func(m *announcement) { m.ProtocolVersion, m.BeaconPeriod = 1, chainPaced }), invalid("beacon_period")},
		{"PUT " + rejectedPath, modify(rejectedEpoch, func(m *announcement) { m.ProtocolVersion, m.BeaconPeriod = 2, "" }), invalid("beacon_period")},
		{"PUT " + rejectedPath, modify(rejectedEpoch, func(m *announcement) { m.ProtocolVersion = 4 }), invalid("protocol_version")},
		{"PUT /v1/epochs/1", modify(a.Epoch, func(m *announcement) { m.ProtocolVersion, m.BeaconPeriod = 2, "1s" }), conflict},
		{"PUT /v1/epochs/1/release", encodeRelease(1), expectation{releaseCalls, http.StatusConflict, ""}},
		{"PUT " + rejectedPath + "/release", encodeRelease(1), expectation{releaseCalls, http.StatusNotFound, ""}},
		{"PUT " + rejectedPath, encodeJSON(a), invalid("epoch")},
		{"PUT " + rejectedPath, "{", status(http.StatusBadRequest)},
		{"PUT " + rejectedPath, strings.Repeat(" ", 1<<20) + "{}", status(http.StatusRequestEntityTooLarge)},
		{"GET " + rejectedPath, "", status(http.StatusNotFound)},
		{"POST " + rejectedPath + "/sign", signRequest, status(http.StatusNotFound)},
		{"POST /v1/epochs/1/sign", `{"message":"xyz"}`, invalid("message")},
		{"POST /v1/epochs/1/sign", `{"message":"00","extra":1}`, invalid("extra")},
		{"PUT /v1/node/addresses", `{"addresses":[]}`, invalid("addresses")},
		{"PUT /v1/node/addresses", `{"addresses":["127.2.0.1"]}`, invalid("127.2.0.1")},
		{"PUT /v1/node/addresses", strings.Repeat(" ", 16<<10) + "{}", status(http.StatusRequestEntityTooLarge)},
		{"GET /v1/epochs/abc", "", status(http.StatusBadRequest)},
		{"GET /v1/epochs?limit=1001", "", invalid("limit")},
		{"GET /v1/addresses/" + strings.Repeat("0", 64), "", status(http.StatusNotFound)},
		{"GET /v1/events?kind=other", "", invalid("other")},
		{"GET /v1/node/checks", "", expectation{statusCodes, http.StatusOK, "reachability"}},
		{"GET /metrics", "", expectation{statusCodes, http.StatusOK, "tuvara_epoch_state"}},
		{"GET /", "", status(http.StatusOK)},
		{"DELETE " + rejectedPath, "", status(http.StatusNotFound)},
		{"GET " + formatRoundPath(1, 1000), "", expectation{beaconSchedule, http.StatusNotFound, ""}},
	}
	runParallel([]int{s.failoverNode, s.order[s.committeeSize]}, func(node int) {
		for _, probe := range probes {
			s.expectReply(node, probe.request, probe.body, probe.expected)
		}
		s.probeAccess(node)
	})
	addresses := fmt.Sprintf(`{"addresses":[%q,"127.2.0.1:2"]}`, s.getAddress(s.failoverNode))
	first := s.expectReply(s.failoverNode, "PUT /v1/node/addresses", addresses, status(http.StatusOK))
	s.expectReply(s.failoverNode, "PUT /v1/node/addresses", addresses, expectation{idempotence, http.StatusOK, first.Body})
}

func (s *scenario) probeAccess(node int) {
	p := s.machines[node].process.Load()
	for path, method := range map[string]string{"/v1/epochs/1": http.MethodPut, "/v1/validators": http.MethodPut,
		"/v1/node/addresses": http.MethodPut, "/v1/epochs/1/sign": http.MethodPost, "/v1/epochs/1/release": http.MethodPut,
		"/v1/epochs/1/certificate": http.MethodPut, formatEpochPath(rejectedEpoch, ""): http.MethodDelete} {
		for _, token := range []string{"", "wrong"} {
			s.sendRequest(&process{api: p.api, token: token, disk: p.disk}, Entry{Node: node, Method: method, Path: path,
				Request: "{}", Expected: &expectation{accessControl, http.StatusUnauthorized, ""}}, "")
		}
	}
	for host, status := range map[string]int{"localhost": http.StatusOK, "other.invalid": http.StatusForbidden} {
		s.sendRequest(p, Entry{Node: node, Method: http.MethodGet, Path: "/v1/status", Expected: &expectation{accessControl, status, ""}}, host)
	}
}

func (s *scenario) probeStandby(node int, a announcement) {
	s.expectReply(node, "GET /readyz", "", expectation{standby, http.StatusServiceUnavailable, ""})
	s.expectReply(node, "POST "+formatEpochPath(a.Epoch, "/sign"), signRequest, expectation{standby, http.StatusConflict, ""})
	s.expectReply(node, "PUT /v1/node/addresses", `{"addresses":["127.2.0.1:1"]}`, expectation{standby, http.StatusConflict, ""})
}

func (s *scenario) probeCommands(a announcement, verifyExitCode int) {
	node := s.failoverNode
	announcementPath, certificatePath := filepath.Join(s.directory, "announcement.json"), filepath.Join(s.directory, "certificate.json")
	panicOnError(os.WriteFile(certificatePath, []byte(s.get(node, formatEpochPath(a.Epoch, "/certificate")).Body), 0o600))
	for _, exitCode := range []int{verifyExitCode, 1} {
		panicOnError(os.WriteFile(announcementPath, []byte(encodeJSON(a)), 0o600))
		s.runCommand(expectation{commandLine, exitCode, ""}, "verify", "--network", s.testbed.GetFiles(node).Network, "--announcement", announcementPath, certificatePath)
		a.EpochStart = a.EpochStart.Add(1) // The certificate is invalid for this announcement.
	}
	for _, name := range []string{"status", "peers", "ceremony"} {
		s.runCommand(expectation{commandLine, 0, ""}, name, "--api", s.machines[node].process.Load().api)
	}
	s.runCommand(expectation{commandLine, 1, ""}, "keygen", "--key", s.testbed.GetFiles(node).Key)
	s.expectRefusedStart(s.testbed.GetFiles(node), "locked by another process")
}

func (s *scenario) expectRefusedStart(files Files, message string) {
	s.runCommand(expectation{startupChecks, 1, message}, "run", "--listen", "127.2.0.1:7400", "--api", "127.2.0.1:7401",
		"--network", files.Network, "--key", files.Key, "--data", files.Data)
}

func (s *scenario) probeStoppedNode() {
	files := s.testbed.GetFiles(0)
	s.expectRefusedStart(Files{Network: files.Network, Key: s.testbed.GetFiles(1).Key, Data: files.Data}, "belongs to")
	changedPath := filepath.Join(s.directory, "changed-network.json")
	changed := strings.Replace(string(must(os.ReadFile(files.Network))), encodeJSON(beaconPeriod.String()), `"1s"`, 1)
	panicOnError(os.WriteFile(changedPath, []byte(changed), 0o600))
	s.expectRefusedStart(Files{Network: changedPath, Key: files.Key, Data: files.Data}, "beacon_period")
	for _, size := range []int64{5 * 4096, 0} {
		panicOnError(os.Truncate(filepath.Join(files.Data, "tuvara.db"), size))
		s.expectRefusedStart(files, "database is corrupt")
	}
}

// probePruning expects that members of epoch 1 have pruned its transcript, and reply roundStatus for its first round.
func (s *scenario) probePruning(members []int, roundStatus int) {
	s.waitForGoal(goal{Promise: pruning, Nodes: members, Path: "/v1/epochs/1", Text: `"pruned":true`}, time.Now().Add(reactionTimeout))
	runParallel(members, func(node int) {
		for suffix, status := range map[string]int{"/transcript": http.StatusGone, "/beacon/public/1": roundStatus,
			"/announcement": http.StatusOK, "/certificate": http.StatusOK, "/evidence": http.StatusOK} {
			s.expectReply(node, "GET "+formatEpochPath(1, suffix), "", expectation{pruning, status, ""})
		}
		s.expectReply(node, "GET /v1/epochs/1", "", expectation{pruning, http.StatusOK, `"dealt":true`})
		s.expectReply(node, "POST /v1/epochs/1/sign", signRequest, expectation{pruning, http.StatusOK, ""})
	})
}

// probeRetentionAfterFailures runs in epoch 4. Only epochs with a key displace epoch 1, and any displace the failed epoch 2.
func (s *scenario) probeRetentionAfterFailures(firstMembers []int, splitSucceeded bool) {
	nodes := slices.DeleteFunc(slices.Clone(firstMembers), func(node int) bool { return s.machines[node].disk > 0 })
	if splitSucceeded {
		s.probePruning(nodes, http.StatusOK)
	} else {
		s.expectReply(nodes[0], "GET /v1/epochs/1/transcript", "", expectation{pruning, http.StatusOK, ""})
	}
	s.waitForGoal(goal{Promise: pruning, Nodes: nodes, Path: "/v1/epochs/2", Text: `"pruned":true`}, time.Now().Add(reactionTimeout))
	s.expectReply(nodes[0], "GET /v1/epochs/2/transcript", "", expectation{pruning, http.StatusGone, ""})
	s.expectReply(nodes[0], "GET /v1/epochs/3/transcript", "", expectation{pruning, http.StatusOK, ""})
}

// probeDrandRoutes asks one member of epoch 1 and one non-member, while that epoch is active.
func (s *scenario) probeDrandRoutes() {
	runParallel([]int{s.failoverNode, s.order[s.committeeSize]}, func(node int) {
		const base = "/v1/epochs/1/beacon"
		info, round := s.get(node, base+"/info").Body, s.get(node, base+"/public/1").Body
		hash := hex.EncodeToString(decodeJSON[beaconInfo](info).Hash)
		s.expectReply(node, "GET "+base+"/chains", "", expectation{drandRoutes, http.StatusOK, hash})
		for suffix, text := range map[string]string{"/info": info, "/public/1": round, "/public/0": "randomness", "/public/latest": "randomness", "/health": "expected"} {
			s.expectReply(node, "GET "+base+suffix, "", expectation{drandRoutes, http.StatusOK, text})
			s.expectReply(node, "GET "+base+"/"+hash+suffix, "", expectation{drandRoutes, http.StatusOK, text})
			s.expectReply(node, "GET "+base+"/"+strings.Repeat("0", 64)+suffix, "", expectation{drandRoutes, http.StatusNotFound, ""})
		}
	})
}

func (s *scenario) probeForcedRegistry(node int) {
	accepted := expectation{chainOverride, http.StatusOK, ""}
	s.expectReply(node, "PUT /v1/validators", s.encodeRegistry(1000*registryHeight, s.validators), accepted)
	s.expectReply(node, "PUT /v1/validators", s.registry, expectation{chainOverride, http.StatusConflict, ""})
	s.expectReply(node, "PUT /v1/validators?force=true", s.registry, accepted)
	s.restartNode(node)
}
