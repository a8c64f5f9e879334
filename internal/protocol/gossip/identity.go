package gossip

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/addressvote"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/timing"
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

	effects               IdentityEffects // of the current step
	allowPrivateAddresses bool
	detector              *standby.Detector
	tracker               *addressvote.Tracker // nil unless the node follows its IP
	reachability          *standby.Check       // nil unless one is running

	nonce standby.Nonce
	// selfProbes holds the tracker's running self-probes by their challenges.
	selfProbes map[uint64]func(isReached bool)
}

func (i *identity) initialize(config MachineConfig, seeds []chain.ValidatorID) (err error) {
	i.allowPrivateAddresses = config.Rules.AllowPrivateAddresses
	i.nonce, i.selfProbes = config.Nonce, map[uint64]func(bool){}
	var addresses []string
	if config.Advertise.AutoPort == 0 {
		addresses, err = addresstable.NormalizeAddresses(config.Advertise.Addresses, i.allowPrivateAddresses)
		if err != nil {
			return err
		}
	} else {
		i.tracker = addressvote.NewTracker(addressvote.Config{
			Self: i.self, Seeds: seeds, Port: config.Advertise.AutoPort, AllowPrivateAddresses: i.allowPrivateAddresses,
			ListInterfaceIPs: config.ListInterfaceIPs, Random: i.random, Host: i,
		})
	}
	i.detector, err = standby.NewDetector(i.clock.instant, standby.Config{
		Key: config.Key, Nonce: config.Nonce, Rules: config.Rules, Random: i.random, Host: i, Addresses: addresses, OwnRecord: config.StoredOwn,
		History: config.History, IsHistoryUnsynced: config.IsHistoryUnsynced, GetActivity: config.GetActivity,
	})
	i.selectRendezvousPeers()
	return err
}

// listSendableRecords returns the stored entries, except those that [standby.Detector.WithholdsRecord] applies to.
func (c *MachineConfig) listSendableRecords(self chain.ValidatorID) []*addresstable.Entry {
	if c.History.Origin != standby.OriginUnknown {
		return c.Stored
	}
	return slices.DeleteFunc(slices.Clone(c.Stored), func(entry *addresstable.Entry) bool { return entry.Validator == self })
}

func (i *identity) takeEffects() IdentityEffects { return takeValue(&i.effects) }

func (i *identity) runTimers() {
	if i.detector.Deadline.IsDue(i.clock.now) {
		i.detector.Deadline.Stop()
		i.selectRendezvousPeers()
		i.detector.Advance(i.clock.instant)
		if i.tracker != nil && !i.detector.CanPublish() {
			i.tracker.Deadline.ArmBy(i.clock.now) // the tracker then waits for the takeover
		}
	}
	if i.reachability != nil && i.reachability.IsFinished {
		result := takeValue(&i.reachability).GetResult()
		i.effects.Reachability = &result
	}
	if i.tracker != nil && i.tracker.Deadline.IsDue(i.clock.now) {
		i.tracker.Deadline.Stop()
		i.tracker.Advance(i.clock.now)
	}
}

func (i *identity) runTick() {
	i.selectRendezvousPeers()
	i.detector.HandleTick(i.clock.instant)
}

// selectRendezvousPeers derives them from the hash of the highest own record, which no other validator controls, or else
// from the validator's ID.
func (i *identity) selectRendezvousPeers() {
	var peers []chain.ValidatorID
	if i.detector.NeedsRendezvousPeers(i.clock.instant) {
		registry := i.table.Registry()
		hash := cmp.Or(i.GetHighestRecord().Stamp().HashPrefix, addresstable.Key(i.self))
		for offset := 0; offset < len(registry) && len(peers) < rendezvousPeerCount; offset++ {
			if peer := registry[(hash+uint64(offset))%uint64(len(registry))]; peer != i.self {
				peers = append(peers, peer)
			}
		}
	}
	i.dialer.setRendezvousPeers(peers)
}

