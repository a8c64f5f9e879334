package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"
)

const (
	chainID            = "promise-check"
	beaconPeriod       = 4 * time.Second
	retainedEpochCount = 2
	seedNodeCount      = 3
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
	random                                  *rand.Rand
	order                                   []int
	committeeSize, faultLimit, failoverNode int
}

func runScenario(binary, directory string, seed uint64, committeeSize int) error {
	if interfaces := must(net.Interfaces()); interfaces[0].Flags&net.FlagUp != 0 {
		return fmt.Errorf("interface %s is up, expected a new network namespace; unset %s", interfaces[0].Name, namespaceVariable)
	}
	runTool("", "ip", "link", "set", "lo", "up")
	validatorCount := committeeSize + committeeSize/5
	n := &network{binary: binary, directory: directory, validators: listIndexes(validatorCount),
		keys: make([]keyFile, validatorCount+1), machines: make([]machine, validatorCount+1),
		cancelled: map[int]bool{}, certificates: map[int]string{},
		client: http.Client{Timeout: requestTimeout, Transport: &http.Transport{IdleConnTimeout: time.Minute}}}
	n.file = must(os.Create(filepath.Join(directory, recordFileName)))
	s := &scenario{network: n, random: rand.New(rand.NewPCG(seed, 0)), committeeSize: committeeSize, faultLimit: (committeeSize - 1) / 3}
	s.order = s.random.Perm(validatorCount)
	s.failoverNode = s.order[committeeSize-1]
	log.SetPrefix(filepath.Base(directory) + " ")
	s.writeConfiguration()
	s.waitForAddresses(s.healNetwork())
	scenarios[filepath.Base(directory)](s)
	runParallel(s.validators, s.terminateNode)
	s.probeStoppedNode()
	for node := range n.machines {
		n.appendEntry(entry{Kind: kindLog, Node: node, Body: string(must(os.ReadFile(n.getPath(node, "log"))))})
		for suffix, mode := range map[string]int{"key": 0o600, "data": 0o700, "data/tuvara.db": 0o600, "data/api-token": 0o600} {
			n.appendEntry(entry{Kind: kindLocal, Node: node, Path: suffix, Expected: &expectation{fileModes, mode, ""},
				Status: int(must(os.Stat(n.getPath(node, suffix))).Mode().Perm())})
		}
		panicOnError(os.RemoveAll(n.getPath(node, "data")))
	}
	return n.file.Close()
}

func (s *scenario) writeConfiguration() {
	runParallel(s.validators, func(node int) {
		output := s.runCommand(expectation{commandLine, 0, "encryption_key"}, "keygen", "--key", s.getPath(node, "key"))
		panicOnError(json.Unmarshal(must(os.ReadFile(s.getPath(node, "key"))), &s.keys[node]))
		panicOnError(json.Unmarshal([]byte(output.Body), &s.keys[node].validator))
		s.runCommand(expectation{commandLine, 0, output.Body}, "identity", "--key", s.getPath(node, "key"))
	})
	spare := len(s.validators)
	s.keys[spare] = s.keys[s.failoverNode]
	runTool("", "cp", "-p", s.getPath(s.failoverNode, "key"), s.getPath(spare, "key"))
	s.appendEntry(entry{Kind: kindSetup, Validators: s.keys})
	var seeds []string
	for node := range seedNodeCount {
		seeds = append(seeds, s.keys[node].ID+"@"+s.getAddress(node))
	}
	panicOnError(os.WriteFile(s.getNetworkPath(), fmt.Appendf(nil,
		`{"chain_id":%q,"validators":%s,"seeds":%s,"allow_private_addresses":true,
		"dealing_window":"3s","complaint_window":"2s","beacon_period":%q}`,
		chainID, encodeJSON(s.listValidators(s.validators)), encodeJSON(seeds), beaconPeriod), 0o600))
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
	node := int(rand.NewZipf(random, 1.2, 1, uint64(len(s.validators)-1)).Uint64())
	p := s.machines[node].process.Load()
	if p == nil || node == s.failoverNode {
		return
	}
	addresses := shuffleCopy(random, []string{p.listen, fmt.Sprintf("127.1.%d.250:%d", node, 1024+random.IntN(6000))})
	s.callNode(entry{Node: node, Method: http.MethodPut, Path: "/v1/node/addresses", Request: `{"addresses":` + encodeJSON(addresses) + "}"})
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
		s.callNode(entry{Node: node, Method: http.MethodPost, Path: base + "/sign", Request: fmt.Sprintf(`{"message":"%016x"}`, random.Uint64())})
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
