package beaconsim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/beacon"
	"github.com/tuvara-chain/tuvara/internal/protocol/handover"
	"github.com/tuvara-chain/tuvara/internal/timing"
)

const (
	// deliveryTimeout is G9's limit for a round whose members and receivers were undisturbed since settleTime before it.
	deliveryTimeout = 10 * time.Second
	settleTime      = 2 * time.Second
	// retiredDeliveryTimeout applies if the mesh closes while the members wait for clocks, so that they wait twice.
	retiredDeliveryTimeout = 2 * (deliveryTimeout + timing.RedialTime)
	// A node proxies its lowest missing round without a release, or its lowest proxyWindowSize for proxyWindowDuration after a
	// proxy has succeeded. That is 30 s, and the interval of the timer that notices their end.
	proxyWindowSize     = 16
	proxyWindowDuration = 40 * time.Second
	// repairTimeout exceeds the longest backoff.
	repairTimeout = 6 * time.Minute
)

func isEligible(epoch handover.Epoch) bool {
	return epoch.Outcome == chain.OutcomeSuccess && !epoch.IsCancelled
}

func isLater(other, epoch handover.Epoch) bool {
	return other.Start.After(epoch.Start) || (other.Start.Equal(epoch.Start) && other.Number > epoch.Number)
}

func hasStartedItself(epoch handover.Epoch, wall time.Time) bool {
	if epoch.IsChainPaced() && epoch.HasKey() {
		return epoch.HasVerifiedRound
	}
	return !epoch.Start.After(wall)
}

func (n *node) hasStarted(epoch handover.Epoch, wall time.Time) bool {
	if hasStartedItself(epoch, wall) {
		return true
	}
	for _, other := range n.disk.epochs {
		if isLater(other.Epoch, epoch) && isEligible(other.Epoch) && hasStartedItself(other.Epoch, wall) {
			return true
		}
	}
	return false
}

// countSuccessors counts the node's epochs that follow epoch, have started at wall, and match.
func (n *node) countSuccessors(epoch handover.Epoch, wall time.Time, matches func(handover.Epoch) bool) (count int) {
	for _, other := range n.disk.epochs {
		if isLater(other.Epoch, epoch) && matches(other.Epoch) && n.hasStarted(other.Epoch, wall) {
			count++
		}
	}
	return count
}

// isActiveAt reports whether the epoch is the last eligible one that has started at wall, by the node's records.
func (n *node) isActiveAt(number uint64, wall time.Time) bool {
	epoch := n.disk.epochs[number].Epoch
	return isEligible(epoch) && hasStartedItself(epoch, wall) && n.countSuccessors(epoch, wall, isEligible) == 0
}

// isScheduled reports whether, by the node's records, a clock-paced epoch must have the round that is due at dueAt.
func (n *node) isScheduled(number uint64, dueAt time.Time) bool {
	epoch := n.disk.epochs[number].Epoch
	successor, found := n.findSuccessor(epoch)
	if successor.IsChainPaced() || n.isPreempted(successor) {
		return isEligible(epoch) && n.countSuccessors(epoch, n.clock.Now(), isEligible) == 0
	}
	return isEligible(epoch) && (!found || dueAt.Before(successor.Start))
}

// isPreempted reports whether a chain-paced epoch has started after the clock-paced epoch, and no round shows that this one or
// one in between was ever active.
func (n *node) isPreempted(epoch handover.Epoch) bool {
	for found := isEligible(epoch); found; epoch, found = n.findSuccessor(epoch) {
		if epoch.IsChainPaced() {
			return n.hasStarted(epoch, n.clock.Now())
		}
		if n.highestRounds[epoch.Number] > 0 {
			break
		}
	}
	return false
}

// findSuccessor returns the first eligible epoch after epoch.
func (n *node) findSuccessor(epoch handover.Epoch) (successor handover.Epoch, found bool) {
	for _, other := range n.disk.epochs {
		if isEligible(other.Epoch) && isLater(other.Epoch, epoch) && (!found || isLater(successor, other.Epoch)) {
			successor = other.Epoch
			found = true
		}
	}
	return successor, found
}

// hasMesh is G8's rule for the committees that stay connected.
func (n *node) hasMesh(epoch handover.Epoch) bool {
	wall := n.clock.Now()
	isSuperseded := n.countSuccessors(epoch, wall, func(other handover.Epoch) bool { return !other.IsCancelled }) > 0
	return n.isActiveAt(epoch.Number, wall) || (!epoch.IsCancelled && (!n.hasStarted(epoch, wall) || !isSuperseded))
}

