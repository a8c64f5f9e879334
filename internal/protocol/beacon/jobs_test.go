package beacon

import (
	"slices"
	"testing"
	"time"
)

// The member has signed the round before a pause. The senders do not wait for statements, as under an earlier release.
func TestOwnPartialIsNotAggregatedDuringWaitForStatements(t *testing.T) {
	for name, test := range map[string]struct {
		senderCount                         int
		elapsed                             time.Duration
		expectsAggregate, expectsOwnPartial bool
	}{
		"t-1 others during the wait": {senderCount: 51},
		"t others during the wait":   {senderCount: 52, expectsAggregate: true},
		"t-1 others after the wait":  {senderCount: 51, elapsed: successionWaitTime, expectsAggregate: true, expectsOwnPartial: true},
	} {
		t.Run(name, func(t *testing.T) {
			member := newTestMember(0)
			for _, route := range member.peers {
				member.HandleConnected(member.now, route, true)
			}
			if member.runJobs() == 0 {
				t.Fatal("the member sent no partial signature before the pause")
			}
			key := member.rounds.epochs[0].current[0].Key
			member.now = member.now.Add(testPeriod / 2)
			member.HandleTimer(member.now)
			for _, route := range member.peers[:test.senderCount] {
				member.HandleMessage(member.now, route, Message{Key: key, Kind: KindPartial})
			}
			member.HandleTimer(member.now.Add(test.elapsed))
			job := member.TakeJob(ClassForeground)
			isAggregate := job != nil && job.kind == jobAggregate
			hasOwnPartial := isAggregate && slices.ContainsFunc(job.partials, func(partial Partial) bool { return partial.ShareIndex == 1 })
			if isAggregate != test.expectsAggregate || hasOwnPartial != test.expectsOwnPartial {
				t.Errorf("isAggregate is %t and hasOwnPartial is %t, expected %+v", isAggregate, hasOwnPartial, test)
			}
		})
	}
}
