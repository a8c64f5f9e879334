package main

import "time"

// node is one running instance of a system under test.
type node interface {
	publishRecord(record) error
	// readTable returns the records that the node serves, indexed by owner.
	readTable() []record
	// stop ends the node. Unless graceful is set, it sends no leave message.
	stop(graceful bool) error
}

// nodeConfig is the input of system.startNode.
type nodeConfig struct {
	// record holds the addresses that the node listens on and publishes.
	record        record
	registry      *registry
	dataDirectory string
	// received observes each verified record, and durable each synced record.
	received, durable *tracker
}

// system describes one implementation under test.
type system struct {
	startNode func(nodeConfig) (node, error)
	// getIdleDuration returns a whole number of periods of the background traffic.
	getIdleDuration func(nodeCount int) time.Duration
	// isDurable is set if the system has a store and guarantees delivery.
	isDurable bool
	// needsPreload is set if the system has no state transfer. Its tables are
	// then filled in advance, unless the cold start is measured.
	needsPreload bool
}

var systems = map[string]system{
	"tuvara":     {startNode: startTuvaraNode, getIdleDuration: getDefaultIdleDuration, isDurable: true},
	"gossipsub":  {startNode: startGossipsubNode, getIdleDuration: getDefaultIdleDuration, needsPreload: true},
	"memberlist": {startNode: startMemberlistNode, getIdleDuration: getPushPullPeriod},
}

func getDefaultIdleDuration(int) time.Duration { return time.Minute }
