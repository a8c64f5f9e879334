package blackbox

import (
	"fmt"
	"log"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// goal is a liveness promise: each of Nodes must reply 200 to GET Path, and meet every condition that is set.
type goal struct {
	Promise   promise
	Nodes     []int
	Path      string
	Text      string          // The reply, with its final newline, contains Text.
	Epoch     int             // Epoch is in one of States.
	States    []string        `json:",omitempty"`
	Records   []addressRecord `json:",omitempty"` // The table has at least these versions, and any Addresses given.
	Mesh      []string        `json:",omitempty"` // A node in Mesh has one mesh connection to each other one.
	MeshLimit []string        `json:",omitempty"` // Both ends of every mesh connection are in MeshLimit.
	Members   []memberView    `json:",omitempty"` // The epoch's members have exactly these problems.
	IsHealthy bool            `json:",omitempty"` // The node has no condition, except about the closed port that it publishes.
}

// closedPortMessage names only an address that changeAddress has published.
var closedPortMessage = regexp.MustCompile(`not at 127\.1\.\d+\.250:\d+$`)

func (g *goal) isSatisfiedBy(reply Entry, nodeID string) bool {
	if reply.Status != http.StatusOK || !strings.Contains(reply.Body+"\n", g.Text) {
		return false
	}
	switch {
	case g.IsHealthy:
		return !slices.ContainsFunc(decodeJSON[conditionList](reply.Body).Conditions, func(listed condition) bool {
			return listed.Code != "address_partly_unreachable" || !closedPortMessage.MatchString(listed.Message)
		})
	case g.States != nil:
		return slices.Contains(g.States, findEpoch(reply, g.Epoch).State)
	case g.Members != nil:
		return slices.Equal(decodeJSON[epochView](reply.Body).Members, g.Members)
	case g.Records != nil:
		table := decodeJSON[addressTable](reply.Body).indexByID()
		return !slices.ContainsFunc(g.Records, func(expected addressRecord) bool {
			actual, found := table[expected.ID]
			return !found || actual.Version < expected.Version ||
				expected.Addresses != nil && !slices.Equal(actual.Addresses, expected.Addresses)
		})
	case g.Mesh != nil || g.MeshLimit != nil:
		return g.matchesMesh(decodeJSON[peerList](reply.Body), nodeID)
	}
	return true
}

func (g *goal) matchesMesh(list peerList, nodeID string) bool {
	connectionCounts := map[string]int{nodeID: 1}
	for _, peer := range list.Peers {
		if peer.Kind != "mesh" {
			continue
		}
		connectionCounts[peer.ID]++
		if g.MeshLimit != nil && (!slices.Contains(g.MeshLimit, nodeID) || !slices.Contains(g.MeshLimit, peer.ID)) {
			return false
		}
	}
	return !slices.ContainsFunc(g.Mesh, func(id string) bool { return connectionCounts[id] != 1 })
}

func findEpoch(reply Entry, epoch int) epochView {
	for _, view := range decodeJSON[epochList](reply.Body).Epochs {
		if view.Epoch == epoch {
			return view
		}
	}
	return epochView{}
}

// waitForGoal records g and polls until it is reached or deadline passes. The checker gives the verdict.
func (n *network) waitForGoal(g goal, deadline time.Time) {
	start := time.Now()
	n.appendEntry(Entry{Kind: kindGoal, Goal: &g, Start: start, End: deadline})
	var lateCount atomic.Int32
	runParallel(g.Nodes, func(node int) {
		for delay := 500 * time.Millisecond; !g.isSatisfiedBy(n.get(node, g.Path), n.keys[node].ID); {
			if time.Now().After(deadline) {
				lateCount.Add(1)
				return
			}
			time.Sleep(delay)
			delay = min(2*delay, 2*time.Second)
		}
	})
	log.Printf("%s: %d nodes, %d late, %.1f s", g.Promise, len(g.Nodes), lateCount.Load(), time.Since(start).Seconds())
}

func (n *network) waitForState(p promise, nodes []int, epoch int, deadline time.Time, states ...string) {
	n.waitForGoal(goal{Promise: p, Nodes: nodes, Path: "/v1/epochs", Epoch: epoch, States: states}, deadline)
}

func (n *network) waitForMesh(members []int, since time.Time) {
	n.waitForGoal(goal{Promise: fullMesh, Nodes: members, Path: "/v1/peers", Mesh: n.listIDs(members)}, since.Add(meshTimeout))
}

func (n *network) waitForCondition(nodes []int, code string, since time.Time) {
	n.waitForGoal(goal{Promise: conditionRaised, Nodes: nodes, Path: healthPath, Text: fmt.Sprintf(`"code":%q`, code)}, since.Add(conditionTimeout))
}

func (n *network) waitForHealth(nodes []int) {
	n.waitForGoal(goal{Promise: noFalseCondition, Nodes: nodes, Path: healthPath, Text: `"conditions":[`, IsHealthy: true}, time.Now().Add(recoveryTimeout))
}

func (n *network) waitForActiveEpoch(nodes []int, epoch int) {
	n.waitForGoal(goal{Promise: activeEpoch, Nodes: nodes, Path: "/v1/status", Text: fmt.Sprintf(`"active_epoch":%d,`, epoch)}, time.Now().Add(reactionTimeout))
}

// waitForAddresses expects on every node the record that each validator holds for itself now, or a newer one.
func (n *network) waitForAddresses(healTime time.Time) {
	records := make([]addressRecord, len(n.validators))
	runParallel(n.validators, func(node int) {
		id := n.keys[node].ID
		reply := n.expectReply(node, "GET /v1/addresses/"+id, "", expectation{statusCodes, http.StatusOK, id})
		records[slices.Index(n.validators, node)] = addressRecord{ID: id, Version: decodeJSON[addressRecord](reply.Body).Version}
	})
	n.waitForGoal(goal{Promise: addressSpread, Nodes: n.validators, Path: "/v1/addresses", Records: records}, healTime.Add(gossipTimeout))
}

// waitForPhase returns when node has reached ceremonyPhases[phaseIndex] or an outcome, or at the deadline.
func (n *network) waitForPhase(node int, a announcement, phaseIndex int) {
	time.Sleep(time.Until(a.CeremonyStart))
	for time.Now().Before(a.Deadline) {
		view := findEpoch(n.get(node, "/v1/epochs"), a.Epoch)
		if view.State != "" && view.State != "running" || slices.Index(ceremonyPhases, view.Phase) >= phaseIndex {
			return
		}
		time.Sleep(50 * time.Millisecond)
	}
}
