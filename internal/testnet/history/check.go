package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// The time limits that the checker enforces. A recording must continue for that long before it can show
// that one was exceeded.
const (
	// GossipTimeLimit is G7's limit for an address record to reach every connected node. It also applies to certificates.
	GossipTimeLimit = 60 * time.Second
	// MeshTimeLimit is G8's limit for connecting a committee.
	MeshTimeLimit = 3 * time.Minute
	// ReactionTimeLimit is the time that a node may take to act on a deadline or an epoch change.
	ReactionTimeLimit = 10 * time.Second
	// AbortDelay is how long a member redials after a start, a pause or a clock step before it may abort.
	AbortDelay = 20 * time.Second

	clockTolerance = time.Second
	// maxListedViolations limits the length of the error that Result.Err returns.
	maxListedViolations = 20
)

// Guarantee names a guarantee.
type Guarantee string

// The guarantees, as docs/design/guarantees.md states them.
const (
	UniqueKey         Guarantee = "G1"
	DurableSuccess    Guarantee = "G2"
	TimelySuccess     Guarantee = "G3"
	CleanFailure      Guarantee = "G4"
	ConsistentSigning Guarantee = "G5"
	NoExclusion       Guarantee = "G6"
	NewestAddress     Guarantee = "G7"
	CompleteMesh      Guarantee = "G8"
	LiveBeacon        Guarantee = "G9"
	StableRounds      Guarantee = "G10"
	ReleasedRounds    Guarantee = "G11"
)

func compareGuarantees(a, b Guarantee) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b))
}

// Violation is one contradiction between a history and a guarantee.
type Violation struct {
	Guarantee Guarantee `json:"guarantee"`
	Message   string    `json:"message"`
}

// Result is the outcome of a check.
type Result struct {
	CallCount int `json:"call_count"`
	// AssertionCounts is the number of conditions evaluated. A guarantee without an entry was not exercised.
	AssertionCounts map[Guarantee]int `json:"assertion_counts"`
	Violations      []Violation       `json:"violations"`
	// TruncatedFiles end early, as after a SIGKILL of their recorder. Only their complete entries were checked.
	TruncatedFiles []string `json:"truncated_files,omitempty"`
}

// Err returns an error that lists the violations, or nil if there is none.
func (r *Result) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	var list strings.Builder
	for _, violation := range r.Violations[:min(len(r.Violations), maxListedViolations)] {
		fmt.Fprintf(&list, "\n  %s: %s", violation.Guarantee, violation.Message)
	}
	return fmt.Errorf("the history has %d violations of the guarantees:%s", len(r.Violations), list.String())
}

// String summarizes the result in one line.
func (r *Result) String() string {
	var counts []string
	for _, guarantee := range slices.SortedFunc(maps.Keys(r.AssertionCounts), compareGuarantees) {
		counts = append(counts, fmt.Sprintf("%s %d", guarantee, r.AssertionCounts[guarantee]))
	}
	summary := fmt.Sprintf("history: %d API calls, %d violations (assertions: %s)", r.CallCount, len(r.Violations), strings.Join(counts, ", "))
	if len(r.TruncatedFiles) > 0 {
		summary += fmt.Sprintf("\nwarning: truncated, and checked up to the last complete entry: %q", r.TruncatedFiles)
	}
	return summary
}

// CheckFiles checks the history files at paths, which must belong to one network, as one history.
// An error means that a file could not be read; violations are in the result.
func CheckFiles(paths ...string) (*Result, error) {
	decoded, err := readRecord(paths...)
	if err != nil {
		return nil, err
	}
	return checkRecord(decoded), nil
}

// CheckSafety is CheckFiles without the checks that have a time limit. It suits a driver that enforces limits of its
// own, or that injects faults without a FaultKind, such as missing links.
func CheckSafety(path string) (*Result, error) {
	decoded, err := readRecord(path)
	if err != nil {
		return nil, err
	}
	c := newChecker(decoded)
	c.checkSafety()
	return c.buildResult(), nil
}

func readRecord(paths ...string) (*record, error) {
	decoded := newRecord()
	for _, path := range paths {
		reader := decoded.newReader()
		err := ReadFile(path, reader.addEntry)
		if errors.Is(err, io.ErrUnexpectedEOF) && reader.fileHeader != nil {
			decoded.truncatedFiles = append(decoded.truncatedFiles, path)
		} else if err != nil {
			return nil, fmt.Errorf("history %q: %w", path, err)
		}
	}
	return decoded, nil
}

type checker struct {
	*record
	assertionCounts map[Guarantee]int
	violations      map[Violation]bool
}

func newChecker(decoded *record) *checker {
	c := &checker{record: decoded, assertionCounts: map[Guarantee]int{}, violations: map[Violation]bool{}}
	maps.DeleteFunc(c.epochs, func(_ int, epoch *epochRecord) bool { return epoch.announcement == nil })
	for _, epoch := range c.epochs {
		epoch.states = mergeSeries(epoch.views, epoch.summaries)
		for view := range epoch.views.visitReplies {
			epoch.noteView(c.faults, view)
		}
	}
	return c
}

func checkRecord(decoded *record) *Result {
	c := newChecker(decoded)
	c.checkSafety()
	c.checkTimeLimits()
	return c.buildResult()
}

func (c *checker) checkSafety() {
	for _, epoch := range c.epochs {
		e := &epochChecker{c, epoch}
		e.checkUniqueKey()
		e.checkCertificates()
		e.checkShares()
		e.checkDurableOutcomes()
		e.checkUniqueOutcome()
		e.checkConsistentSigning()
		e.checkDurableMessages()
		e.checkAccusations()
		e.checkRoundValues()
		e.checkReleasedRounds()
	}
	c.checkAddressOrder()
}

func (c *checker) checkTimeLimits() {
	for _, epoch := range c.epochs {
		e := &epochChecker{c, epoch}
		e.checkTimelySuccess()
		e.checkCleanFailure()
		e.checkLateShares()
		e.checkServedRoundsStay()
	}
	c.checkAddressDelivery()
	c.checkMesh()
	c.checkLiveBeacon()
}

func (c *checker) buildResult() *Result {
	result := &Result{TruncatedFiles: c.truncatedFiles, CallCount: c.callCount, AssertionCounts: c.assertionCounts, Violations: slices.AppendSeq([]Violation{}, maps.Keys(c.violations))}
	slices.SortFunc(result.Violations, func(a, b Violation) int {
		return cmp.Or(compareGuarantees(a.Guarantee, b.Guarantee), cmp.Compare(a.Message, b.Message))
	})
	return result
}

// assert counts one condition, and records a violation unless it holds. Equal messages are reported once.
func (c *checker) assert(guarantee Guarantee, holds bool, format string, arguments ...any) {
	c.assertionCounts[guarantee]++
	if !holds {
		c.violations[Violation{guarantee, fmt.Sprintf(format, arguments...)}] = true
	}
}

// epochChecker checks G1 to G6, G10 and G11 for one epoch.
type epochChecker struct {
	*checker
	*epochRecord
}

func (e *epochChecker) assert(guarantee Guarantee, holds bool, format string, arguments ...any) {
	if !holds {
		format = fmt.Sprintf("epoch %d: %s", e.announcement.Epoch, format)
	}
	e.checker.assert(guarantee, holds, format, arguments...)
}
