package gossip

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/addressvote"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/protocol/timing"
)

// identity connects the node's own record to the links. It implements [standby.Host] and [addressvote.Host].
type identity struct {
	self      chain.ValidatorID
	clock     *stepClock
	random    *rand.Rand
	table     tableReader
	links     *linkSet
	dialer    *dialer
	records   *recordFilter
	committer *committer

	effects                IdentityEffects // of the current step
	allowPrivateAddresses  bool
	detector               *standby.Detector
	vote                   *addressvote.Vote // nil unless the node follows its IP
	isCheckingReachability bool
	nextFamilyDialAt       time.Duration
}

func (i *identity) initialize(config MachineConfig, seeds []chain.ValidatorID) (err error) {
	i.allowPrivateAddresses = config.Rules.AllowPrivateAddresses
	var addresses []string
	if config.Advertise.AutoPort == 0 {
		if addresses, err = addresstable.NormalizeAddresses(config.Advertise.Addresses, i.allowPrivateAddresses); err != nil {
			return err
		}
	} else {
		i.vote = addressvote.New(addressvote.Config{
			Self: i.self, Seeds: seeds, Port: config.Advertise.AutoPort, AllowPrivateAddresses: i.allowPrivateAddresses,
			IsLocalIP: config.IsLocalIP, Random: i.random, Host: i,
		})
		if config.StoredOwn != nil {
			addresses = config.StoredOwn.Addresses
		}
	}
	i.detector, err = standby.NewDetector(i.clock.instant, standby.Config{
		Key: config.Key, Nonce: config.Nonce, Rules: config.Rules, Random: i.random, Host: i, Addresses: addresses, OwnRecord: config.StoredOwn,
	})
	return err
}

func (i *identity) takeEffects() IdentityEffects { return takeValue(&i.effects) }

func (i *identity) runTimers() {
	if i.detector.Deadline.Expire(i.clock.now) {
		i.detector.Advance(i.clock.instant)
	}
	if i.vote != nil && i.vote.Deadline.Expire(i.clock.now) {
		i.vote.Advance(i.clock.now)
	}
}

// runTick keeps an outbound link in the family of each automatic address, since only such a link reports its change.
func (i *identity) runTick() {
	i.detector.HandleTick(i.clock.instant)
	if i.vote == nil || i.clock.now < i.nextFamilyDialAt {
		return
	}
	published, _ := i.GetPublished()
	for _, address := range published {
		endpoint, err := netip.ParseAddrPort(address)
		if isIPv6 := endpoint.Addr().Is6(); err == nil && !i.links.hasLink(func(l *link) bool { return l.IsOutbound && l.RemoteIP.Is6() == isIPv6 }) {
			i.nextFamilyDialAt = i.clock.now + familyDialInterval
			i.dialInFamily(isIPv6)
		}
	}
}

func (i *identity) getNextDeadline() timing.Deadline {
	next := i.detector.Deadline
	if i.vote != nil && i.vote.Deadline.IsArmed() {
		next.ArmBy(i.vote.Deadline.GetTime())
	}
	return next
}

// sendGreeting tells the peer of a new link this node's record and the peer's IP.
func (i *identity) sendGreeting(l *link) {
	message := i.links.composeMessage(l)
	if own := i.table.Get(i.self); own != nil {
		message.Pushed = append(message.Pushed, own)
	}
	message.ObservedIP = l.RemoteIP
}

func (i *identity) receiveMessage(l *link, message *Message) {
	if message.Challenge != 0 {
		reply := i.links.composeMessage(l)
		reply.Proof = i.detector.SignProof(message.Challenge)
		reply.IsPadded = message.IsPadded
		l.cost += signatureCost
	}
	if message.Proof != nil {
		i.detector.HandleProof(l.Peer, message.Proof)
		l.cost += 2 * signatureCost
	}
	// A report in another family than the link's is false, or the address of a translator that accepts no connections.
	if ip := message.ObservedIP; i.vote != nil && ip.BitLen() == l.RemoteIP.BitLen() && !l.reportedIP.IsValid() {
		l.reportedIP = ip
		i.vote.HandleReport(i.clock.now, ip, l.IsOutbound)
	}
}

func (i *identity) overrideAddresses(addresses []string) error {
	err := i.publishAddresses(addresses)
	if err == nil {
		i.vote = nil
	}
	return err
}

func (i *identity) publishAddresses(addresses []string) error {
	normalized, err := addresstable.NormalizeAddresses(addresses, i.allowPrivateAddresses)
	if err != nil {
		return err
	}
	return i.detector.Publish(i.clock.instant, normalized)
}

func (i *identity) checkReachability() {
	if i.GetHighestRecord() == nil {
		i.effects.Reachability = &standby.Result{}
		return
	}
	if i.isCheckingReachability {
		return
	}
	i.isCheckingReachability = true
	i.detector.StartCheck(i.clock.instant, standby.Request{IsFullSize: true}, i.DrawPeers(standby.PeerCount), func(result standby.Result) {
		i.effects.Reachability = &result
		i.isCheckingReachability = false
	})
}

