package beacon

import (
	"testing"
	"time"
)

func TestRoundsBeforeUnconfirmedEndAreRequested(t *testing.T) {
	member := newTestMember(0)
	epoch := member.rounds.epochs[0].Epoch
	epoch.Rounds = &RoundSet{}
	epoch.End = epoch.Start.Add(clockLead / 2)
	epoch.MayEndEarlier = true
	epoch.IsSuperseded = true
	epoch.IsActive = false
	epoch.HasMesh = false
	member.SetEpochs(member.now, []Epoch{epoch})
	for _, route := range member.peers {
		member.HandleConnected(member.now, route, false)
	}
	partialCount := 0
	for range 5 {
		member.now = member.now.Add(time.Second)
		partialCount += member.runJobs()
	}
	if requestCount := member.GetCounters().Requests; requestCount == 0 || partialCount > 0 {
		t.Errorf("the member sent %d requests and %d partial signatures, expected some and none", requestCount, partialCount)
	}
}
