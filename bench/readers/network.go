package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

const (
	memberCount = 4
	apiToken    = "0123456789abcdef"
)

// network is the validators and the measured server, which is the first validator or its follower.
type network struct {
	directory       string
	reservation     io.Closer
	processes       []*exec.Cmd
	validators      []*api.Client
	groupKey        chain.Point
	serverAddress   string
	serverProcessID int
	// releaseTimes maps a round to its time.Time.
	releaseTimes sync.Map
}

func (n *network) start(ctx context.Context) (err error) {
	var nodes []manifest.Node
	nodes, n.reservation, err = manifest.ReserveLoopback(memberCount + 1)
	if err != nil {
		return err
	}
	members, err := n.startValidators(nodes[:memberCount])
	if err != nil {
		return err
	}
	now := time.Now()
	announcement := &chain.Announcement{Epoch: 1, Members: members, ProtocolVersion: 2, BeaconPeriod: chain.ChainPaced,
		CeremonyStart: now.Add(2 * time.Second), CeremonyDeadline: now.Add(time.Hour), EpochStart: now.Add(time.Hour)}
	for _, validator := range n.validators {
		if err := retry(func() error { _, err := validator.AnnounceEpoch(ctx, announcement); return err }); err != nil {
			return err
		}
	}
	var certificate *chain.Certificate
	if err := retry(func() (err error) { certificate, err = n.validators[0].GetCertificate(ctx, 1); return err }); err != nil {
		return err
	}
	n.groupKey = certificate.GroupKey
	if *serverKind == "validator" {
		return nil
	}
	n.serverAddress = nodes[memberCount].APIAddress
	return n.startProcess(true, "follow", "--upstream", nodes[0].APIAddress, "--upstream", nodes[1].APIAddress,
		"--trusted-key", "1:"+n.groupKey.String(), "--data", "follower", "--api", n.serverAddress)
}

func (n *network) startValidators(nodes []manifest.Node) ([]chain.Validator, error) {
	members := make([]chain.Validator, len(nodes))
	for index := range nodes {
		entry, err := exec.Command(*binaryPath, "keygen", "--key", filepath.Join(n.directory, fmt.Sprint(index, ".key"))).Output()
		if err == nil {
			err = json.Unmarshal(entry, &members[index])
		}
		if err != nil {
			return nil, err
		}
	}
	networkFile, err := json.Marshal(map[string]any{"chain_id": "readers", "allow_private_addresses": true, "validators": members,
		"seeds": []string{fmt.Sprintf("%s@%s", members[0].ID, nodes[0].PeerAddress)}})
	if err != nil {
		return nil, err
	}
	for name, content := range map[string][]byte{"network.json": networkFile, "token": []byte(apiToken)} {
		if err := os.WriteFile(filepath.Join(n.directory, name), content, 0o600); err != nil {
			return nil, err
		}
	}
	n.serverAddress = nodes[0].APIAddress
	for index, node := range nodes {
		n.validators = append(n.validators, api.NewClient(node.APIAddress, apiToken))
		err := n.startProcess(index == 0 && *serverKind == "validator", "run", "--key", fmt.Sprint(index, ".key"), "--network", "network.json",
			"--data", fmt.Sprint(index), "--listen", node.PeerAddress, "--api", node.APIAddress, "--api-token-file", "token", "--burn", "0s")
		if err != nil {
			return nil, err
		}
	}
	return members, nil
}

func (n *network) startProcess(isServer bool, arguments ...string) error {
	arguments = append(append([]string{*binaryPath}, arguments...), "--log-level", "error")
	if isServer {
		arguments = append([]string{"taskset", "-c", *serverCPU}, arguments...)
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stderr = n.directory, os.Stderr
	if err := command.Start(); err != nil {
		return err
	}
	n.processes = append(n.processes, command)
	if isServer {
		n.serverProcessID = command.Process.Pid
	}
	return nil
}

func (n *network) stopProcesses() {
	for _, command := range n.processes {
		_ = command.Process.Kill()
		_ = command.Wait()
	}
	if n.reservation != nil {
		_ = n.reservation.Close()
	}
}

func (n *network) releaseRounds(ctx context.Context) {
	blocks := time.Tick(blockTime)
	for round := uint64(1); ctx.Err() == nil; round++ {
		n.releaseTimes.Store(round, time.Now())
		for _, validator := range n.validators {
			// A failed release shows as a late round.
			go func() { _, _ = validator.ReleaseRound(ctx, 1, round) }()
		}
		<-blocks
	}
}

func retry(call func() error) error {
	deadline := time.Now().Add(time.Minute)
	for {
		if err := call(); err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}
