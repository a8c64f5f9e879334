// Package report merges the hosts' records of one measured run, verifies its rounds, and shows where the time went.
package report

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/plan"
	"github.com/tuvara-chain/tuvara/internal/testnet/measure/record"
)

// never is the time of something that the records do not show.
const never = time.Duration(math.MaxInt64)

// run is the union of all records.
type run struct {
	// header is that of any host, for the fields that all have in common.
	header *record.Header
	epochs []plan.Epoch
	hosts  map[string]*host
	nodes  map[int]*node
	// signatures holds each distinct signature of each round.
	signatures map[signedRound]bool
	problems   []string

	addressChangeCount int64
}

type signedRound struct {
	epoch, round uint64
	signature    beacon.Signature
}

type host struct {
	header *record.Header
	// usage is in order of time.
	usage        []record.Entry
	hasCompleted bool
	// unitCosts holds the lowest measurement of each operation.
	unitCosts record.UnitCosts
}

type node struct {
	plan.Placement
	host *host
	core int
	// events is in order of time. The end of a file that is not complete counts as a kill.
	events []record.Entry
	epochs []*nodeEpoch
}

// nodeEpoch holds one node's observations of one epoch.
type nodeEpoch struct {
	// reachedAt holds the earliest time of each phase, over all processes of the node.
	reachedAt map[api.Phase]time.Duration
	// roundAt holds the time of each round's first event, and isHeld whether the node has reported the round at all.
	roundAt []time.Duration
	isHeld  []bool
	// mesh, baseline and ceremony are the first entry of their kind, or zero.
	mesh, baseline, ceremony record.Entry
	groupKey                 chain.Point
	// lastMeshAt is the time of the last entry with a Mesh.
	lastMeshAt time.Duration
	// restart is the last entry with a HeldDealingCount, or zero.
	restart record.Entry
}

func (n *node) getEpoch(epoch plan.Epoch) *nodeEpoch { return n.epochs[epoch.Number-1] }

// readRun reads the record files that paths name, and those below the directories among them.
func readRun(paths []string) (*run, error) {
	files := map[string]bool{}
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && (path == root || strings.HasSuffix(path, record.FileSuffix)) {
				files[filepath.Clean(path)] = true
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	r := &run{hosts: map[string]*host{}, nodes: map[int]*node{}, signatures: map[signedRound]bool{}}
	starts := map[string]bool{}
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if err := r.readFile(path, starts); err != nil {
			return nil, err
		}
	}
	if r.header == nil {
		return nil, fmt.Errorf("no file *%s with an entry is in %q", record.FileSuffix, paths)
	}
	compareTimes := func(a, b record.Entry) int { return cmp.Compare(a.At, b.At) }
	for _, h := range r.hosts {
		slices.SortStableFunc(h.usage, compareTimes)
	}
	for _, n := range r.nodes {
		slices.SortStableFunc(n.events, compareTimes)
	}
	return r, nil
}

// readFile adds to starts, which identifies the files so far, because a copy would count twice.
func (r *run) readFile(path string, starts map[string]bool) error {
	var h *host
	var last record.Entry
	err := record.ReadFile(path, func(entry record.Entry) (err error) {
		if entry.At >= last.At || entry.Header != nil {
			last = entry
		}
		if entry.Header == nil {
			return r.addEntry(h, entry)
		}
		start := fmt.Sprint(entry.Header.Host, entry.At)
		if starts[start] {
			return errors.New("another path is a copy of this file")
		}
		starts[start] = true
		h, err = r.addHost(entry.Header)
		return err
	})
	if err != nil || h == nil || last.IsEnd {
		return err
	}
	for _, placement := range h.header.Placements {
		n := r.nodes[placement.Index]
		n.events = append(n.events, record.Entry{At: last.At, Process: record.ProcessKilled})
	}
	return nil
}

func (r *run) addHost(header *record.Header) (*host, error) {
	if r.header == nil {
		if err := header.Plan.Validate(); err != nil {
			return nil, err
		}
		r.header = header
		r.epochs = header.Plan.ListEpochs()
	}
	switch {
	case !reflect.DeepEqual(header.Plan, r.header.Plan):
		return nil, fmt.Errorf("the plan is %+v, but that of host %s is %+v: pass the records of one run, with equal flags on all hosts", header.Plan, r.header.Host, r.header.Plan)
	case header.NetworkID != r.header.NetworkID:
		return nil, fmt.Errorf("hosts %s and %s ran different generated networks", header.Host, r.header.Host)
	case len(header.Cores) != len(header.Placements):
		return nil, fmt.Errorf("the header has %d cores for %d nodes", len(header.Cores), len(header.Placements))
	case r.hosts[header.Host] != nil:
		return r.hosts[header.Host], nil
	}
	h := &host{header: header}
	r.hosts[header.Host] = h
	for index, placement := range header.Placements {
		n := &node{Placement: placement, host: h, core: header.Cores[index]}
		for _, epoch := range r.epochs {
			roundCount := int(epoch.CountRounds())
			n.epochs = append(n.epochs, &nodeEpoch{
				reachedAt: map[api.Phase]time.Duration{}, roundAt: slices.Repeat([]time.Duration{never}, roundCount), isHeld: make([]bool, roundCount),
			})
		}
		r.nodes[placement.Index] = n
	}
	return h, nil
}

