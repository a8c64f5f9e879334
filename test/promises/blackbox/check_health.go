package blackbox

import (
	"slices"
	"time"
)

const healthPath = "/v1/health"

// possibleConditions are the documented codes that the scenarios' faults or a slow machine can cause on any node.
var possibleConditions = []string{"disk_stalled", "disk_space_low", "address_unreachable", "no_gossip_peers", "clock_skew",
	"announcement_missing", "quorum_unreachable", "cpu_insufficient", "catching_up", "ceremony_late", "epoch_without_key",
	"share_missing", "beacon_stalled"}

type condition struct {
	Code, Severity, Message, Action string
	Since                           time.Time
}

type conditionList struct{ Conditions []condition }

func (c *checker) checkConditions() {
	for _, route := range []string{"GET " + healthPath, "GET /v1/status"} {
		forEachSuccess(c, route, func(r reply, list conditionList) {
			for _, listed := range list.Conditions {
				c.assert(noFalseCondition, slices.Contains(possibleConditions, listed.Code) || listed.Code == "standby" && c.hasSecondInstance(r.Node),
					r.Entry, "no fault explains the condition "+listed.Code)
				c.assert(statusCodes, (listed.Severity == "warning" || listed.Severity == "critical") && listed.Message != "" && listed.Action != "" && !listed.Since.IsZero(),
					r.Entry, "a field is missing in the condition "+listed.Code)
			}
		})
	}
}
