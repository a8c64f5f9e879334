package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/tuvara-chain/tuvara/internal/testnet/namespace"
)

// runInNamespace runs the coordinator of one system in a new network namespace.
func runInNamespace(ctx context.Context, opts options, systemName string) error {
	storeDirectory, err := os.MkdirTemp(opts.dataDirectory, "gossip-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(storeDirectory)
	exitCode, err := namespace.Rerun(ctx, slices.Concat(os.Args[1:], []string{"-data", storeDirectory, "-systems", systemName}), os.Stdout, os.Stderr)
	if err == nil && exitCode != 0 {
		return fmt.Errorf("the run of %s ended with exit code %d", systemName, exitCode)
	}
	return err
}

// configureLoopback sets an Ethernet MTU and disables segmentation offload, so
// that the counters include the headers of every packet of a large transfer.
func configureLoopback() error {
	if err := namespace.Enter(); err != nil {
		return err
	}
	return namespace.Root.RunIP(context.Background(), "link set lo mtu 1500 gso_max_segs 1")
}

// partitionNetwork silently drops all packets between odd and even IP addresses.
func partitionNetwork() error {
	return namespace.Root.SetInputRules(context.Background(),
		"ip saddr & 0.0.0.1 == 0.0.0.1 ip daddr & 0.0.0.1 == 0.0.0.0 drop", "ip saddr & 0.0.0.1 == 0.0.0.0 ip daddr & 0.0.0.1 == 0.0.0.1 drop")
}

func healNetwork() error { return namespace.Heal(context.Background()) }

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
