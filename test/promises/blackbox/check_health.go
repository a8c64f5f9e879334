package blackbox

import (
	"fmt"
	"slices"
	"time"
)

const healthPath = "/v1/health"

// possibleConditions are the documented codes that the scenarios' faults or a slow machine can cause on any node.
var possibleConditions = []string{"disk_stalled", "disk_space_low", "address_unreachable", "address_partly_unreachable",
	"no_gossip_peers", "clock_skew",
	"announcement_missing", "quorum_unreachable", "cpu_insufficient", "catching_up", "ceremony_late", "epoch_without_key",
	"share_missing", "beacon_stalled", "quorum_at_risk", "threshold_at_risk", "rounds_missing"}

type condition struct {
	Code, Severity, Message, Action string
	Since                           time.Time
}

type conditionList struct{ Conditions []condition }

func (c *checker) hasCause(id, code string, r reply) bool {
	return slices.ContainsFunc(c.entries[kindCause], func(e *Entry) bool { return c.keys[e.Node].ID == id && e.Path == code && e.End.Before(r.End) })
}

// checkProblems expects no problem after a ceremony's end, and a mismatch only where the scenario caused one.
func (c *checker) checkProblems() {
	forEachSuccess(c, "GET {epoch}", func(r reply, view epochView) {
		index := slices.IndexFunc(view.Members, func(member memberView) bool {
			isPossible := slices.Contains([]string{"unreachable", "announcement_missing", "cpu_insufficient"}, member.Problem) ||
				member.Problem == "not_voting" && member.ID == c.keys[len(c.keys)-1].ID || // The last machine is the spare.
				member.Problem == "announcement_mismatch" && c.hasCause(c.keys[r.Node].ID, member.Problem, r) // That problem is mutual.
			return member.Problem != "" && (view.State == "succeeded" || view.State == "failed" || !isPossible && !c.hasCause(member.ID, member.Problem, r))
		})
		c.assert(memberProblems, index < 0, r.Entry, fmt.Sprintf("no fault explains the problem of member %d", index+1))
	})
}

func (c *checker) checkConditions() {
	for _, route := range []string{"GET " + healthPath, "GET /v1/status"} {
		forEachSuccess(c, route, func(r reply, list conditionList) {
			for _, listed := range list.Conditions {
				c.assert(noFalseCondition, slices.Contains(possibleConditions, listed.Code) || listed.Code == "standby" && c.hasSecondInstance(r.Node) ||
					c.hasCause(c.keys[r.Node].ID, listed.Code, r),
					r.Entry, "no fault explains the condition "+listed.Code)
				c.assert(statusCodes, (listed.Severity == "warning" || listed.Severity == "critical") && listed.Message != "" && listed.Action != "" && !listed.Since.IsZero(),
					r.Entry, "a field is missing in the condition "+listed.Code)
			}
		})
	}
}
