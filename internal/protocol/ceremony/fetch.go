package ceremony

import (
	"cmp"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

const (
	// fetchTimeout is how long a peer may hold up the messages requested from it.
	fetchTimeout = 2 * time.Second
	// maxFetchReplySize keeps a reply within one mesh frame.
	maxFetchReplySize = 2 << 20
	// maxRefusedCount bounds deliveryState.refused, which is only a cache.
	maxRefusedCount = 1 << 15
	// maxDeclinedPerPeer bounds deliveryState.declined, without letting one peer evict the entries of another.
	maxDeclinedPerPeer = 2048
)

type pendingFetch struct {
	id        uint64
	hashes    []chain.Hash
	startedAt time.Duration
	deadline  time.Duration
}

func (c *Ceremony) maxFetchLength() int {
	return min(MaxBatchLength, maxFetchReplySize/c.maxBodySize())
}

func (c *Ceremony) markRefused(message *Message) {
	if message.Kind != KindDealing && message.Kind != KindComplaint {
		return
	}
	if len(c.delivery.refused) >= maxRefusedCount {
		clear(c.delivery.refused)
	}
	c.delivery.refused[message.Hash] = true
}

// recordDeclined lets catch-up finish although peers advertise messages that this member never admits: those of muted
// members, and complaints and reveals about their dealings. Votes that only arrived too early are fetched again.
func (c *Ceremony) recordDeclined(sender int, messages []*Message) {
	if !c.isCatchingUp() {
		return
	}
	peer := &c.delivery.peers[sender]
	for _, message := range messages {
		_, isStatement := message.toStatement()
		isDeclined := c.transcript.byHash[message.Hash] == nil && (!isStatement || c.transcript.isMuted(message.Author))
		if isDeclined && !c.delivery.declined[message.Hash] && peer.declinedCount < maxDeclinedPerPeer {
			c.delivery.declined[message.Hash] = true
			peer.declinedCount++
		}
	}
}

func (c *Ceremony) isFetchUnnecessary(hash chain.Hash) bool {
	return c.transcript.byHash[hash] != nil || (c.delivery.refused[hash] && !c.isCandidateItem(hash, nil))
}

func (c *Ceremony) startFetches() {
	if !c.delivery.hasFetchWork {
		return
	}
	c.delivery.hasFetchWork = false
	members := make([]int, c.memberCount())
	for offset := range members {
		members[offset] = c.dealings.agreement.Proposer(uint32(c.self + c.delivery.syncCursor + offset))
	}
	// In the rotating order alone, two peers that withhold replies can pass a message between them forever.
	slices.SortStableFunc(members, func(a, b int) int {
		return cmp.Compare(c.delivery.peers[a].totalFetchTime, c.delivery.peers[b].totalFetchTime)
	})
	for _, member := range members {
		c.startFetch(member)
	}
}

// startFetch requests a peer's missing messages that are not being fetched from another peer, or finishes the sync.
// An awaited proposer is asked regardless, because the other peer could withhold them until the round has timed out.
func (c *Ceremony) startFetch(member int) {
	peer := &c.delivery.peers[member]
	if peer.fetch != nil {
		return
	}
	var hashes []chain.Hash
	limit, isAwaited := c.maxFetchLength(), c.isAwaitedProposer(member)
	peer.missing = slices.DeleteFunc(peer.missing, func(hash chain.Hash) bool {
		if c.isFetchUnnecessary(hash) || (!peer.isSynced && c.delivery.declined[hash] && c.isCatchingUp()) {
			return true
		}
		if len(hashes) == limit || (c.delivery.fetching[hash] && !isAwaited) {
			return false
		}
		hashes, c.delivery.fetching[hash] = append(hashes, hash), true
		return true
	})
	if len(peer.missing) == 0 {
		peer.missing = nil
	}
	if len(hashes) > 0 {
		c.delivery.lastFetchID++
		peer.fetch = &pendingFetch{
			id: c.delivery.lastFetchID, hashes: hashes, startedAt: c.elapsed, deadline: c.elapsed + fetchTimeout + 4*c.commitLatency,
		}
		payload := &wire.CeremonyFrame_FetchRequest{FetchRequest: &wire.FetchRequest{Id: peer.fetch.id, Hashes: joinHashes(hashes)}}
		c.send(Envelope{Recipients: []int{member}, Frame: &wire.CeremonyFrame{Payload: payload}})
	} else if peer.hasWholeInventory && peer.missing == nil && !peer.isSynced {
		peer.isSynced = true
		c.delivery.syncedCount++
	}
}

func (c *Ceremony) answerFetch(member int, request *wire.FetchRequest) error {
	if err := validateHashList("fetch request", request.GetHashes(), c.maxFetchLength()); err != nil {
		return err
	}
	var messages []*Message
	size := 0
	for _, hash := range splitHashes(request.GetHashes()) {
		if message := c.transcript.byHash[hash]; message != nil {
			messages, size = append(messages, message), size+len(message.Body)+len(message.Signature)
		}
	}
	c.output.Cost += time.Duration(size) * byteCost
	c.sendMessages([]int{member}, messages, request.GetId())
	return nil
}

func (c *Ceremony) finishFetch(member int, fetchID uint64) {
	if peer := &c.delivery.peers[member]; peer.fetch != nil && peer.fetch.id == fetchID {
		c.releaseFetch(peer)
		c.startFetches()
	}
}

func (c *Ceremony) expireFetches() {
	for member := range c.delivery.peers {
		if peer := &c.delivery.peers[member]; peer.fetch != nil && c.elapsed >= peer.fetch.deadline {
			c.cancelSync(peer)
		}
	}
}

func (c *Ceremony) releaseFetch(peer *peerState) {
	if peer.fetch == nil {
		return
	}
	for _, hash := range peer.fetch.hashes {
		delete(c.delivery.fetching, hash)
	}
	peer.totalFetchTime += c.elapsed - peer.fetch.startedAt
	peer.fetch, c.delivery.hasFetchWork = nil, true
}