// drawPeers prefers peers that this node chose, since malicious validators can hold most inbound links. The first one
// is drawn from all links, so that a few silent outbound peers cannot block every round.
func (i *identity) drawPeers(count int, isEligible func(*link) bool) (peers []chain.ValidatorID) {
	links := i.links.filterLinks(func(l *link) bool { return isEligible(l) && i.links.findResponsiveLink(l.Peer) == l })
	i.random.Shuffle(len(links), func(a, b int) { links[a], links[b] = links[b], links[a] })
	var inbound []chain.ValidatorID
	for index, l := range links {
		if index == 0 || l.IsOutbound {
			peers = append(peers, l.Peer)
		} else {
			inbound = append(inbound, l.Peer)
		}
	}
	return append(peers, inbound...)[:min(count, len(links))]
}

func (i *identity) DrawPeers(count int) []chain.ValidatorID {
	return i.drawPeers(count, func(*link) bool { return true })
}

func (i *identity) GetHighestRecord() *addresstable.Entry { return i.records.getHighestRecord(i.self) }

func (i *identity) StoreOwnRecord(record *addresstable.Entry) { i.committer.stageOwnRecord(record) }

func (i *identity) DeleteOwnRecord() { i.committer.stageOwnDeletion() }

func (i *identity) HasInboundLink() bool {
	return i.links.hasLink(func(l *link) bool { return !l.IsOutbound && !l.isUnresponsive })
}

// LinkRendezvous dials the peer as a random link: the hash of an own record selects it, which no other validator controls.
func (i *identity) LinkRendezvous() (chain.ValidatorID, bool) {
	registry := i.table.Registry()
	if len(registry) == 0 {
		return chain.ValidatorID{}, false
	}
	peer := registry[i.GetHighestRecord().Stamp().HashPrefix%uint64(len(registry))]
	if i.table.Get(peer) != nil && i.dialer.canDial(peer) {
		i.dialer.startDial(peer, purposeRandom)
	}
	return peer, i.links.findResponsiveLink(peer) != nil
}

func (i *identity) SendRequest(peer chain.ValidatorID, request standby.Request) {
	l := i.links.findResponsiveLink(peer)
	if l.outgoing != nil && l.outgoing.ProbeRequest.Challenge != 0 {
		l.outgoing = nil // a message holds one request
	}
	message := i.links.composeMessage(l)
	message.ProbeRequest = request
	if highest := i.GetHighestRecord(); highest != nil {
		message.Pushed = append(message.Pushed, highest)
	}
}

func (i *identity) StartDirectProbe(challenge uint64, address string) {
	i.effects.SelfProbes = append(i.effects.SelfProbes, SelfProbe{Dial: Dial{Peer: i.self, Addresses: []string{address}}, Challenge: challenge})
}

func (i *identity) ListValidators() []chain.ValidatorID { return i.table.Registry() }

func (i *identity) GetPublished() (addresses []string, canPublish bool) {
	if own := i.detector.GetOwnRecord(); own != nil {
		addresses = own.Addresses
	}
	return addresses, !i.detector.IsStandby()
}

// listFamilyAddresses returns the names of peer, and its IPs of one address family.
func (i *identity) listFamilyAddresses(peer chain.ValidatorID, isIPv6 bool) []string {
	return slices.DeleteFunc(i.dialer.listAddresses(peer), func(address string) bool {
		endpoint, err := netip.ParseAddrPort(address)
		return err == nil && endpoint.Addr().Is6() != isIPv6
	})
}

func (i *identity) StartQuery(query addressvote.Query) bool {
	addresses := i.listFamilyAddresses(query.Peer, query.IsIPv6)
	if len(addresses) > 0 {
		i.effects.AddressQueries = append(i.effects.AddressQueries, AddressQuery{Dial: Dial{Peer: query.Peer, Addresses: addresses}, Query: query})
	}
	return len(addresses) > 0
}

// StartProbe asks peers that observe the endpoint's IP, because a peer dials no other. If too few tried and
// none succeeded, it links to one more for the next attempt.
func (i *identity) StartProbe(endpoint netip.AddrPort, report func(isReached bool)) {
	peers := i.drawPeers(standby.PeerCount, func(l *link) bool { return l.reportedIP == endpoint.Addr() })
	i.detector.StartCheck(i.clock.instant, standby.Request{Port: endpoint.Port()}, peers, func(result standby.Result) {
		if report(result.ReachedCount > 0); result.ReachedCount == 0 && result.AskedCount < standby.PeerCount {
			i.dialInFamily(endpoint.Addr().Is6())
		}
	})
}

// dialInFamily opens an auxiliary link, because all other links may use the other address family.
func (i *identity) dialInFamily(isIPv6 bool) {
	candidate := drawRecord(i.table, i.random, 0, len(i.table.Registry()), func(entry *addresstable.Entry) bool {
		return i.dialer.hasDialSlot(entry.Validator) && len(i.listFamilyAddresses(entry.Validator, isIPv6)) > 0
	})
	if candidate != nil {
		i.dialer.startDialAt(candidate.Validator, i.listFamilyAddresses(candidate.Validator, isIPv6), purposeRedial)
	}
}

// Publish does nothing if the operator has published addresses while the vote's probe was running.
func (i *identity) Publish(addresses []string) error {
	if i.vote == nil {
		return nil
	}
	return i.publishAddresses(addresses)
}
