// Package blackbox holds the scenarios and the checks of the command promises.
//
// Of this module it imports only package reference, which the linter enforces. Its requests and reply formats
// come from docs/ and api/openapi.yaml, so it cannot share a mistake with the node's code.
package blackbox

import (
	"os"
	"time"
)

// NetworkSpec describes the network of a Testbed.
type NetworkSpec struct {
	ChainID                                      string
	DealingWindow, ComplaintWindow, BeaconPeriod time.Duration
	// Machines holds the validators, followed by a spare machine with the key of FailoverNode.
	Machines     []Endpoints
	FailoverNode int
}

// Endpoints are the addresses of one process. A partition also covers NextPeer, the address after the node's next move.
type Endpoints struct{ Peer, NextPeer, API string }

// Files are the paths of one node.
type Files struct{ Network, Key, Data, Log string }

// CoalitionSpec describes the malicious members of one ceremony. No process may run with their keys.
type CoalitionSpec struct {
	// Announcement is JSON, and Members are its nodes in order.
	Announcement string
	Members      []int
	// Strategies holds the names of the strategies of each of the first members. All others are honest.
	Strategies [][]string
	Seed       uint64
}

// Testbed launches nodes, injects faults and stores the record. A node is an index into NetworkSpec.Machines.
// Methods are called concurrently.
type Testbed interface {
	GetFiles(node int) Files
	RecordEntry(Entry)

	// StartNode appends arguments to those of `tuvara run`, and does not wait for the API.
	StartNode(node int, endpoints Endpoints, arguments ...string) error
	KillNode(node int) *os.ProcessState
	TerminateNode(node int) *os.ProcessState
	PauseNode(node int)
	ResumeNode(node int)

	BackUpDisk(node int) error
	// ReplaceDisk gives a stopped node its backup, or an empty disk.
	ReplaceDisk(node int, useBackup bool) error
	// InjectSyncFault stalls or fails every sync of a running node until end is called.
	InjectSyncFault(node int, isStall bool) (end func(), err error)
	SetClockOffset(node int, offset time.Duration) error

	// PartitionNodes, CutLinks, BlockInboundConnections and HealNetwork each replace the effect of the others.
	PartitionNodes(sides ...[]int) error
	CutLinks(pairs [][2]int) error
	BlockInboundConnections(nodes []int) error
	HealNetwork() error

	// MarkMalicious records that node is malicious in every ceremony that starts from now on.
	MarkMalicious(node int)
	// MarkMisinformed records that node gets other announcements than the others until end is called.
	MarkMisinformed(node int) (end func())
	// StartCoalition runs malicious members until stop is called. That returns the strategies that acted, and an error if
	// an honest member sent the coalition an invalid frame or conflicting messages.
	StartCoalition(CoalitionSpec) (stop func() ([]string, error), err error)
}
