package blackbox

import (
	"errors"
	"fmt"
	"io"
	"sync"
)

type promise string

const (
	oneKey            promise = "G1 one key per epoch"
	durableSuccess    promise = "G2 share and certificate verify and persist"
	successInTime     promise = "G3 success with f faulty members"
	oneOutcome        promise = "G4 one outcome, no success without quorum"
	failureDeclared   promise = "G4 failure is declared at the deadline"
	restartResumes    promise = "G5 restarted members resume"
	noConflict        promise = "G5 no conflicting signatures"
	noDisqualified    promise = "G6 no disqualification without proof"
	shareAfterReturn  promise = "G6 returning members get their shares"
	addressOrder      promise = "G7 records never regress"
	addressSpread     promise = "G7 records spread within 60 s"
	fullMesh          promise = "G8 one connection per pair within 3 min"
	departedClosed    promise = "G8 connections to departed members close"
	beaconContinues   promise = "G9 a keyless epoch never stops the beacon"
	everyRound        promise = "G9 every validator gets every round"
	stableRound       promise = "G10 rounds verify, stay and keep their time"
	releasedRound     promise = "G11 no round before its release"
	boundedDelay      promise = "G12 bounded delay"
	combinedFaults    promise = "G3 success under combined faults"
	includedDealer    promise = "G6 healthy dealers are qualified"
	leaverRounds      promise = "G9 rounds of validators that left"
	closedPorts       promise = "G8 f members may accept no connections"
	clocklessBeacon   promise = "a chain-paced handover needs no clock"
	pacingChange      promise = "the change to clock pacing loses no round"
	registryChanges   promise = "only registered validators join"
	failureCause      promise = "a failure names the missing members"
	validEvidence     promise = "evidence is signed by its offender"
	metricValues      promise = "metrics have the true values"
	releaseCalls      promise = "releases and the release mark"
	dealerLists       promise = "certificates list the dealers"
	memberProblems    promise = "members' problems are shown, and true"
	activeEpoch       promise = "the last eligible epoch is active"
	cancellation      promise = "cancellation is durable and ends signing"
	chainOverride     promise = "the chain's certificate and forced registry"
	lateShare         promise = "G6 shares of retired epochs are recovered"
	wrongClocks       promise = "wrong clocks of a minority fail no epoch"
	latestRound       promise = "the latest round is at most 2 periods old"
	drandRoutes       promise = "drand's routes and headers"
	conditionRaised   promise = "health conditions appear within 60 s"
	noFalseCondition  promise = "health conditions are true, and clear"
	addressAuthentic  promise = "records hold published addresses"
	addressVersion    promise = "record versions count changes, not time"
	gossipLimit       promise = "at most 32 gossip connections"
	certificateSpread promise = "certificates reach all validators"
	validMessage      promise = "transcript messages verify"
	keyDerivation     promise = "keys follow the documented derivation"
	partialSignature  promise = "partial signatures verify and combine"
	validBeacon       promise = "beacon info verifies"
	beaconSchedule    promise = "beacon rounds keep the schedule"
	beaconAvailable   promise = "t members produce beacon rounds"
	beaconThreshold   promise = "t-1 members produce no round"
	standby           promise = "standby and failover"
	statusCodes       promise = "API status codes and reply formats"
	accessControl     promise = "API token and Host check"
	idempotence       promise = "PUT is idempotent, conflicts are 409"
	durablePut        promise = "acknowledged PUTs are durable"
	eventStream       promise = "event streams have no gaps"
	pruning           promise = "pruning"
	noSecrets         promise = "no secrets in replies or logs"
	fileModes         promise = "file modes"
	startupChecks     promise = "unusable data directories are refused"
	commandLine       promise = "commands start and exit as documented"
	noCrash           promise = "no crash, one JSON line per log event"
)

// The promises about attestations, followers and backups.
const (
	validHandover      promise = "G13 handovers name the started successor"
	validSignedMessage promise = "G13 messages verify for their index"
	messageRelease     promise = "G13 a message needs t durable releases"
	attestationSpread  promise = "G13 every validator gets each attestation"
	durableAttestation promise = "served attestations stay"
	followerReplies    promise = "a follower verifies, follows and resumes"
	lightClient        promise = "a light client follows from the first key"
	backupContent      promise = "a backup holds what the node has served"
)