func (w *world) checkPlan(n *node, plan handover.Plan) {
	for number, record := range n.disk.epochs {
		planned, _ := plan.FindEpoch(number)
		if isActive, hasMesh := n.isActiveAt(number, n.clock.Now()), n.hasMesh(record.Epoch); planned.IsActive != isActive || planned.HasMesh != hasMesh {
			w.reportViolation(n, "G8: epoch %d is planned as %+v, expected IsActive %t and HasMesh %t", number, planned, isActive, hasMesh)
		}
	}
}

func (w *world) checkPruning(n *node, epoch handover.Epoch) {
	if !epoch.HasKey() {
		return
	}
	w.counters["rounds pruned"]++
	if count := n.countSuccessors(epoch, n.clock.Now(), isEligible); count <= w.retainCount {
		w.reportViolation(n, "G10: epoch %d is pruned after %d eligible epochs, expected more than %d", epoch.Number, count, w.retainCount)
	}
}

func (w *world) checkValue(n *node, round beacon.Round) {
	var dueAt time.Time
	if epoch := w.findEpoch(round.Epoch); !epoch.IsChainPaced() {
		dueAt = epoch.getDueTime(round.Round)
	}
	if round.Signature != computeSignature(round.Key, 0) || !round.DueAt.Equal(dueAt) {
		w.reportViolation(n, "G10: round %v has a wrong value or due time", round.Key)
	}
	if signature := round.Signature[:]; !n.isMalicious && n.syncedAt[string(signature)].IsZero() && !n.process.loadedSignatures[string(signature)] {
		w.reportViolation(n, "G10: round %v is served before this node has synced it", round.Key)
	}
}

func (w *world) checkNewRound(n *node, round beacon.Round) {
	w.checkValue(n, round)
	if n.process.verifiedAt[round.Key].Before(round.DueAt) {
		w.reportViolation(n, "round %v is accepted before it is due on the node's clock", round.Key)
	}
	if n.process.held[round.Key] && !n.disk.epochs[round.Epoch].AreRoundsPruned {
		w.reportViolation(n, "round %v has a second event", round.Key)
	}
	if !round.DueAt.IsZero() && !n.isScheduled(round.Epoch, round.DueAt) {
		w.counters["round of an inactive epoch received"]++
		if _, wasServed := n.served[round.Key]; wasServed {
			w.counters["lost round of an inactive epoch fetched"]++
		}
	}
}

func (w *world) checkSentMessage(n *node, route beacon.Route, message beacon.Message) {
	if message.Kind == beacon.KindRound && message.Signature != computeSignature(message.Key, 0) {
		w.reportViolation(n, "an invalid round %v is forwarded", message.Key)
	}
	if message.Kind == beacon.KindRound && n.stallCount > 0 {
		w.counters["round forwarded with a stalled disk"]++
	}
	if message.Kind == beacon.KindRequest && message.Unconnected != nil && !route.IsMesh {
		n.process.isSubscribed[message.Key] = true
	}
	if message.Kind != beacon.KindPartial && message.Kind != beacon.KindProxiedPartial {
		return
	}
	epoch := w.findEpoch(message.Epoch)
	switch {
	case message.Kind == beacon.KindProxiedPartial && !route.IsMesh:
		w.checkLinkProxy(n, epoch, message)
		if !w.findNode(route.Peer).isMalicious {
			w.counters["partial signature proxied on a link to an honest node"]++
		}
	case !route.IsMesh || epoch.announcement.Position(route.Peer) == 0:
		w.reportViolation(n, "a partial signature of %v is sent outside the committee's mesh", message.Key)
	case message.Kind == beacon.KindProxiedPartial:
		w.counters["partial signature proxied"]++
		if !epoch.isValidPartial(message.Round, message.Signer, message.Partial) {
			w.reportViolation(n, "an invalid partial signature of %v is proxied", message.Key)
		}
	case n.isStandby:
		w.reportViolation(n, "round %v is signed in standby", message.Key)
	case !isEligible(n.disk.epochs[message.Epoch].Epoch):
		w.reportViolation(n, "round %v is signed, but its epoch is cancelled", message.Key)
	case epoch.IsChainPaced():
		w.checkReleasedSignature(n, epoch, message.Round)
	default:
		w.checkScheduledSignature(n, epoch, message)
	}
}

