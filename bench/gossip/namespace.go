package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// partitionRules silently drop all packets between odd and even IP addresses.
const partitionRules = `table ip partition { chain input { type filter hook input priority 0;
ip saddr & 0.0.0.1 == 0.0.0.1 ip daddr & 0.0.0.1 == 0.0.0.0 drop;
ip saddr & 0.0.0.1 == 0.0.0.0 ip daddr & 0.0.0.1 == 0.0.0.1 drop; }; }`

// runInNamespace runs the coordinator of one system in a new network namespace.
// Its PID namespace ends all workers when ctx ends or the coordinator exits.
func runInNamespace(ctx context.Context, opts options, systemName string) error {
	storeDirectory, err := os.MkdirTemp(opts.dataDirectory, "gossip-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(storeDirectory)
	command := exec.CommandContext(ctx, "unshare",
		slices.Concat([]string{"--map-root-user", "--net", "--pid", "--kill-child"}, os.Args, []string{"-data", storeDirectory})...)
	command.Env = append(os.Environ(), roleVariable+"="+roleCoordinator, systemVariable+"="+systemName,
		"PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("run %s: %w", systemName, err)
	}
	return nil
}

// configureLoopback sets an Ethernet MTU and disables segmentation offload, so
// that the counters include the headers of every packet of a large transfer.
func configureLoopback() error {
	return runCommand("ip", "link", "set", "lo", "up", "mtu", "1500", "gso_max_segs", "1")
}

func partitionNetwork() error { return runCommand("nft", partitionRules) }

func healNetwork() error { return runCommand("nft", "delete table ip partition") }

func runCommand(name string, arguments ...string) error {
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("run %s %q: %w: %s", name, arguments, err, output)
	}
	return nil
}

// readLoopbackCounters returns the IP bytes and packets of this namespace. Each packet counts once.
func readLoopbackCounters() (byteCount, packetCount uint64, err error) {
	data, err := os.ReadFile("/proc/self/net/dev")
	if err != nil {
		return 0, 0, err
	}
	_, counters, _ := strings.Cut(string(data), "lo:")
	if _, err := fmt.Sscan(counters, &byteCount, &packetCount); err != nil {
		return 0, 0, fmt.Errorf("parse the counters of interface lo: %w", err)
	}
	return byteCount, packetCount, nil
}
