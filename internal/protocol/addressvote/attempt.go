package addressvote

import (
	"net/netip"
	"slices"
)

const (
	// Lying peers hide a change from a check, or withdraw an address in a search, only if all asked peers lie.
	checkPeerCount  = 3
	searchPeerCount = 8

	maxPublishedPerFamily = 2
	// MaxCandidateCount bounds the concurrent probes of an attempt: the published IPs, two winners and one more.
	MaxCandidateCount = 2*maxPublishedPerFamily + 3
)

// ProbeResult counts the peers of one probe. It omits the failure or silence of a peer that is not known to have the
// address family.
type ProbeResult struct {
	AskedCount, ReachedCount, FailedCount int
	// OtherFailedCount counts the omitted failures.
	OtherFailedCount int
	IsFinished       bool
}

// origin is the reason to probe an IP. The highest one that applies counts.
type origin uint8

const (
	originRecord origin = iota
	originInterface
	originPoll
)

// selfProbeState tells whether the proofs that peers deliver for a candidate count.
type selfProbeState uint8

const (
	selfProbeSatisfied selfProbeState = iota // It has succeeded, or the candidate needs none.
	selfProbePending
	selfProbeFailed
)

type candidate struct {
	origin     origin
	ip         netip.Addr
	getResult  func() ProbeResult
	isRepeated bool
	selfProbe  selfProbeState
	ProbeResult
}

func (c *candidate) finishSelfProbe(isReached bool) {
	c.selfProbe = selfProbeFailed
	if isReached {
		c.selfProbe = selfProbeSatisfied
	}
}

// attempt is a check or a search.
type attempt struct {
	isSearch bool
	// polls holds those that are undecided.
	polls []*poll
	// candidates begins with the published IPs.
	candidates []*candidate
}

func (a *attempt) getPeerCount() int {
	if a.isSearch {
		return searchPeerCount
	}
	return checkPeerCount
}

func (a *attempt) readProbes() {
	for _, c := range a.candidates {
		c.ProbeResult = c.getResult()
		c.IsFinished = c.IsFinished && c.selfProbe != selfProbePending
		if c.selfProbe != selfProbeSatisfied {
			c.ReachedCount = 0
		}
	}
}

func (a *attempt) isFinished() bool {
	return len(a.polls) == 0 && !slices.ContainsFunc(a.candidates, func(c *candidate) bool { return !c.IsFinished })
}

func (a *attempt) provesAny(ips []netip.Addr) bool {
	return slices.ContainsFunc(a.candidates, func(c *candidate) bool { return c.ReachedCount > 0 && slices.Contains(ips, c.ip) })
}

// agreesWith reports whether the replies give no reason for a search. One failure is a reason, whatever other peers say.
func (a *attempt) agreesWith(published []netip.Addr) bool {
	return a.provesAny(published) && haveSameIPs(a.selectIPs(published), published) &&
		!slices.ContainsFunc(a.candidates, func(c *candidate) bool { return c.FailedCount > 0 && slices.Contains(published, c.ip) })
}

// selectIPs returns the IPs that the replies so far prove, IPv4 first.
func (a *attempt) selectIPs(published []netip.Addr) []netip.Addr {
	return append(a.selectFamilyIPs(published, false), a.selectFamilyIPs(published, true)...)
}

// selectFamilyIPs keeps a published IP until its probe has failed. A failure takes a timeout, and one lying peer can
// deny it. So once the poll's winner is proven, an earlier winner stays only if all peers have reached it.
func (a *attempt) selectFamilyIPs(published []netip.Addr, isIPv6 bool) (ips []netip.Addr) {
	family := slices.DeleteFunc(slices.Clone(a.candidates), func(c *candidate) bool { return c.ip.Is6() != isIPv6 })
	hasProvenWinner := slices.ContainsFunc(family, func(c *candidate) bool { return c.origin == originPoll && c.ReachedCount > 0 })
	family = slices.DeleteFunc(family, func(c *candidate) bool {
		switch {
		case c.origin == originRecord && hasProvenWinner:
			return c.ReachedCount < max(1, c.AskedCount) || !slices.Contains(published, c.ip)
		case slices.Contains(published, c.ip):
			// Without a peer that is known to have the family, an IP stays only while an interface or a poll supports it.
			isUnsupported := c.origin == originRecord && c.AskedCount == 0 && c.OtherFailedCount > 0
			return c.ReachedCount == 0 && (c.FailedCount > 0 || isUnsupported) && c.IsFinished
		}
		return c.ReachedCount == 0
	})
	slices.SortStableFunc(family, func(a, b *candidate) int { return b.ReachedCount - a.ReachedCount })
	for _, c := range family[:min(len(family), maxPublishedPerFamily)] {
		ips = append(ips, c.ip)
	}
	return ips
}