// checkLinkProxy allows a partial signature outside the mesh only if it is valid. A clock-paced round must be due on the sender.
// A chain-paced one must be released on it, or be among its lowest missing ones. An honest signer needs the release.
func (w *world) checkLinkProxy(n *node, epoch *chainEpoch, message beacon.Message) {
	w.counters["partial signature proxied on a link"]++
	isEarly := !epoch.IsChainPaced() && message.Round > epoch.countDueRounds(n.clock.Now())
	if !epoch.isValidPartial(message.Round, message.Signer, message.Partial) || isEarly || n.disk.epochs[epoch.Number].IsCancelled {
		w.reportViolation(n, "a partial signature of %v is proxied on a link, but is invalid, early or cancelled", message.Key)
	}
	if epoch.IsChainPaced() && !epoch.members[message.Signer-1].isMalicious && message.Round > epoch.honestRelease {
		w.reportViolation(n, "G11: an honest partial signature of %v is proxied on a link before its release", message.Key)
	}
	isReleased := message.Round <= max(n.process.releases[epoch.Number], n.highestRounds[epoch.Number])
	if epoch.IsChainPaced() && !isReleased && !n.isInProxyWindow(message.Key) {
		w.reportViolation(n, "a partial signature of %v is proxied on a link, but is neither released nor among the lowest missing rounds", message.Key)
	}
}

func (n *node) isInProxyWindow(key beacon.Key) bool {
	remainingCount := 1
	if n.world.Now().Sub(n.process.proxyCompletedAt[key.Epoch]) < proxyWindowDuration {
		remainingCount = proxyWindowSize
	}
	for key.Round--; key.Round > 0 && remainingCount > 0; key.Round-- {
		if signature := computeSignature(key, 0); n.process.verifiedAt[key].IsZero() && !n.process.loadedSignatures[string(signature[:])] {
			remainingCount--
		}
	}
	return remainingCount > 0
}

// hasVerifiedSuccessorRound reports whether a later eligible chain-paced epoch has started in the running process, which
// may not have stored that yet.
func (n *node) hasVerifiedSuccessorRound(epoch handover.Epoch) bool {
	return slices.ContainsFunc(n.process.startedEpochs, func(number uint64) bool {
		started := n.disk.epochs[number].Epoch
		return n.highestRounds[number] > 0 && isEligible(started) && isLater(started, epoch)
	})
}

// isAfterChainPacedEnd reports whether a successor's verified round forbids this node to sign round.
func (n *node) isAfterChainPacedEnd(epoch *chainEpoch, round uint64) bool {
	return round > n.highestRounds[epoch.Number] && n.isActiveAt(epoch.Number, n.clock.Now()) && n.hasVerifiedSuccessorRound(epoch.Epoch)
}

func (w *world) checkScheduledSignature(n *node, epoch *chainEpoch, message beacon.Message) {
	dueAt := epoch.getDueTime(message.Round)
	successor, _ := n.findSuccessor(epoch.Epoch)
	// The epoch manager notices at its next plan that the clock has started a later epoch.
	planned, _ := n.process.plan.FindEpoch(epoch.Number)
	isBeforeChainPacedEnd := (successor.IsChainPaced() || n.isPreempted(successor)) && (message.Round < n.highestRounds[epoch.Number] || planned.HasMesh)
	switch {
	case !n.isScheduled(message.Epoch, dueAt) && !isBeforeChainPacedEnd, n.isAfterChainPacedEnd(epoch, message.Round):
		w.reportViolation(n, "round %v is signed, but its epoch had ended", message.Key)
	case n.clock.Now().Before(dueAt):
		w.reportViolation(n, "round %v is signed before it is due on the node's clock", message.Key)
	case w.Now().Add(maxClockError).Before(dueAt) && !n.process.hasMajorityAhead(epoch):
		w.reportViolation(n, "round %v is signed before it is due on the median clock", message.Key)
	}
	if !n.hasMesh(n.disk.epochs[message.Epoch].Epoch) {
		w.counters["round signed after the epoch's end"]++
	}
	if n.clock.Skew() > maxClockError {
		w.counters["round signed with a clock ahead"]++
	}
}