func (i *identity) getNextDeadline() timing.Deadline {
	next := i.detector.Deadline
	if i.tracker != nil {
		next.Merge(i.tracker.Deadline)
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
	message.Ping = i.detector.NeedsLookup()
}

func (i *identity) receiveMessage(l *link, message *Message) {
	i.receiveLookupAnswer(message)
	if message.Challenge != 0 {
		reply := i.links.composeMessage(l)
		reply.Proof = i.detector.AnswerChallenge(i.clock.instant, message.Challenge)
		reply.IsPadded = message.IsPadded
		l.cost += 2 * signatureCost
	}
	if message.Proof != nil {
		i.detector.Prober.HandleProof(l.Peer, message.Proof, message.OtherProof)
		l.cost += 4 * signatureCost
	}
	// A sample opens periodically, so its report is no sign of a change, and must not end the backoff of polls.
	if ip := message.ObservedIP; i.tracker != nil && ip.IsValid() && !l.reportedIP.IsValid() && l.purpose != purposeSample {
		l.reportedIP = ip
		if ip.Is6() != l.RemoteIP.Is6() {
			ip = netip.Addr{} // it is false, or the address of a translator that accepts no connections
		}
		i.tracker.HandleReport(i.clock.now, l.Peer, ip, l.IsOutbound)
	}
}

func (i *identity) overrideAddresses(addresses []string) error {
	err := i.publishWith(i.detector.Publish, addresses)
	if err == nil {
		i.tracker = nil
	}
	return err
}

func (i *identity) Publish(addresses []string) error {
	return i.publishWith(i.detector.PublishOnce, addresses)
}

func (i *identity) publishWith(publish func(timing.Instant, []string) error, addresses []string) error {
	normalized, err := addresstable.NormalizeAddresses(addresses, i.allowPrivateAddresses)
	if err != nil {
		return err
	}
	return publish(i.clock.instant, normalized)
}

func (i *identity) checkReachability(peerCount int, addressNumber uint32) {
	record := i.GetHighestRecord()
	if record == nil {
		i.effects.Reachability = &standby.Result{}
		return
	}
	if i.reachability != nil {
		return
	}
	isEligible := func(*link) bool { return true }
	// A peer without the family of the selected IP fails although that address works.
	if addressNumber > 0 && uint64(addressNumber) <= uint64(len(record.Addresses)) {
		if endpoint, err := netip.ParseAddrPort(record.Addresses[addressNumber-1]); err == nil {
			isEligible = func(l *link) bool { return i.hasFamily(l, endpoint.Addr().Is6()) }
		}
	}
	request := standby.Request{AddressNumber: addressNumber, IsFullSize: true}
	i.reachability = i.detector.Prober.StartCheck(i.clock.instant, request, i.drawPeers(peerCount, isEligible))
}

// drawPeers prefers peers that this node chose, since malicious validators can hold most inbound links. The first one
// is drawn from all links, so that a few silent outbound peers cannot block every probe cycle.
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

func (i *identity) StoreHistory(history *standby.History) { i.committer.stageHistory(history) }

func (i *identity) HasInboundLink() bool {
	return i.links.hasLink(func(l *link) bool { return !l.IsOutbound && !l.isUnresponsive })
}

func (i *identity) ListRendezvousPeers() (linked []chain.ValidatorID, isDialing bool) {
	for _, peer := range i.dialer.rendezvousPeers {
		if i.links.findResponsiveLink(peer) != nil {
			linked = append(linked, peer)
		} else {
			isDialing = isDialing || i.dialer.isDialingRendezvousPeer(peer)
		}
	}
	return linked, isDialing
}

func (i *identity) SendRequest(peer chain.ValidatorID, request standby.Request) {
	l := i.links.findResponsiveLink(peer)
	if l == nil {
		return
	}
	message := i.links.composeMessage(l)
	if message.ProbeRequest.Challenge != 0 {
		message = i.links.startMessage(l) // a message holds one request
	}
	message.ProbeRequest = request
	if highest := i.GetHighestRecord(); highest != nil {
		message.Pushed = append(message.Pushed, highest)
	}
}

func (i *identity) StartDirectProbe(challenge uint64, address string) {
	i.effects.SelfProbes = append(i.effects.SelfProbes, SelfProbe{Dial: Dial{Peer: i.self, Addresses: []string{address}}, Challenge: challenge})
}

func (i *identity) StartSelfProbe(endpoint netip.AddrPort, report func(isReached bool)) {
	challenge := i.random.Uint64()
	i.selfProbes[challenge] = report
	i.StartDirectProbe(challenge, endpoint.String())
}

func (i *identity) finishSelfProbe(challenge uint64, result standby.DirectResult) {
	report := i.selfProbes[challenge]
	if report == nil {
		i.detector.Prober.HandleDirectResult(challenge, result)
		return
	}
	delete(i.selfProbes, challenge)
	report(result.IsAnswered && result.Nonce == i.nonce)
}

func (i *identity) ListValidators() []chain.ValidatorID { return i.table.Registry() }

func (i *identity) GetPublished() (addresses []string, canPublish bool) {
	if own := i.detector.GetOwnRecord(); own != nil {
		addresses = own.Addresses
	}
	return addresses, i.detector.CanPublish()
}

// listFamilyAddresses returns the names of peer, and its IPs of one address family.
func (i *identity) listFamilyAddresses(peer chain.ValidatorID, isIPv6 bool) []string {
	return slices.DeleteFunc(i.dialer.listAddresses(peer), func(address string) bool {
		endpoint, err := netip.ParseAddrPort(address)
		return err == nil && endpoint.Addr().Is6() != isIPv6
	})
}

func (i *identity) CanQuery(query addressvote.Query) bool {
	return len(i.listFamilyAddresses(query.Peer, query.IsIPv6)) > 0
}

func (i *identity) StartQuery(query addressvote.Query) {
	dial := Dial{Peer: query.Peer, Addresses: i.listFamilyAddresses(query.Peer, query.IsIPv6)}
	i.effects.AddressQueries = append(i.effects.AddressQueries, AddressQuery{Dial: dial, Query: query})
}

// hasFamily reports whether the link, an earlier probe or the peer's addresses show that the peer has an address family.
func (i *identity) hasFamily(l *link, isIPv6 bool) bool {
	return l.RemoteIP.Is6() == isIPv6 || l.hasOtherFamily || slices.ContainsFunc(i.dialer.listAddresses(l.Peer), func(address string) bool {
		endpoint, err := netip.ParseAddrPort(address)
		return err == nil && endpoint.Addr().Is6() == isIPv6
	})
}

// StartProbe prefers peers that are known to have the endpoint's family. Without any, it links to one for the
// next attempt.
func (i *identity) StartProbe(endpoint netip.AddrPort, peerCount int) func() addressvote.ProbeResult {
	ip := endpoint.Addr()
	isCapable := func(l *link) bool { return i.hasFamily(l, ip.Is6()) }
	// After a change of the IP, only the links whose peers observe the new one may still work.
	capable := i.drawPeers(peerCount/2, func(l *link) bool { return isCapable(l) && l.IsOutbound && l.reportedIP == ip })
	capable = append(capable, i.drawPeers(peerCount-len(capable), func(l *link) bool { return isCapable(l) && !slices.Contains(capable, l.Peer) })...)
	others := i.drawPeers(peerCount-len(capable), func(l *link) bool { return !isCapable(l) })
	if len(capable) == 0 {
		i.dialInFamily(ip.Is6())
	}
	check := i.detector.Prober.StartCheck(i.clock.instant, standby.Request{IP: ip, Port: endpoint.Port(), IsFullSize: true}, slices.Concat(capable, others))
	return func() addressvote.ProbeResult {
		result := addressvote.ProbeResult{AskedCount: len(check.ReachedBy), ReachedCount: len(check.ReachedBy), IsFinished: check.IsFinished}
		for _, peer := range capable {
			if !slices.Contains(check.ReachedBy, peer) {
				result.AskedCount++
			}
			if slices.Contains(check.FailedBy, peer) {
				result.FailedCount++
			}
		}
		result.OtherFailedCount = len(check.FailedBy) - result.FailedCount
		for _, l := range i.links.open {
			l.hasOtherFamily = l.hasOtherFamily || (l.RemoteIP.Is6() != ip.Is6() && slices.Contains(check.ReachedBy, l.Peer))
		}
		return result
	}
}

// dialInFamily opens an auxiliary link, because all other links may use the other address family.
func (i *identity) dialInFamily(isIPv6 bool) {
	candidate := drawRecord(i.table, i.random, 0, len(i.table.Registry()), func(entry *addresstable.Entry) bool {
		// A second link would close the seed's link with its probes.
		if i.links.findResponsiveLink(entry.Validator) != nil {
			return false
		}
		return i.dialer.hasDialSlot(entry.Validator) && len(i.listFamilyAddresses(entry.Validator, isIPv6)) > 0
	})
	if candidate != nil {
		i.dialer.startDialAt(candidate.Validator, i.listFamilyAddresses(candidate.Validator, isIPv6), purposeRedial)
	}
}