var allPromises = []promise{oneKey, durableSuccess, successInTime, oneOutcome, failureDeclared,
	restartResumes, noConflict, noDisqualified, shareAfterReturn, lateShare, addressOrder, addressSpread, fullMesh, departedClosed,
	beaconContinues, everyRound, stableRound, activeEpoch, cancellation, chainOverride, wrongClocks, latestRound,
	releasedRound, boundedDelay, combinedFaults, includedDealer, leaverRounds, releaseCalls, dealerLists, memberProblems,
	closedPorts, clocklessBeacon, pacingChange, registryChanges, failureCause, validEvidence, metricValues,
	validHandover, validSignedMessage, messageRelease, attestationSpread, durableAttestation, followerReplies, lightClient, backupContent,
	drandRoutes, conditionRaised, noFalseCondition,
	addressAuthentic, addressVersion, gossipLimit, certificateSpread, validMessage, keyDerivation, partialSignature,
	validBeacon, beaconSchedule, beaconAvailable, beaconThreshold, standby, statusCodes, accessControl, idempotence,
	durablePut, eventStream, pruning, noSecrets, fileModes, startupChecks, commandLine, noCrash}

const printedViolationCount = 5

type report struct {
	mutex           sync.Mutex
	assertionCounts map[promise]int
	violations      map[promise][]string
}

func newReport() *report {
	return &report{assertionCounts: map[promise]int{}, violations: map[promise][]string{}}
}

// Record is the record of one scenario.
type Record struct {
	Entries []Entry
	// AssertionCounts and Violations are the results of the history checker's safety checks, by guarantee.
	AssertionCounts map[string]int
	Violations      map[string][]string
}

// safetyPromises gives the line of the report for each guarantee in a Record.
var safetyPromises = map[string]promise{
	"G1": oneKey, "G2": durableSuccess, "G4": oneOutcome, "G5": noConflict, "G6": noDisqualified, "G7": addressOrder, "G10": stableRound, "G11": releasedRound,
}

func (r Record) buildReport() (*report, error) {
	result := checkRecord(r.Entries)
	for guarantee, count := range r.AssertionCounts {
		p, found := safetyPromises[guarantee]
		if !found {
			return nil, fmt.Errorf("guarantee %s has no line in the report", guarantee)
		}
		result.assertionCounts[p] += count
		result.violations[p] = append(result.violations[p], r.Violations[guarantee]...)
	}
	return result, nil
}

// CheckRecords checks the record of each scenario in names, and prints the result for each promise. It returns an error
// if a promise has a violation or, with all scenarios, no assertion.
func CheckRecords(output io.Writer, names []string, readRecord func(name string) (Record, error)) error {
	total := newReport()
	readErrors := make([]error, len(names))
	runParallel(listIndexes(len(names)), func(index int) {
		record, err := readRecord(names[index])
		if err == nil {
			err = total.addScenario(names[index], record)
		}
		readErrors[index] = err
	})
	return errors.Join(append(readErrors, total.printReport(output, len(names) == len(scenarios)))...)
}

func (r *report) addScenario(name string, record Record) error {
	other, err := record.buildReport()
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for p, count := range other.assertionCounts {
		r.assertionCounts[p] += count
		for _, violation := range other.violations[p] {
			r.violations[p] = append(r.violations[p], name+" "+violation)
		}
	}
	return nil
}

// assert counts one assertion of p about e, and a violation with the description if condition is false.
func (r *report) assert(p promise, condition bool, e *Entry, description string) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.assertionCounts[p]++
	if !condition {
		r.violations[p] = append(r.violations[p], fmt.Sprintf("%s node %d %s %.80s: %s (status %d, body %.200q)",
			e.End.Format("15:04:05.000"), e.Node, e.Method, e.Path, description, e.Status, e.Body))
	}
	return condition
}

func (r *report) printReport(output io.Writer, requiresAssertions bool) error {
	failedCount := 0
	fmt.Fprintf(output, "%-44s %10s %10s\n", "promise", "assertions", "violations")
	for _, p := range allPromises {
		violations := r.violations[p]
		fmt.Fprintf(output, "%-44s %10d %10d\n", p, r.assertionCounts[p], len(violations))
		for _, violation := range violations[:min(len(violations), printedViolationCount)] {
			fmt.Fprintln(output, "    "+violation)
		}
		if len(violations) > 0 || requiresAssertions && r.assertionCounts[p] == 0 {
			failedCount++
		}
	}
	if failedCount > 0 {
		return fmt.Errorf("%d of %d promises have a violation or no assertion", failedCount, len(allPromises))
	}
	return nil
}