// hasMajorityAhead reports whether most clocks are ahead among the connected members, or among them and the outbound links.
func (p *process) hasMajorityAhead(epoch *chainEpoch) bool {
	for _, includesLinks := range []bool{false, true} {
		voters := map[*node]bool{}
		for route, s := range p.sockets {
			if peer := s.remote.process.node; (route.IsMesh && slices.Contains(epoch.members, peer)) ||
				(includesLinks && !route.IsMesh && s.connection.ends[0] == p.node) {
				voters[peer] = true
			}
		}
		peers := slices.Collect(maps.Keys(voters))
		isAhead := func(n *node) bool { return n.clock.Skew() > maxClockError }
		if 2*(epoch.weighMatching(peers, isAhead)+countNodes([]*node{p.node}, isAhead)) > max(epoch.weighNodes(peers)+1, 2) {
			return true
		}
	}
	return false
}

func countNodes(nodes []*node, matches func(*node) bool) int { return len(filterNodes(nodes, matches)) }

func filterNodes(nodes []*node, matches func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !matches(n) })
}

// watchRound checks G9 for round and all later ones.
func (w *world) watchRound(epoch *chainEpoch, round uint64) {
	dueAt := epoch.getDueTime(round)
	w.At(dueAt.Add(-settleTime), func() {
		w.watchRound(epoch, round+1)
		expecting := filterNodes(w.listHonestRunningNodes(), func(n *node) bool { return n.expectsRound(epoch, round) })
		epoch.expectingNodes[round] = expecting
		w.watchDelivery(epoch, round, w.Now(), dueAt)
	})
}

func (n *node) expectsRound(epoch *chainEpoch, round uint64) bool {
	return n.isScheduled(epoch.Number, epoch.getDueTime(round)) && !n.disk.epochs[epoch.Number].AreRoundsPruned
}

// watchDelivery checks the nodes that expect round and stay undisturbed from settledAt, with limits that count from startAt.
// It leaves a node whose epoch resumes later to watchResumption.
func (w *world) watchDelivery(epoch *chainEpoch, round uint64, settledAt, startAt time.Time) {
	expecting, watchedAt := epoch.expectingNodes[round], w.Now()
	if len(expecting) == 0 {
		return
	}
	for _, timeout := range []time.Duration{deliveryTimeout, deliveryTimeout + timing.RedialTime, retiredDeliveryTimeout} {
		w.At(startAt.Add(timeout), func() {
			for side := 0; side < 2 && w.networkFaultAt.Before(settledAt) && w.overloadedUntil.Before(settledAt); side++ {
				w.checkDelivery(epoch, round, timeout, filterNodes(expecting, func(n *node) bool {
					return n.side == side && n.process != nil && n.expectsRound(epoch, round) && !n.resumedAt[epoch.Number].After(watchedAt) &&
						n.disturbedAt.Before(settledAt) && n.clock.Skew().Abs() <= maxClockError
				}))
			}
		})
	}
}

// watchResumption starts the limits of the watched rounds again when a cancellation has resumed epoch on n, because no member
// may sign while a successor is active. After a round's first limit, a fault since its time has left it to backfill.
func (w *world) watchResumption(epoch *chainEpoch, n *node) {
	now := w.Now()
	n.resumedAt[epoch.Number] = now
	w.counters["predecessor resumed"]++
	for _, round := range slices.Sorted(maps.Keys(epoch.expectingNodes)) {
		switch dueAt := epoch.getDueTime(round); {
		case now.Before(dueAt):
			if !n.isMalicious && n.expectsRound(epoch, round) && !slices.Contains(epoch.expectingNodes[round], n) {
				epoch.expectingNodes[round] = append(epoch.expectingNodes[round], n)
			}
			w.watchDelivery(epoch, round, dueAt.Add(-settleTime), dueAt)
		case now.Sub(dueAt) <= deliveryTimeout:
			w.watchDelivery(epoch, round, now, now)
		default:
			w.watchDelivery(epoch, round, dueAt.Add(-settleTime), now)
		}
	}
}

