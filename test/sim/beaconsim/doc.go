// Package beaconsim simulates the beacon across handovers. Each node runs the production service, state machine, commit
// queue, budget table and handover plan. The ceremonies, the connections and the signature scheme are models.
//
// The checker has its own statement of the handover rules, and checks G8's mesh sets, G9 and G10 against it.
package beaconsim
