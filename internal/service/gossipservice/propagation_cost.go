package gossipservice

import (
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip"
	"github.com/tuvara-chain/tuvara/internal/system/budget"
)

const (
	// recordOverhead is the encoded size of a record without its addresses, and addressOverhead what each adds to its
	// length. Both are rounded up.
	recordOverhead  = 112
	addressOverhead = 3
	// stampCost is what a sent stamp is charged. A received one is also charged its lookup.
	stampCost = 24 * budget.ByteCost
)

// propagationAccount exempts links from the cost of spreading changes. Their authors decide that cost, so charging it would
// let them exhaust honest peers' budgets. Each change gives each link a credit for the record and its stamp in both
// directions, which pays only for records and stamps.
type propagationAccount struct {
	creditsByLink map[gossip.LinkID]time.Duration
}

func estimateRecordCost(entries []*addresstable.Entry) (cost time.Duration) {
	for _, entry := range entries {
		cost += recordOverhead * budget.ByteCost
		for _, address := range entry.Addresses {
			cost += time.Duration(addressOverhead+len(address)) * budget.ByteCost
		}
	}
	return cost
}

func (a *propagationAccount) addChanges(links map[gossip.LinkID]openLink, changes []*addresstable.Entry) {
	if len(changes) == 0 {
		return
	}
	credit := 2*estimateRecordCost(changes) + time.Duration(len(changes))*(2*stampCost+gossip.LookupCost)
	for id := range links {
		a.creditsByLink[id] = min(a.creditsByLink[id]+credit, budget.PeerBurst)
	}
}

// takeRefund returns the part of the cost of a sent or received message that the link's credit covers.
func (a *propagationAccount) takeRefund(id gossip.LinkID, message *gossip.Message, costPerStamp time.Duration) time.Duration {
	cost := estimateRecordCost(message.Pushed) + estimateRecordCost(message.Fetched) + time.Duration(len(message.Stamps))*costPerStamp
	refund := min(cost, a.creditsByLink[id])
	if refund > 0 {
		a.creditsByLink[id] -= refund
	}
	return refund
}

// refundMessage requires the Runtime's mutex.
func (r *Runtime) refundMessage(id gossip.LinkID, message *gossip.Message, costPerStamp time.Duration) {
	if refund := r.propagation.takeRefund(id, message, costPerStamp); refund > 0 {
		r.network.Charge(r.links[id].Peer, -refund)
	}
}