// mayWaitForClocks reports whether each of signers has too few honest members as peers to prove the time at once, and
// may have had them for less than timing.RedialTime. It cannot tell them from malicious members that confirm a wrong clock.
func (w *world) mayWaitForClocks(epoch *chainEpoch, signers []*node, timeout time.Duration) bool {
	peerWeight := epoch.weighNodes(signers)
	for _, n := range signers {
		peerWeight = min(peerWeight, epoch.weighMatching(signers, func(peer *node) bool { return peer != n && !w.getMeshConnection(n.index, peer.index).isBlocked }))
	}
	connectedWeight := epoch.weighMatching(epoch.members, func(n *node) bool { return n.process != nil && !n.isStandby && n.side == signers[0].side }) - epoch.weighHeaviest(signers)
	behindWeight := epoch.weighMatching(epoch.members, func(n *node) bool {
		return !n.isStandby && (n.clock.Skew() < -maxClockError || w.Now().Sub(n.wasBehindAt) < settleTime)
	})
	if peerWeight > (epoch.weighNodes(epoch.members)-1)/3 && 2*behindWeight < connectedWeight {
		return false
	}
	if timeout > timing.RedialTime {
		// The mesh of a retired epoch closes, and the time starts again with the short-lived connections.
		return timeout < retiredDeliveryTimeout && slices.ContainsFunc(signers, func(n *node) bool { return !n.hasMesh(n.disk.epochs[epoch.Number].Epoch) })
	}
	since := w.Now().Add(-timeout - timing.RedialTime)
	return w.networkFaultAt.After(since) || slices.ContainsFunc(epoch.members, func(n *node) bool {
		return n.disturbedAt.After(since) || n.certifiedAt[epoch.Number].After(since) || n.resumedAt[epoch.Number].After(since)
	})
}

// checkDelivery requires the round on each of nodes that has a path through nodes to a threshold of members.
func (w *world) checkDelivery(epoch *chainEpoch, round uint64, timeout time.Duration, nodes []*node) {
	reached := w.findLargestComponent(filterNodes(nodes, func(n *node) bool { return !n.isStandby && slices.Contains(epoch.members, n) }))
	// Members whose clocks are behind hold back the median if they are half of the connected ones.
	suspectWeight := epoch.weighMatching(epoch.members, func(n *node) bool {
		return n.clock.Skew() < -maxClockError || w.Now().Sub(n.steppedAt) < timeout+settleTime
	})
	if epoch.weighNodes(reached) < epoch.announcement.Threshold || suspectWeight > epoch.weighNodes(reached)-epoch.weighHeaviest(reached) {
		return
	}
	if w.mayWaitForClocks(epoch, reached, timeout) {
		return
	}
	mustSign := func(n *node) bool { return !n.isAfterChainPacedEnd(epoch, round) }
	if epoch.weighMatching(reached, mustSign) < epoch.announcement.Threshold {
		return
	}
	w.counters["delivery checked"]++
	if epoch.weighNodes(reached) == epoch.announcement.Threshold {
		w.counters["delivery checked with exactly the threshold"]++
	}
	if reached[0].countSuccessors(epoch.Epoch, epoch.getDueTime(round), func(handover.Epoch) bool { return true }) > 0 {
		w.counters["delivery checked after an ineligible epoch's start"]++
	}
	w.checkSpread(epoch.getKey(round), timeout, reached, nodes)
}

// checkSpread requires a round on each of reached, and on each of nodes that has a path to them through nodes.
func (w *world) checkSpread(key beacon.Key, timeout time.Duration, reached, nodes []*node) {
	unreached := map[*node]bool{}
	for _, n := range nodes {
		unreached[n] = true
	}
	for index := 0; index < len(reached); index++ {
		n := reached[index]
		if !n.hasRound(key) && !n.mustWithhold(key) {
			w.reportViolation(n, "G9: round %v is missing %s after its time (verified: %t)", key, timeout, !n.process.verifiedAt[key].IsZero())
		}
		for _, link := range n.process.links {
			if peer := w.findNode(link.Peer); unreached[peer] {
				unreached[peer], reached = false, append(reached, peer)
			}
		}
	}
}

// mustWithhold reports whether the node has verified a round, and its disk has had no time to sync it.
func (n *node) mustWithhold(key beacon.Key) bool {
	w, verifiedAt := n.world, n.process.verifiedAt[key]
	hasStalled := n.stallCount > 0 || w.Now().Sub(n.stallEndedAt) <= stallPollInterval
	return !verifiedAt.IsZero() && (hasStalled || n.clock.Now().Sub(verifiedAt) <= w.maxCommitTime+n.getCPUBacklog())
}

// checkHeldRounds checks that a running process keeps serving its rounds.
func (w *world) checkHeldRounds() {
	for _, n := range w.listHonestRunningNodes() {
		for key := range n.process.held {
			if !n.disk.epochs[key.Epoch].AreRoundsPruned && !n.hasRound(key) {
				w.reportViolation(n, "G10: round %v was served and is gone", key)
			}
		}
	}
}

