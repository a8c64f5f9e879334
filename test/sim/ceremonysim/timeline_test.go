//go:build e2e

package ceremonysim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
)

// timeline records when the members sent the messages of each step. A step is a statement without its subject.
type timeline struct {
	*simulation
	steps map[statement]*stepRecord
}

type stepRecord struct {
	// times ascends.
	times         []time.Duration
	subjectCounts map[chain.Hash]int
}

func recordTimeline(s *simulation) *timeline {
	t := &timeline{s, map[statement]*stepRecord{}}
	s.sendHooks = append(s.sendHooks, func(_ *node, message *ceremony.Message) {
		step := statement{kind: message.Kind, stage: message.Stage, view: message.View}
		if t.steps[step] == nil {
			t.steps[step] = &stepRecord{subjectCounts: map[chain.Hash]int{}}
		}
		record := t.steps[step]
		record.times = append(record.times, s.Now().Sub(ceremonyStart))
		record.subjectCounts[message.Subject]++
	})
	return t
}

func (t *timeline) String() string {
	var text strings.Builder
	text.WriteString("step: senders; first / half / 90% / last; the most frequent values as senders x entries")
	for _, step := range slices.SortedFunc(maps.Keys(t.steps), func(a, b statement) int { return cmp.Compare(t.steps[a].times[0], t.steps[b].times[0]) }) {
		times := t.steps[step].times
		count := len(times)
		fmt.Fprintf(&text, "\n%s, stage %d, view %d: %d; %.2f / %.2f / %.2f / %.2f s", step.kind, step.stage, step.view, count,
			times[0].Seconds(), times[count/2].Seconds(), times[count*9/10].Seconds(), times[count-1].Seconds())
		if step.kind == ceremony.KindPrevote || step.kind == ceremony.KindProposal {
			text.WriteString(t.describeValues(t.steps[step].subjectCounts))
		}
	}
	return text.String()
}

func (t *timeline) describeValues(senderCounts map[chain.Hash]int) string {
	const shownCount = 4
	values := slices.SortedFunc(maps.Keys(senderCounts), func(a, b chain.Hash) int { return senderCounts[b] - senderCounts[a] })
	text := fmt.Sprintf("; %d values:", len(values))
	for _, value := range values[:min(len(values), shownCount)] {
		text += fmt.Sprintf(" %dx%d", senderCounts[value], len(t.ledger.values[value])/hashSize)
	}
	return text
}
