package ceremony

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// urgentSyncInterval applies while progress depends on other members. It relays a vote well within a timeout.
	urgentSyncInterval  = 500 * time.Millisecond
	urgentSyncPeerCount = 2
	// normalSyncInterval applies while this member waits for its own CPU or for the clock.
	normalSyncInterval = 5 * time.Second
	// finalSyncInterval applies after the result, when only late complaints and evidence can arrive.
	finalSyncInterval = 30 * time.Second
	// inventoryRetryInterval limits the requests to one peer that are not part of the periodic sync.
	inventoryRetryInterval = 2 * time.Second
	// maxInventoryLength keeps an inventory within a mesh frame.
	maxInventoryLength = 120_000
	// maxMissingPerPeer bounds the memory for one peer's inventory. The next sync continues a truncated one.
	maxMissingPerPeer = 8192
)

// deliveryState repairs missed messages. A sync with a peer requests its inventory and fetches what this member lacks.
type deliveryState struct {
	// peers is indexed by share index.
	peers       []peerState
	syncedCount int
	lastSyncAt  time.Duration
	syncCursor  int
	// inventory caches the sorted, concatenated hashes of the advertised messages; nil means stale.
	inventory       []byte
	inventoryDigest chain.Hash

	// fetching holds the hashes in outstanding fetches, which only an awaited proposer is asked for again.
	fetching    map[chain.Hash]bool
	lastFetchID uint64
	// hasFetchWork is set when a peer's missing messages may have become fetchable.
	hasFetchWork bool
	// refused holds large or expensive messages of muted members, which are not fetched again.
	refused map[chain.Hash]bool
	// declined holds messages that arrived during catch-up and were not admitted. The first sync with a peer skips them.
	declined map[chain.Hash]bool

	livenessDeadline time.Duration
	// livenessReplies holds the members that have answered since livenessStartedAt. It is nil once they are a quorum.
	livenessReplies   map[int]bool
	livenessStartedAt time.Duration
	quorumLatency     time.Duration
}

type peerState struct {
	isConnected bool
	// silentAfter is when an unanswered liveness check expires, or 0.
	silentAfter time.Duration
	// isSynced means that one whole sync with this peer has finished since the process started or left standby.
	isSynced bool
	// declinedCount is the number of entries that this peer added to deliveryState.declined.
	declinedCount int

	isInventoryRequested bool
	nextRetryAt          time.Duration
	// hasWholeInventory means that the sync finishes when missing is empty and no fetch is outstanding.
	hasWholeInventory bool
	missing           []chain.Hash
	fetch             *pendingFetch
	// totalFetchTime is how long fetches from this peer have been outstanding. Peers with less are asked first.
	totalFetchTime time.Duration
}

func newDeliveryState(memberCount int) deliveryState {
	return deliveryState{
		peers:    make([]peerState, memberCount+1),
		fetching: map[chain.Hash]bool{},
		refused:  map[chain.Hash]bool{},
		declined: map[chain.Hash]bool{},
	}
}

// selectSyncRate returns the interval and fanout of the periodic sync; an interval of 0 disables it.
func (c *Ceremony) selectSyncRate() (interval time.Duration, peerCount int) {
	state, phase := c.State(), c.Phase()
	switch {
	case c.isStandby:
		return 0, 0
	case c.isRetired && state == StateTimedOut && !c.hasUnsignedReveal:
		return finalSyncInterval, 1
	case c.isRetired && !c.NeedsShare() && !c.hasUnsignedReveal:
		return 0, 0
	case state == StateTimedOut || phase == PhaseWaiting || phase == PhaseVerifying || c.isRetired:
		return normalSyncInterval, 1
	case phase == PhaseDone:
		return finalSyncInterval, 1
	default:
		return urgentSyncInterval, urgentSyncPeerCount
	}
}

func (c *Ceremony) advanceDelivery() {
	if interval, peerCount := c.selectSyncRate(); interval > 0 && c.elapsed >= c.delivery.lastSyncAt+interval {
		c.delivery.lastSyncAt = c.elapsed
		c.expireFetches()
		for _, member := range c.selectSyncPeers(peerCount) {
			c.requestInventory(member)
		}
	}
	c.startFetches()
}

// selectSyncPeers takes the next connected members in a shuffled order. It adds the peers that catch-up still needs,
// and the awaited proposers.
func (c *Ceremony) selectSyncPeers(peerCount int) []int {
	selected := map[int]bool{}
	for attempt := 0; attempt < c.memberCount() && len(selected) < peerCount; attempt++ {
		c.delivery.syncCursor = (c.delivery.syncCursor + 1) % c.memberCount()
		if member := c.dealings.agreement.Proposer(uint32(c.self + c.delivery.syncCursor)); c.delivery.peers[member].isConnected {
			selected[member] = true
		}
	}
	return c.selectMembers(func(member int) bool {
		peer := &c.delivery.peers[member]
		isNeeded := c.isCatchingUp() && !peer.isSynced && !peer.hasWholeInventory && c.elapsed >= peer.nextRetryAt
		return peer.isConnected && (selected[member] || isNeeded || c.isAwaitedProposer(member))
	})
}