func (r *run) addEntry(h *host, entry record.Entry) error {
	n := r.nodes[entry.Node]
	switch {
	case entry.Usage != nil:
		h.usage = append(h.usage, entry)
	case entry.UnitCosts != nil:
		h.addUnitCosts(*entry.UnitCosts)
	case entry.IsEnd:
		h.hasCompleted = true
	case entry.IsAddressChange:
		r.addressChangeCount++
	case n == nil:
		return fmt.Errorf("node %d is in no header", entry.Node)
	case entry.Process != "":
		n.events = append(n.events, entry)
	case entry.Epoch < 1 || entry.Epoch > uint64(len(r.epochs)):
		r.addProblem("%s reports epoch %d, which the plan does not have", n.Name, entry.Epoch)
	case entry.Problem != "":
		r.addProblem("epoch %d on %s: %s", entry.Epoch, n.Name, entry.Problem)
	case entry.Round > 0:
		r.addRound(n, entry)
	default:
		n.epochs[entry.Epoch-1].addEntry(entry)
	}
	return nil
}

func (h *host) addUnitCosts(measured record.UnitCosts) {
	kept := cmp.Or(h.unitCosts, measured)
	h.unitCosts = record.UnitCosts{
		SignatureCheck: min(kept.SignatureCheck, measured.SignatureCheck), PointAddition: min(kept.PointAddition, measured.PointAddition),
		ScalarMultiplication: min(kept.ScalarMultiplication, measured.ScalarMultiplication), HashPerKiB: min(kept.HashPerKiB, measured.HashPerKiB),
	}
}

func (r *run) addProblem(format string, arguments ...any) {
	r.problems = append(r.problems, fmt.Sprintf(format, arguments...))
}

func (r *run) addRound(n *node, entry record.Entry) {
	epoch := r.epochs[entry.Epoch-1]
	if entry.Signature != (beacon.Signature{}) {
		r.signatures[signedRound{entry.Epoch, entry.Round, entry.Signature}] = true
	}
	if entry.Round > epoch.CountReleasedRounds(entry.At+maxClockError) {
		r.addProblem("%s reports round %d of epoch %d before its release, or the hosts' clocks differ by more than %s", n.Name, entry.Round, entry.Epoch, maxClockError)
		return
	}
	observed, index := n.getEpoch(epoch), entry.Round-1
	observed.isHeld[index] = true
	if !entry.IsFetched {
		observed.roundAt[index] = min(observed.roundAt[index], entry.At)
	}
}

func (e *nodeEpoch) addEntry(entry record.Entry) {
	keepFirst := func(kept *record.Entry) {
		if kept.Epoch == 0 || entry.At < kept.At {
			*kept = entry
		}
	}
	switch {
	case entry.Phase != "":
		if at, isKnown := e.reachedAt[entry.Phase]; !isKnown || entry.At < at {
			e.reachedAt[entry.Phase] = entry.At
		}
	case entry.Mesh != nil:
		keepFirst(&e.mesh)
		e.lastMeshAt = max(e.lastMeshAt, entry.At)
	case entry.Baseline != nil:
		keepFirst(&e.baseline)
	case entry.Ceremony != nil:
		keepFirst(&e.ceremony)
	case entry.HeldDealingCount > 0 && entry.At > e.restart.At:
		e.restart = entry
	case entry.GroupKey != chain.Point{}:
		e.groupKey = entry.GroupKey
	}
}

// listNodes returns the nodes that satisfy condition, in the manifest's order.
func (r *run) listNodes(condition func(*node) bool) (nodes []*node) {
	for _, index := range slices.Sorted(maps.Keys(r.nodes)) {
		if condition(r.nodes[index]) {
			nodes = append(nodes, r.nodes[index])
		}
	}
	return nodes
}

// findLastEvent returns the time of the node's last event of that kind in [from, to), or never.
func (n *node) findLastEvent(kind record.ProcessEvent, from, to time.Duration) time.Duration {
	for _, event := range slices.Backward(n.events) {
		if event.Process == kind && event.At >= from && event.At < to {
			return event.At
		}
	}
	return never
}

// isServing reports whether the node had an open event stream, and was not paused, during all of [from, to].
func (n *node) isServing(from, to time.Duration) bool {
	isServing := false
	for _, event := range n.events {
		isUp := event.Process == record.ProcessServing || event.Process == record.ProcessResumed
		if event.At <= from {
			isServing = isUp
		} else if event.At <= to && !isUp {
			return false
		}
	}
	return isServing
}
