package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Tail compares the last tenth of the live members with the first half.
type Tail struct {
	FirstHalf Group `json:"first_half"`
	LastTenth Group `json:"last_tenth"`
	// Cause names the part of Group.Use in which the two differ most, unless restarts set them apart.
	Cause string `json:"cause"`
}

// Group describes the mean member of a group, from ceremony_start to its key.
type Group struct {
	MemberCount    int     `json:"member_count"`
	Use            CoreUse `json:"use"`
	ReceivedMiB    Number  `json:"received_mib"`
	RestartedCount int     `json:"restarted_count"`
	// LimitedLinkCount counts the members that have link_mbit.
	LimitedLinkCount int `json:"limited_link_count"`
	// TopHost has TopHostCount of the members, and no other host has more.
	TopHost      string `json:"top_host"`
	TopHostCount int    `json:"top_host_count"`
}

// causes[i] explains an excess of CoreUse.listParts()[i].
var causes = []string{
	"more work, or a slower CPU", "more work in the kernel", "other work on their cores", "a slower machine (steal time)",
	"a slower disk", "waiting for others or for their links",
}

func (c *ceremony) explainTail() Tail {
	if len(c.live) == 0 {
		return Tail{}
	}
	members := slices.SortedStableFunc(slices.Values(c.live), func(a, b *node) int { return cmp.Compare(c.findKeyTime(a), c.findKeyTime(b)) })
	first, last := c.describeGroup(members[:(len(members)+1)/2]), c.describeGroup(members[len(members)*9/10:])
	if 2*last.RestartedCount > last.MemberCount && 2*first.RestartedCount < first.MemberCount {
		return Tail{first, last, "the fault: most of them had restarted"}
	}
	excess := last.Use
	excess.addScaled(first.Use, -1)
	parts := excess.listParts()
	largest := slices.Max(parts)
	if largest <= 0 {
		return Tail{first, last, "no difference that the samples resolve"}
	}
	return Tail{first, last, fmt.Sprintf("%s: %.2f s more than the first half", causes[slices.Index(parts, largest)], largest)}
}

func (c *ceremony) describeGroup(members []*node) Group {
	group := Group{MemberCount: len(members), ReceivedMiB: c.collectIncrease(members, receivedBytesSeries, mebibyte).computeMean()}
	hostCounts := map[string]int{}
	for _, member := range members {
		group.Use.addScaled(member.measureCoreUse(c.StartAt, c.findEndTime(member)), 1/Number(len(members)))
		hostCounts[member.Host]++
		if c.getRestartSeconds(member).isFinite() {
			group.RestartedCount++
		}
		if member.LinkMbit > 0 {
			group.LimitedLinkCount++
		}
	}
	group.TopHost = slices.MaxFunc(slices.Sorted(maps.Keys(hostCounts)), func(a, b string) int { return cmp.Compare(hostCounts[a], hostCounts[b]) })
	group.TopHostCount = hostCounts[group.TopHost]
	return group
}