// isAwaitedProposer reports whether member is the proposer of a current round in which this member lacks messages to
// vote. Only that proposer is sure to hold its value's items, their proofs and the prevote quorum that justifies it.
func (c *Ceremony) isAwaitedProposer(member int) bool {
	return slices.ContainsFunc([]*broadcastRound{c.dealings, c.reports}, func(round *broadcastRound) bool {
		if round.decidedItems != nil || round.agreement.Proposer(round.agreement.Round()) != member {
			return false
		}
		isIncomplete := func(value chain.Hash) bool { return !c.isValidValue(round, value) }
		return round.agreement.IsBlockedByLock() || slices.ContainsFunc(round.agreement.CandidateValues(), isIncomplete)
	})
}

func (c *Ceremony) updateInventory() {
	if c.delivery.inventory != nil {
		return
	}
	hashes := make([]chain.Hash, 0, len(c.transcript.byHash))
	for hash, message := range c.transcript.byHash {
		if c.isAdvertised(message) {
			hashes = append(hashes, hash)
		}
	}
	slices.SortFunc(hashes, compareHashes)
	c.delivery.inventory = joinHashes(hashes[:min(len(hashes), maxInventoryLength)])
	c.delivery.inventoryDigest = sha256.Sum256(c.delivery.inventory)
}

func (c *Ceremony) requestInventory(member int) {
	peer := &c.delivery.peers[member]
	peer.isInventoryRequested, peer.nextRetryAt = true, c.elapsed+inventoryRetryInterval
	c.updateInventory()
	digest := c.delivery.inventoryDigest
	payload := &wire.CeremonyFrame_InventoryRequest{InventoryRequest: &wire.InventoryRequest{
		Digest: digest[:], NeedsShare: c.NeedsShare(),
	}}
	c.send(Envelope{Recipients: []int{member}, Frame: &wire.CeremonyFrame{Payload: payload}})
}

// sendInventory answers a request. A member with a share syncs back if the sender lacks one, to find its complaints.
func (c *Ceremony) sendInventory(member int, request *wire.InventoryRequest) {
	needsRebuild := c.delivery.inventory == nil
	c.updateInventory()
	inventory := &wire.Inventory{}
	if !bytes.Equal(request.GetDigest(), c.delivery.inventoryDigest[:]) {
		inventory.Hashes = c.delivery.inventory
		if request.GetNeedsShare() && c.summary.Share != nil && c.elapsed >= c.delivery.peers[member].nextRetryAt {
			c.requestInventory(member)
		}
	}
	if needsRebuild || inventory.Hashes != nil {
		c.output.Cost += time.Duration(len(c.delivery.inventory)) * byteCost
	}
	payload := &wire.CeremonyFrame_Inventory{Inventory: inventory}
	c.send(Envelope{Recipients: []int{member}, Frame: &wire.CeremonyFrame{Payload: payload}, IsBulk: true})
}

func (c *Ceremony) receiveInventory(member int, inventory *wire.Inventory) error {
	if err := validateHashList("inventory", inventory.GetHashes(), maxInventoryLength); err != nil {
		return err
	}
	peer := &c.delivery.peers[member]
	if !peer.isInventoryRequested {
		return nil
	}
	missing := slices.DeleteFunc(splitHashes(inventory.GetHashes()), c.isFetchUnnecessary)
	peer.isInventoryRequested, peer.hasWholeInventory = false, len(missing) <= maxMissingPerPeer
	peer.missing = append([]chain.Hash(nil), missing[:min(len(missing), maxMissingPerPeer)]...)
	c.startFetch(member)
	return nil
}

func validateHashList(field string, hashes []byte, maxCount int) error {
	if len(hashes)%hashSize != 0 || len(hashes) > maxCount*hashSize {
		return fmt.Errorf("%s has %d bytes, expected at most %d hashes of %d bytes", field, len(hashes), maxCount, hashSize)
	}
	return nil
}

func (c *Ceremony) resetSyncs() {
	c.delivery.syncedCount = 0
	for member := range c.delivery.peers {
		peer := &c.delivery.peers[member]
		peer.isSynced = false
		c.cancelSync(peer)
	}
}

func (c *Ceremony) cancelSync(peer *peerState) {
	c.releaseFetch(peer)
	peer.isInventoryRequested, peer.hasWholeInventory, peer.missing = false, false, nil
}
