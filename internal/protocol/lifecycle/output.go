package lifecycle

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/timing"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// Output lists the effects of one event. The caller must not modify what it points to.
type Output struct {
	// Tasks and Scans access the disk. They may run concurrently, and complete in any order.
	Tasks []Task
	Scans []Scan
	// Commands must run in order, also across outputs.
	Commands []Command

	// The remaining effects are notifications. They must be delivered in this order, also across outputs.

	// Committees is nil unless it has changed.
	Committees *Committees
	// Requested lists the committees to which this node needs short-lived connections, and Redialed those whose
	// disconnected members it dials without the backoff.
	Requested, Redialed []*chain.Announcement
	// HasPlanChanged reports a change of a record, a role or a result, or a step of the clock.
	HasPlanChanged bool
	// Events holds each epoch that was announced or cancelled, or whose state or phase has changed.
	Events  []EpochState
	Replies []Reply
	// IsOpened means that the epochs of the plan are in memory. It is set once.
	IsOpened bool

	WakeAt timing.Deadline
}

// TaskKind names an access to one epoch's data.
type TaskKind int

const (
	// TaskRead reads the epoch without its transcript. Its completion is HandleRead, and that of the other kinds HandleTaskDone.
	TaskRead TaskKind = iota
	// TaskSyncRounds waits until all verified rounds, of any epoch, are on disk.
	TaskSyncRounds
	// TaskDeleteRounds deletes the epoch's rounds durably.
	TaskDeleteRounds
	// TaskCommit writes and syncs Task.Change atomically.
	TaskCommit
)

// Task is one access to the disk. A failure stops the node.
type Task struct {
	Kind   TaskKind
	Epoch  uint64
	Change Change
	// Record is the epoch's record before Change. A new epoch has Announcement instead.
	Record       Record
	Announcement *chain.Announcement
}

// CommandKind names a step of an epoch's runner.
type CommandKind int

const (
	// CommandLoad reads the ceremony in Command.Mode, and has no effect on it. Its completion is HandleRunnerLoaded. It
	// may run concurrently with later commands, because none of them names this epoch before then.
	CommandLoad CommandKind = iota
	// CommandStart starts the loaded ceremony in Command.Role, and then passes it Command.Frames.
	CommandStart
	// CommandSetRole applies Command.Role, and makes the ceremony read the clock.
	CommandSetRole
	// CommandAdopt passes Command.Certificate to the ceremony. HandleAdopted follows the sync, and the result that it causes.
	CommandAdopt
	// CommandUnload stops the ceremony, which may never have started. HandleRunnerUnloaded follows the sync of its records, and its
	// last frame and result.
	CommandUnload
)

// Command is one step of the runner that drives an epoch's ceremony.
type Command struct {
	Kind         CommandKind
	Announcement *chain.Announcement
	Mode         Mode
	Role         Role
	Certificate  *chain.Certificate
	Frames       []Frame
}

// Role is what a running ceremony knows of the plan.
type Role struct {
	IsRetired, IsActive bool
}

// Frame is a member's ceremony frame.
type Frame struct {
	Peer  chain.ValidatorID
	Frame *wire.CeremonyFrame
}
