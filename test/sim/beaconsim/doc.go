// Package beaconsim simulates the beacon across handovers. Each node runs the production service, state machine, budget
// table and handover plan. The chain, the ceremonies, the connections and the signature scheme are models.
//
// The checker has its own statement of the handover rules, and checks G8's mesh sets, and G9 to G11, against it.
package beaconsim
