package health

import (
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

const newDirectoryAction = "start the node on an empty data directory."

// rule declares one condition.
type rule struct {
	code     api.ConditionCode
	severity api.Severity
	// delay exceeds the time for which a normal start or handover shows the problem. With the time to notice the problem,
	// it stays below one minute.
	delay time.Duration
	// blocksReadiness applies at once, without delay and causes. detect must then read only ReadinessFacts.
	blocksReadiness bool
	// causes are earlier rules that hide this one while they hold.
	causes []api.ConditionCode
	// weakCause is one of causes that hides this rule only if it began before this one was listed.
	weakCause api.ConditionCode
	detect    func(*Facts) finding
	action    string
}

// finding is a problem that holds now. The zero value means that there is none.
type finding struct {
	message string
	epoch   *uint64
	// isCritical raises a rule's severity, and isCertain skips its delay.
	isCritical, isCertain bool
	// isPending keeps the delay from starting.
	isPending bool
}

const unreachableAction = "Open the TCP port in the firewall, forward it through any NAT, or pass the right --advertise HOST:PORT. If it is closed on purpose, pass --no-inbound. " +
	"If connections open and then time out, lower the interface's MTU."

var rules = []rule{
	{
		code: api.ConditionDatabaseMissing, severity: api.SeverityCritical, blocksReadiness: true, detect: detectMissingDatabase,
		action: "Check that the data directory is still mounted, then restart the node and let the chain node replay its calls. " +
			"If the database is lost, " + newDirectoryAction,
	},
	{
		code: api.ConditionDiskStalled, severity: api.SeverityCritical, blocksReadiness: true, detect: detectStalledDisk,
		action: "Check the data directory's disk with `dmesg` and `iostat -x`. Fail over if it does not recover.",
	},
	{
		code: api.ConditionDiskSpaceLow, severity: api.SeverityWarning, detect: detectLowDiskSpace,
		causes: []api.ConditionCode{api.ConditionDatabaseMissing},
		action: "Free disk space or lower --retain-epochs. The node stops when a write fails.",
	},
	{
		code: api.ConditionStandby, severity: api.SeverityWarning, delay: 15 * time.Second, blocksReadiness: true, detect: detectStandby,
		action: "None for a spare. Stop the other process if this one should be active; this one then takes over.",
	},
	{
		code: api.ConditionNetworkMismatch, severity: api.SeverityCritical, delay: 10 * time.Second, detect: detectNetworkMismatch,
		action: "Restart the node with the chain's network file. For another chain_id or beacon_period, " + newDirectoryAction,
	},
	{
		code: api.ConditionNotRegistered, severity: api.SeverityCritical, delay: 15 * time.Second, blocksReadiness: true, detect: detectMissingRegistration,
		causes: []api.ConditionCode{api.ConditionNetworkMismatch},
		action: "Register the validator on the chain, and check that the chain node calls PUT /v1/validators.",
	},
	{
		code: api.ConditionEncryptionKeyMismatch, severity: api.SeverityCritical, detect: detectWrongEncryptionKey,
		action: "Register the entry that `tuvara identity --key FILE` prints.",
	},
	{
		code: api.ConditionAddressUnreachable, severity: api.SeverityCritical, delay: 45 * time.Second, detect: detectUnreachableAddress,
		causes: []api.ConditionCode{api.ConditionDiskStalled, api.ConditionStandby, api.ConditionNotRegistered},
		action: unreachableAction,
	},
	{
		code: api.ConditionAddressPartlyUnreachable, severity: api.SeverityWarning, detect: detectFailedAddresses,
		causes: []api.ConditionCode{api.ConditionStandby, api.ConditionAddressUnreachable},
		action: "Open that address in the firewall and any NAT, or remove it from --advertise.",
	},
	{
		code: api.ConditionNoGossipPeers, severity: api.SeverityCritical, delay: 15 * time.Second, detect: detectMissingPeers,
		causes: []api.ConditionCode{api.ConditionNetworkMismatch, api.ConditionNotRegistered},
		action: "Check that outbound TCP is allowed, and pass a running validator with --seed.",
	},
	{
		code: api.ConditionClockSkew, severity: api.SeverityWarning, delay: 30 * time.Second, detect: detectClockSkew,
		action: "Enable time synchronization, for example with `timedatectl set-ntp true`.",
	},
	{
		code: api.ConditionAnnouncementMismatch, severity: api.SeverityCritical, delay: 10 * time.Second, detect: detectAnnouncementMismatch,
		causes: []api.ConditionCode{api.ConditionNetworkMismatch},
		action: "Correct the chain node or the network file. A stored announcement never changes: " +
			"to join this epoch, " + newDirectoryAction,
	},
	{
		code: api.ConditionAnnouncementMissing, severity: api.SeverityCritical, delay: 20 * time.Second, detect: detectMissingAnnouncement,
		causes: []api.ConditionCode{api.ConditionDiskStalled},
		action: "Check that the chain node runs, is synced and has this node's API address and token.",
	},
	{
		code: api.ConditionQuorumUnreachable, severity: api.SeverityCritical, delay: 15 * time.Second, detect: detectUnreachableQuorum,
		causes: []api.ConditionCode{
			api.ConditionStandby, api.ConditionNetworkMismatch, api.ConditionAddressUnreachable, api.ConditionAnnouncementMismatch,
		},
		action: "Run `tuvara ceremony` for the missing members. Check this node's network, then contact their operators.",
	},
	{
		code: api.ConditionQuorumAtRisk, severity: api.SeverityCritical, delay: 20 * time.Second, detect: detectQuorumAtRisk,
		causes: []api.ConditionCode{
			api.ConditionNetworkMismatch, api.ConditionAddressUnreachable, api.ConditionAnnouncementMismatch, api.ConditionQuorumUnreachable,
		},
		action: "Run `tuvara ceremony` for each member's problem, and contact their operators.",
	},
	{
		code: api.ConditionCPUInsufficient, severity: api.SeverityWarning, delay: 20 * time.Second, detect: detectInsufficientCPU,
		action: "Raise --workers or --cpu-limit, or give the node cores that no other program or virtual machine needs.",
	},
	{
		code: api.ConditionHostTooSmall, severity: api.SeverityCritical, delay: 10 * time.Second, detect: detectSmallHost,
		action: "Raise the limit, stop other programs, or move the node to a larger machine.",
	},
	{
		code: api.ConditionCatchingUp, severity: api.SeverityWarning, delay: 45 * time.Second, detect: detectCatchUp,
		causes: []api.ConditionCode{
			api.ConditionDiskStalled, api.ConditionAddressUnreachable, api.ConditionAnnouncementMismatch, api.ConditionQuorumUnreachable,
		},
		action: "Run `tuvara ceremony` to see which members have not answered.",
	},
	{
		code: api.ConditionCeremonyLate, severity: api.SeverityWarning, delay: 20 * time.Second, detect: detectLateCeremony,
		causes: []api.ConditionCode{
			api.ConditionDiskStalled, api.ConditionStandby, api.ConditionEncryptionKeyMismatch, api.ConditionAddressUnreachable,
			api.ConditionAnnouncementMismatch, api.ConditionQuorumUnreachable, api.ConditionCatchingUp,
		},
		action: "Run `tuvara ceremony` to see what it waits for. If it is verification, free CPU time.",
	},
	{
		code: api.ConditionEpochWithoutKey, severity: api.SeverityCritical, delay: certificateDelay, detect: detectEpochWithoutKey,
		causes: []api.ConditionCode{api.ConditionDiskStalled, api.ConditionNetworkMismatch, api.ConditionAnnouncementMismatch},
		action: "Run `tuvara ceremony` on a member to see who was missing. The chain must cancel the epoch and announce another; " +
			"with a schedule, the next epoch replaces it.",
	},
	{
		code: api.ConditionShareMissing, severity: api.SeverityWarning, delay: 45 * time.Second, detect: detectMissingShare,
		causes: []api.ConditionCode{
			api.ConditionDiskStalled, api.ConditionStandby, api.ConditionEncryptionKeyMismatch, api.ConditionAddressUnreachable,
		},
		action: "Keep the node running and connected: it fetches the dealings from other members and verifies them. " +
			"`tuvara ceremony` shows the progress.",
	},
	{
		code: api.ConditionBeaconStalled, severity: api.SeverityCritical, delay: stallDelay, weakCause: api.ConditionNoGossipPeers, detect: detectStalledBeacon,
		causes: []api.ConditionCode{
			api.ConditionDiskStalled, api.ConditionNetworkMismatch, api.ConditionAnnouncementMismatch, api.ConditionAnnouncementMissing,
			api.ConditionNotRegistered, api.ConditionNoGossipPeers,
		},
		action: "Run `tuvara peers`. If this node is connected, too few members are signing: contact their operators. " +
			"`tuvara status` on a member names them.",
	},
	{
		code: api.ConditionThresholdAtRisk, severity: api.SeverityWarning, delay: 30 * time.Second, detect: detectThresholdAtRisk,
		causes: []api.ConditionCode{
			api.ConditionStandby, api.ConditionNetworkMismatch, api.ConditionNotRegistered, api.ConditionAddressUnreachable,
			api.ConditionNoGossipPeers, api.ConditionAnnouncementMismatch, api.ConditionAnnouncementMissing, api.ConditionBeaconStalled,
		},
		action: "Contact the operators of the named members, and postpone any restart of a member that can sign.",
	},
	{
		code: api.ConditionRoundsMissing, severity: api.SeverityWarning, delay: 30 * time.Second, detect: detectMissingRounds,
		causes: []api.ConditionCode{
			api.ConditionDiskStalled, api.ConditionNetworkMismatch, api.ConditionNoGossipPeers, api.ConditionAnnouncementMismatch,
			api.ConditionBeaconStalled,
		},
		action: "No peer has these rounds. If this node lacks a later epoch, have the chain node announce it. " +
			"Otherwise ask the operators of that epoch's members to run their nodes, which then sign them.",
	},
	{
		code: api.ConditionHandoverMissing, severity: api.SeverityWarning, delay: 30 * time.Second, detect: detectMissingHandover,
		causes: []api.ConditionCode{api.ConditionDiskStalled, api.ConditionNetworkMismatch, api.ConditionNoGossipPeers, api.ConditionAnnouncementMismatch},
		action: "Light clients cannot follow the chain. Ask the operators of the previous epoch's members to run their nodes and chain nodes, which then sign it.",
	},
}

// ListCodes returns the code of every condition.
func ListCodes() []api.ConditionCode {
	codes := make([]api.ConditionCode, len(rules))
	for index, rule := range rules {
		codes[index] = rule.code
	}
	return codes
}

func (r rule) newCondition(found finding, since time.Time) api.Condition {
	condition := api.Condition{Code: r.code, Severity: r.severity, Message: found.message, Action: r.action, Epoch: found.epoch, Since: since.UTC()}
	if found.isCritical {
		condition.Severity = api.SeverityCritical
	}
	return condition
}
