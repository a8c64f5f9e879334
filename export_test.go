package tuvara

import (
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
)

// CountPeerClocks returns the number of peers whose clocks can date the voting right.
func (n *Node) CountPeerClocks() int { return len(n.transport.ListMaxClockOffsets()) }

// LoadVotingRight returns the right in the node's store.
func (n *Node) LoadVotingRight() (*standby.StoredRight, error) {
	return gossipservice.LoadRight(n.store)
}

// GetVotingRight returns the right that the node's ceremonies use.
func (n *Node) GetVotingRight() standby.VotingRight { return n.getVotingRight() }

// ReportStandby tells the other services of a change of standby, as gossip does some time after that change.
func (n *Node) ReportStandby(isStandby bool) { n.handleStandbyChange(isStandby) }
