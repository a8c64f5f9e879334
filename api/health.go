package api

import (
	"context"
	"time"
)

// ConditionCode names a health condition. Later versions may add codes.
type ConditionCode string

// ConditionTakeoverUnconfirmed is reported only by nodes of earlier releases.
const ConditionTakeoverUnconfirmed ConditionCode = "takeover_unconfirmed"

// The health conditions; docs/operate/monitoring.md says when each holds.
const (
	ConditionDatabaseMissing          ConditionCode = "database_missing"
	ConditionDiskStalled              ConditionCode = "disk_stalled"
	ConditionDiskSpaceLow             ConditionCode = "disk_space_low"
	ConditionStandby                  ConditionCode = "standby"
	ConditionNotRegistered            ConditionCode = "not_registered"
	ConditionEncryptionKeyMismatch    ConditionCode = "encryption_key_mismatch"
	ConditionNetworkMismatch          ConditionCode = "network_mismatch"
	ConditionAddressUnreachable       ConditionCode = "address_unreachable"
	ConditionAddressPartlyUnreachable ConditionCode = "address_partly_unreachable"
	ConditionNoGossipPeers            ConditionCode = "no_gossip_peers"
	ConditionClockSkew                ConditionCode = "clock_skew"
	ConditionAnnouncementMismatch     ConditionCode = "announcement_mismatch"
	ConditionAnnouncementMissing      ConditionCode = "announcement_missing"
	ConditionQuorumUnreachable        ConditionCode = "quorum_unreachable"
	ConditionQuorumAtRisk             ConditionCode = "quorum_at_risk"
	ConditionCPUInsufficient          ConditionCode = "cpu_insufficient"
	ConditionHostTooSmall             ConditionCode = "host_too_small"
	ConditionCatchingUp               ConditionCode = "catching_up"
	ConditionCeremonyLate             ConditionCode = "ceremony_late"
	ConditionEpochWithoutKey          ConditionCode = "epoch_without_key"
	ConditionShareMissing             ConditionCode = "share_missing"
	ConditionBeaconStalled            ConditionCode = "beacon_stalled"
	ConditionThresholdAtRisk          ConditionCode = "threshold_at_risk"
	ConditionRoundsMissing            ConditionCode = "rounds_missing"
	ConditionHandoverMissing          ConditionCode = "handover_missing"
)

// Severity grades a health condition.
type Severity string

// The values of Condition.Severity.
const (
	SeverityWarning  Severity = "warning"
	SeverityCritical Severity = "critical"
)

// Condition is a problem that a node has now.
type Condition struct {
	Code     ConditionCode `json:"code"`
	Severity Severity      `json:"severity"`
	// Message names the cause, and Action says what the operator should do.
	Message string `json:"message"`
	Action  string `json:"action"`
	// Epoch is the epoch that the problem belongs to, or nil.
	Epoch *uint64 `json:"epoch,omitempty"`
	// Since is when this process first observed the problem.
	Since time.Time `json:"since"`
}

// Health is the reply to GET /v1/health.
type Health struct {
	// Conditions is empty on a healthy node. It omits the symptoms of a listed cause.
	Conditions []Condition `json:"conditions"`
}

// GetHealth returns the conditions that hold now.
func (c *Client) GetHealth(ctx context.Context) (Health, error) {
	return getJSON[Health](ctx, c, "/v1/health")
}
