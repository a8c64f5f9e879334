package gossip

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
	"github.com/tuvara-chain/tuvara/internal/protocol/standby"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/transport/transporttest"
)

func TestFloodLeavesBoundedState(t *testing.T) {
	machine := newLinkedMachine(t)
	machine.records.verify = func(*addresstable.Entry) error { return nil } // saves signing the flood
	// The disk never completes a commit, and every 10 ms each validator signs a record and announces a higher one.
	for step := range uint64(3000) {
		now, id, message := testTime.Add(time.Duration(step)*10*time.Millisecond), LinkID(2+step), &Message{}
		for _, validator := range gossiptest.IDs[1:] {
			message.Pushed = append(message.Pushed, addresstable.NewEntry(addresstable.Record{Validator: validator, Version: 1 + step}))
			message.Stamps = append(message.Stamps, addresstable.Stamp{Key: addresstable.Key(validator), Version: addresstable.MaxVersion}, addresstable.Stamp{Key: step, Version: 1})
		}
		machine.BeginStep(now)
		require.NoError(t, machine.HandleLinkOpened(LinkInfo{ID: id, Peer: gossiptest.IDs[1+int(step)%(len(gossiptest.IDs)-1)]}, message))
		machine.FinishStep()
		lengths := []int{
			len(machine.links.open), len(machine.dialer.pending), len(machine.committer.staged), len(machine.records.limits),
			len(machine.records.waiting), len(machine.syncer.fetcher.lastRequests), len(machine.spreader.pushQueue) / changeBurst,
		}
		lengths = append(lengths, len(machine.syncer.fetcher.sources))
		for _, source := range machine.syncer.fetcher.sources {
			lengths = append(lengths, source.countOffers())
		}
		if slices.Max(lengths) > len(gossiptest.IDs) || len(machine.spreader.log) > maxChangeLogLength {
			t.Fatalf("step %d: queue lengths are %v, limit %d; the log has %d changes", step, lengths, len(gossiptest.IDs), len(machine.spreader.log))
		}
	}
}

func TestDuplicateRequestsGetOneReply(t *testing.T) {
	machine := newLinkedMachine(t)
	machine.SetOutcomes(map[uint64]chain.Outcome{7: chain.OutcomeSuccess})
	output := deliverMessage(t, machine, 1, &Message{
		Requests: slices.Repeat([]uint64{addresstable.Key(gossiptest.IDs[0])}, maxFrameRequests), CertificateRequests: slices.Repeat([]uint64{7}, maxFrameEpochs),
	})
	if recordCount, certificateCount := len(output.Messages[0].Message.Fetched), len(output.Certificates.RequestedEpochs); recordCount != 1 || certificateCount != 1 {
		t.Errorf("the reply has %d records and %d certificates, expected one of each", recordCount, certificateCount)
	}
	if output.Cost < maxFrameRequests*LookupCost {
		t.Errorf("Cost is %v, expected at least %v", output.Cost, maxFrameRequests*LookupCost)
	}
}

func TestEachLinkHasItsOwnProbeQuota(t *testing.T) {
	machine := newLinkedMachine(t)
	for validator := 2; validator <= maxInboundLinks; validator++ {
		openInboundLink(t, machine, LinkID(validator), validator)
		var probes []Probe
		for range 2 * maxProbesPerLink {
			probes = append(probes, deliverMessage(t, machine, LinkID(validator), &Message{ProbeRequest: standby.Request{Challenge: 1, Port: 7}}).Probes...)
		}
		expected := []string{netip.AddrPortFrom(transporttest.DeriveIP(validator), 7).String()}
		if len(probes) != maxProbesPerLink || !slices.Equal(probes[0].Addresses, expected) {
			t.Fatalf("validator %d got the probes %v, expected %d of %v", validator, probes, maxProbesPerLink, expected)
		}
	}
}

func TestEvictionsHaveAQuotaAndSpareAssignedDialers(t *testing.T) {
	machine := newLinkedMachine(t)
	for validator := 2; validator <= maxInboundLinks; validator++ {
		openInboundLink(t, machine, LinkID(validator), validator)
	}
	isAssignedDialer := func(id chain.ValidatorID) bool { return isAssigned(id, machine.self, len(gossiptest.IDs)) }
	assigned, id := machine.links.filterLinks(func(l *link) bool { return isAssignedDialer(l.Peer) }), LinkID(100)
	evictionCounts := make([]int, len(gossiptest.IDs))
	for range 100 {
		for validator := maxInboundLinks + 1; validator < len(gossiptest.IDs); validator++ {
			if id++; machine.links.findResponsiveLink(gossiptest.IDs[validator]) == nil && openInboundLink(t, machine, id, validator).ClosedLinks[0] != id {
				evictionCounts[validator]++
			}
		}
	}
	if highest := slices.Max(evictionCounts); highest != evictionBurst {
		t.Errorf("one validator evicted %d links, expected %d", highest, evictionBurst)
	}
	if len(assigned) == 0 || slices.ContainsFunc(assigned, func(l *link) bool { return l.isClosed }) {
		t.Errorf("expected that all %d links of assigned dialers stay open", len(assigned))
	}
}

func TestProbeEvictsNoLinkAndUnregisteredPeerGetsNone(t *testing.T) {
	machine := newLinkedMachine(t)
	for validator := 2; validator <= maxInboundLinks; validator++ {
		openInboundLink(t, machine, LinkID(validator), validator)
	}
	require.NoError(t, machine.HandleLinkOpened(LinkInfo{ID: 100, Peer: gossiptest.IDs[30]}, Probe{Request: standby.Request{Challenge: 1}}.BuildMessage()))
	require.NoError(t, machine.HandleLinkOpened(LinkInfo{ID: 101, Peer: chain.ValidatorID{1}}, nil))
	require.NoError(t, machine.HandleLinkOpened(LinkInfo{ID: 102, Peer: chain.ValidatorID{2}, IsOutbound: true}, nil))
	if closed := machine.FinishStep().ClosedLinks; !slices.Equal(closed, []LinkID{100, 101, 102}) {
		t.Errorf("closed links are %v, expected [100 101 102]", closed)
	}
}

func TestEvictedPeerGetsRecordsToDial(t *testing.T) {
	machine := newLinkedMachine(t, gossiptest.MakeList(len(gossiptest.IDs)-1, func(index uint64) *addresstable.Entry { return gossiptest.SignRecord(int(index)+1, 1) })...)
	var output Output
	for validator := 2; validator <= maxInboundLinks+1; validator++ {
		output = openInboundLink(t, machine, LinkID(validator), validator)
	}
	referred := map[chain.ValidatorID]bool{}
	for _, envelope := range output.Messages {
		if slices.Contains(output.ClosedLinks, envelope.Link) && envelope.Message.IsClosing {
			for _, entry := range envelope.Message.Fetched {
				referred[entry.Validator] = true
			}
		}
	}
	if len(output.ClosedLinks) != 1 || len(referred) != referralCount {
		t.Errorf("the closed links %v got records of %d validators, expected one link and %d", output.ClosedLinks, len(referred), referralCount)
	}
}
