package blackbox

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/internal/testnet/reference"
)

const (
	chainID            = "promise-check"
	beaconPeriod       = 4 * time.Second
	chainPaced         = reference.ChainPaced
	retainedEpochCount = 2
	dealingWindow      = 3 * time.Second
	complaintWindow    = 2 * time.Second
	churnInterval      = 200 * time.Millisecond
	readInterval       = 40 * time.Millisecond
	roundReadInterval  = 100 * time.Millisecond
	maxReadRound       = 60
	readerCount        = 8
	signRequest        = `{"message":"c0ffee"}`
)

// scenario is the seeded fault schedule. Committees are windows over order; failoverNode is in all of them.
type scenario struct {
	*network
	random                                            *rand.Rand
	order                                             []int
	committeeSize, faultLimit, failoverNode, seedNode int
	usesVersion2                                      bool // In the last call of announceEpoch.
}

// Config describes one run of a scenario.
type Config struct {
	// Scenario is one of ListScenarios.
	Scenario string
	// Binary is the tuvara executable, and Directory gets the files of its commands.
	Binary, Directory string
	Seed              uint64
	CommitteeSize     int
}

var scenarios = map[string]func(*scenario){
	"ceremonies": (*scenario).runCeremonies, "combined": (*scenario).runCombined, "handovers": (*scenario).runHandovers,
	"outages": (*scenario).runOutages, "transitions": (*scenario).runTransitions, "attestations": (*scenario).runAttestations,
}

// ListScenarios returns the names of all scenarios.
func ListScenarios() []string { return slices.Sorted(maps.Keys(scenarios)) }

// DescribeNetwork returns the network that RunScenario needs: the committee, and a fifth as many non-members.
func (c Config) DescribeNetwork() NetworkSpec {
	spec := NetworkSpec{ChainID: chainID, DealingWindow: dealingWindow, ComplaintWindow: complaintWindow, BeaconPeriod: beaconPeriod}
	for node := range c.CommitteeSize + c.CommitteeSize/5 + 1 {
		spec.Machines = append(spec.Machines, Endpoints{Peer: formatAddress(node, 0), NextPeer: formatAddress(node, 1)})
	}
	spec.FailoverNode = c.drawOrder()[c.CommitteeSize-1]
	return spec
}

func (c Config) drawOrder() []int {
	return rand.New(rand.NewPCG(c.Seed, 1)).Perm(c.CommitteeSize + c.CommitteeSize/5)
}

// RunScenario records one scenario on testbed, which has no node running. It panics on an error of the test environment.
func RunScenario(config Config, testbed Testbed) {
	order := config.drawOrder()
	n := &network{testbed: testbed, binary: config.Binary, directory: config.Directory, validators: listIndexes(len(order)),
		machines: make([]machine, len(order)+1), cancelled: map[int]bool{}, certificates: map[int]string{},
		client: http.Client{Timeout: requestTimeout, Transport: &http.Transport{IdleConnTimeout: time.Minute, ResponseHeaderTimeout: requestTimeout}}}
	s := &scenario{network: n, random: rand.New(rand.NewPCG(config.Seed, 0)), order: order, committeeSize: config.CommitteeSize,
		faultLimit: (config.CommitteeSize - 1) / 3, failoverNode: order[config.CommitteeSize-1], usesVersion2: config.Seed%2 == 1}
	s.readConfiguration()
	s.waitForAddresses(s.healNetwork())
	scenarios[config.Scenario](s)
	runParallel(s.listRunning(s.validators), s.terminateNode)
	s.probeStoppedNode()
	for node := range n.machines {
		s.recordFiles(node)
	}
}

func (n *network) listRunning(nodes []int) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return n.machines[node].process.Load() == nil })
}

// recordFiles records the log and the file modes of a stopped node, and deletes its data directory.
func (s *scenario) recordFiles(node int) {
	files := s.testbed.GetFiles(node)
	content, err := os.ReadFile(files.Log)
	if node == len(s.order) && errors.Is(err, os.ErrNotExist) {
		return // The scenario has no failover.
	}
	s.appendEntry(Entry{Kind: kindLog, Node: node, Body: string(must(content, err))})
	s.expectFileMode(files.Data, 0o700)
	s.expectFileMode(filepath.Join(files.Data, "tuvara.db"), 0o600)
	s.expectFileMode(filepath.Join(files.Data, "api-token"), 0o600)
	panicOnError(os.RemoveAll(files.Data))
}

func (s *scenario) expectFileMode(path string, mode int) {
	s.appendEntry(Entry{Kind: kindLocal, Path: path, Expected: &expectation{fileModes, mode, ""}, Status: int(must(os.Stat(path)).Mode().Perm())})
}

