package blackbox

import (
	"encoding/json"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

type entryKind string

const (
	kindSetup     entryKind = "setup"     // Validators, with their key seeds.
	kindAnnounce  entryKind = "announce"  // The chain finalized Announcement.
	kindNoQuorum  entryKind = "no_quorum" // More than f members are unreachable for the whole ceremony of Announcement.
	kindCall      entryKind = "call"      // An HTTP request; Status 0 means no reply.
	kindFollower  entryKind = "follower"  // The same, to the follower.
	kindLocal     entryKind = "local"     // A command or a file; Status is its exit code or mode.
	kindStart     entryKind = "start"     // A process started; Path is its peer address and Request its API token.
	kindResume    entryKind = "resume"    // A paused process continued.
	kindExit      entryKind = "exit"      // A process was stopped; Status is its exit code.
	kindClock     entryKind = "clock"     // Between Start and End, Node's wall clock stepped to the true time plus ClockOffset.
	kindCancel    entryKind = "cancel"    // Every running node has acknowledged the cancellation of Announcement.
	kindMalicious entryKind = "malicious" // Node is malicious in every ceremony that starts after End.
	kindCause     entryKind = "cause"     // From End on, a fault explains the health condition Path on Node.
	kindRegister  entryKind = "register"  // Body is the output of `tuvara register` for Node.
	kindLog       entryKind = "log"       // Body is a node's standard error.
	kindGoal      entryKind = "goal"      // Goal must be reached between Start and End.
)

// Entry is one event of the record. Disk counts the rollbacks and losses of Node's data directory.
type Entry struct {
	Kind                        entryKind
	Node, Disk, Status          int
	Start, End                  time.Time
	Method, Path, Request, Body string        `json:",omitempty"`
	AllowOrigin, CacheControl   string        `json:",omitempty"`
	ClockOffset                 time.Duration `json:",omitempty"`
	Expected                    *expectation  `json:",omitempty"`
	Goal                        *goal         `json:",omitempty"`
	Announcement                *announcement `json:",omitempty"`
	Validators                  []keyFile     `json:",omitempty"`
}

// expectation is the documented Status of one operation, and Text that its output must contain.
type expectation struct {
	Promise promise
	Status  int
	Text    string
}

type keyFile struct {
	reference.Validator
	Seed reference.HexBytes
}

type announcement struct{ reference.Announcement }

// epochView decodes both a summary and a full view.
type epochView struct {
	Epoch                           int
	State, Phase                    string
	Qualified, Absent, Disqualified []string
	Pruned, Cancelled               bool
	Commitments                     []reference.HexBytes
	ReleaseMark                     int `json:"released_round"`
	Members                         []memberView
}

type memberView struct{ ID, Problem string }

type epochList struct{ Epochs []epochView }

type addressRecord struct {
	ID        string
	Version   uint64
	Addresses []string
}

type addressTable struct{ Records []addressRecord }

func (t addressTable) indexByID() map[string]addressRecord {
	records := map[string]addressRecord{}
	for _, record := range t.Records {
		records[record.ID] = record
	}
	return records
}

type peerList struct{ Peers []struct{ ID, Kind string } }

type registryBody struct{ Height int }

type nodeStatus struct {
	RegistryHeight int `json:"registry_height"`
	ActiveEpoch    int `json:"active_epoch"`
}

// IsCall reports whether e is an HTTP request. Without a reply, Status is 0 and Body is the error.
func (e *Entry) IsCall() bool { return e.Kind == kindCall }

func (n *network) appendEntry(e Entry) Entry {
	if e.End.IsZero() {
		e.End = time.Now()
	}
	n.testbed.RecordEntry(e)
	return e
}

// must panics on an error of the test environment. Errors of the product go into the record.
func must[T any](value T, err error) T {
	panicOnError(err)
	return value
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func encodeJSON[T any](value T) string { return string(must(json.Marshal(value))) }

// decodeJSON returns the zero value for malformed text, which satisfies no goal.
func decodeJSON[T any](text string) T {
	var value, zero T
	if json.Unmarshal([]byte(text), &value) != nil {
		return zero
	}
	return value
}

func listIndexes(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

func runParallel[T any](items []T, action func(T)) {
	var group sync.WaitGroup
	for _, item := range items {
		group.Go(func() { action(item) })
	}
	group.Wait()
}