// findMissingRound returns a round up to wall that an honest node lacks although its epoch was active at its time, or
// another honest node holds it. It skips an epoch that a node has pruned, because that can leave too few members or no
// path.
func (w *world) findMissingRound(wall time.Time) (*node, beacon.Key) {
	nodes := w.listHonestRunningNodes()
	for _, epoch := range w.epochs {
		if slices.ContainsFunc(nodes, func(n *node) bool { return n.disk.epochs[epoch.Number].AreRoundsPruned }) {
			continue
		}
		for round := uint64(1); round <= epoch.countDueRounds(wall); round++ {
			key := epoch.getKey(round)
			isExpected := func(n *node) bool {
				if epoch.IsChainPaced() {
					return isEligible(epoch.Epoch)
				}
				return n.isScheduled(epoch.Number, epoch.getDueTime(round))
			}
			if !w.produced[key] && !slices.ContainsFunc(nodes, isExpected) {
				continue
			}
			lacking := filterNodes(nodes, func(n *node) bool { return !n.process.held[key] && !n.hasRound(key) })
			for _, n := range lacking {
				if len(lacking) < len(nodes) || isExpected(n) {
					return n, key
				}
			}
		}
	}
	return nil, beacon.Key{}
}

// waitForAllRounds requires that every honest running node gets every round that is due now within timeout.
func (w *world) waitForAllRounds(timeout time.Duration) error {
	startedAt := w.Now()
	for w.run(time.Second) == nil {
		n, key := w.findMissingRound(startedAt)
		if n == nil {
			break
		}
		if w.Now().Sub(startedAt) >= timeout {
			w.reportViolation(n, "G9: round %v is still missing after %s", key, timeout)
		}
	}
	return w.err
}

// checkLostRounds requires that a client gets each due round that a node served before a crash, if a neighbour holds it.
func (w *world) checkLostRounds() {
	for _, n := range w.listHonestRunningNodes() {
		for _, key := range slices.SortedFunc(maps.Keys(n.served), func(a, b beacon.Key) int {
			return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(b.Round, a.Round))
		}) {
			isHolder := func(link beacon.Link) bool {
				peer := w.findNode(link.Peer)
				return !peer.isMalicious && !peer.disk.epochs[key.Epoch].AreRoundsPruned && peer.hasRound(key)
			}
			isEarly := key.Round > w.findEpoch(key.Epoch).countDueRounds(n.clock.Now())
			if isEarly || n.disk.epochs[key.Epoch].AreRoundsPruned || n.hasRound(key) || !slices.ContainsFunc(n.process.links, isHolder) {
				continue
			}
			w.counters["lost round of an inactive epoch fetched"]++
			n.process.service.FetchRound(key)
			if !w.RunUntil(w.Now().Add(beacon.FetchTimeout), func() bool { return n.process.held[key] }) {
				w.reportViolation(n, "G10: round %v was served before a crash and is not fetched again", key)
			}
		}
	}
}

// checkMeshConnections requires that honest nodes hold connections only within the committees that have a mesh. It
// allows short-lived ones for an epoch that lacks rounds, which happens if some of its members have pruned it,
// and for a retired one whose rounds the chain still releases.
func (w *world) checkMeshConnections() {
	for _, c := range w.mesh {
		a, b := c.ends[0], c.ends[1]
		if a.isMalicious || b.isMalicious {
			continue
		}
		isExpected, isAllowed := false, false
		for _, epoch := range w.epochs {
			// The clients of non-members then fetch each round.
			isAllowed = isAllowed || epoch.hasMistakenRelease
			if slices.Contains(epoch.members, a) && slices.Contains(epoch.members, b) {
				isExpected = isExpected || a.hasMesh(epoch.Epoch)
				isAllowed = isAllowed || slices.ContainsFunc(c.ends[:], func(n *node) bool {
					status, _ := n.process.service.GetEpochStatus(epoch.Number)
					return (status.MissingCount > 0 || epoch == w.adopted) && !n.hasMesh(epoch.Epoch)
				})
			}
		}
		if c.isOpen() != isExpected && (isExpected || !isAllowed) {
			w.reportViolation(a, "G8: the mesh connection to node %d is open: %t, expected %t", b.index, c.isOpen(), isExpected)
		}
	}
}