// readConfiguration records the machines' keys, followed by one from `tuvara keygen` that no node uses.
func (s *scenario) readConfiguration() {
	s.keys = make([]keyFile, len(s.machines))
	runParallel(listIndexes(len(s.machines)), func(node int) { s.keys[node] = s.readKey(s.testbed.GetFiles(node).Key, "encryption_key") })
	path := filepath.Join(s.directory, "unused.key")
	generated := s.runCommand(expectation{commandLine, 0, "encryption_key"}, "keygen", "--key", path)
	s.keys = append(s.keys, s.readKey(path, generated.Body))
	s.appendEntry(Entry{Kind: kindSetup, Validators: s.keys})
	seeds := decodeJSON[struct{ Seeds []string }](string(must(os.ReadFile(s.testbed.GetFiles(0).Network)))).Seeds
	// Scenarios keep seedNode reachable, and cut failoverNode off.
	seeds = slices.DeleteFunc(seeds, func(seed string) bool { return strings.HasPrefix(seed, s.keys[s.failoverNode].ID) })
	s.seedNode = slices.IndexFunc(s.keys, func(key keyFile) bool { return strings.HasPrefix(seeds[0], key.ID) })
}

func (s *scenario) readKey(path, expectedOutput string) (key keyFile) {
	output := s.runCommand(expectation{commandLine, 0, expectedOutput}, "identity", "--key", path)
	panicOnError(json.Unmarshal(must(os.ReadFile(path)), &key))
	panicOnError(json.Unmarshal([]byte(output.Body), &key.Validator))
	s.expectFileMode(path, 0o600)
	return key
}

// startWorkers repeats action on workerCount goroutines until the returned function is called.
func (s *scenario) startWorkers(workerCount int, interval time.Duration, action func(*rand.Rand)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for range workerCount {
		random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
		group.Go(func() {
			for ctx.Err() == nil {
				action(random)
				time.Sleep(interval)
			}
		})
	}
	return func() { cancel(); group.Wait() }
}

// changeAddress makes a Zipf-distributed node publish its listen address and a closed port, in random order.
func (s *scenario) changeAddress(random *rand.Rand) {
	node := int(rand.NewZipf(random, 1.2, 1, uint64(len(s.order)-1)).Uint64())
	p := s.machines[node].process.Load()
	if p == nil || node == s.failoverNode {
		return
	}
	addresses := shuffleCopy(random, []string{p.listen, fmt.Sprintf("127.1.%d.250:%d", node, 1024+random.IntN(6000))})
	s.callNode(Entry{Node: node, Method: http.MethodPut, Path: "/v1/node/addresses", Request: `{"addresses":` + encodeJSON(addresses) + "}"})
}

// readRandomNode is one step of a client that runs during all faults.
func (s *scenario) readRandomNode(random *rand.Rand) {
	node := random.IntN(len(s.machines))
	views := decodeJSON[epochList](s.get(node, "/v1/epochs").Body).Epochs
	if len(views) == 0 {
		return
	}
	base := formatEpochPath(views[random.IntN(len(views))].Epoch, "")
	paths := []string{"/v1/addresses", "/v1/peers", "/v1/status", "/livez", base, base + "/certificate", base + "/evidence", base + "/beacon/public/latest"}
	switch choice := random.IntN(3 * len(paths)); {
	case choice < len(paths):
		s.get(node, paths[choice])
	case choice == len(paths):
		s.callNode(Entry{Node: node, Method: http.MethodPost, Path: base + "/sign", Request: fmt.Sprintf(`{"message":"%016x"}`, random.Uint64())})
	}
}

// readRandomRound has its own workers, because a request for a missing round waits. It prefers low rounds, so that they repeat.
func (s *scenario) readRandomRound(random *rand.Rand) {
	node := random.IntN(len(s.machines))
	s.get(node, healthPath)
	s.get(node, latestRoundPath)
	if views := decodeJSON[epochList](s.get(node, "/v1/epochs").Body).Epochs; len(views) > 0 {
		s.get(node, formatRoundPath(views[random.IntN(len(views))].Epoch, int(rand.NewZipf(random, 1.2, 2, maxReadRound).Uint64())))
	}
}

func (s *scenario) startReaders() (stop func()) {
	stopNodeReaders := s.startWorkers(readerCount, readInterval, s.readRandomNode)
	stopRoundReaders := s.startWorkers(readerCount, roundReadInterval, s.readRandomRound)
	return func() { stopNodeReaders(); stopRoundReaders() }
}

func formatEpochPath(epoch int, suffix string) string {
	return fmt.Sprintf("/v1/epochs/%d%s", epoch, suffix)
}

func formatRoundPath(epoch, round int) string {
	return formatEpochPath(epoch, fmt.Sprintf("/beacon/public/%d", round))
}

func shuffleCopy[T any](random *rand.Rand, items []T) (shuffled []T) {
	for _, index := range random.Perm(len(items)) {
		shuffled = append(shuffled, items[index])
	}
	return shuffled
}
