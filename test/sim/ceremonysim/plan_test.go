package ceremonysim

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/ceremony"
	"github.com/tuvara-chain/tuvara/internal/wire"
)

// plan describes the f faulty members and the environment of one ceremony, independently of the committee size. It maps
// a parameter's name to its value, and omits the defaults. Its text form is NAME=VALUE,NAME=VALUE.
type plan map[string]string

// parameter is one dimension of the search. Its first value is the default, and neighbouring values are similar.
type parameter struct {
	name   string
	values []string
}

// parameterGroup starts with a parameter whose default disables the whole group.
type parameterGroup []parameter

var (
	delayValues = strings.Fields("0s 100ms 200ms 300ms 450ms 600ms 800ms 1s 1.3s 1.6s 2s 2.5s 3s 4s 6s 9s 15s 22s 29s never")
	// subsetValues select from an ordered list of members; see selectSubset.
	subsetValues = strings.Fields("all all_but_one all_but_f second_half half f+1 f one last")

	messageClasses  = listMessageClasses()
	parameterGroups = listParameterGroups()
	parameters      = indexParameters()
)

func formatStaged(name string, stage ceremony.Stage) string {
	return name + "/" + strconv.Itoa(int(stage))
}

// classifyMessage returns the kind, with the stage for a message of an agreement.
func classifyMessage(message *ceremony.Message) string {
	if message.Stage == 0 {
		return message.Kind.String()
	}
	return formatStaged(message.Kind.String(), message.Stage)
}

// listMessageClasses returns the classes in protocol order.
func listMessageClasses() (classes []string) {
	for _, stage := range stages {
		if stage == ceremony.StageReports {
			classes = append(classes, ceremony.KindComplaint.String())
		}
		classes = append(classes, getItemKind(stage).String())
		for _, kind := range []ceremony.Kind{ceremony.KindProposal, ceremony.KindPrevote, ceremony.KindPrecommit, ceremony.KindViewChange} {
			classes = append(classes, formatStaged(kind.String(), stage))
		}
	}
	return append(classes, ceremony.KindReveal.String(), ceremony.KindConfirmation.String())
}

var framePayloads = (&wire.CeremonyFrame{}).ProtoReflect().Descriptor().Oneofs().ByName("payload")

// classifyFrame returns the name of the payload, unless the frame is a reply that shares its payload with other frames.
func classifyFrame(frame *wire.CeremonyFrame) string {
	switch {
	case frame.GetBatch().GetFetchId() != 0:
		return "fetch_reply"
	case frame.GetLivenessCheck().GetIsReply():
		return "liveness_reply"
	default:
		return string(frame.ProtoReflect().WhichOneof(framePayloads).Name())
	}
}

// listFrameClasses reads the wire format, so the search covers a new payload without a change.
func listFrameClasses() []string {
	classes := []string{"fetch_reply", "liveness_reply"}
	for index := range framePayloads.Fields().Len() {
		classes = append(classes, string(framePayloads.Fields().Get(index).Name()))
	}
	return classes
}

// listParameterGroups declares the search space. README.md explains each parameter.
func listParameterGroups() []parameterGroup {
	groups := []parameterGroup{
		{{"missing_links", strings.Fields("0 0.5 1 2")}},
		{{"clock_skew", strings.Fields("0s 100ms 500ms")}},
		{{"wrong_clock", strings.Fields("0s 1h -1h")}},
		{{"claimed_clock", strings.Fields("0s 2h -2h")}},
		{{"slow_commit", strings.Fields("0s 50ms 100ms 200ms")}, {"slow_commit.on", strings.Fields("f last f+1 all_but_one all")}},
		{{"slow_link", strings.Fields("0s 50ms 200ms")}},
		{
			{"split_views", append([]string{"none"}, subsetValues...)},
			{"split_views.delay", strings.Fields("400ms 600ms 800ms 0s 200ms")}, {"split_views.stages", strings.Fields("both second")},
			{"split_views.proposals", strings.Fields("invalid valid")},
		},
		{{"victims", strings.Fields("random proposers/1 proposers/2")}},
		{
			{"stop", strings.Fields("none crash pause cut_off")}, {"stop.from", subsetValues},
			{"stop.at", append([]string{"boot", "start"}, messageClasses...)}, {"stop.order", strings.Fields("together each")},
		},
		{{"bad_shares", append([]string{"none", "accomplice"}, subsetValues...)}, {"bad_shares.from", subsetValues}},
	}
	for _, stage := range stages {
		groups = append(groups, parameterGroup{{formatStaged("leading", stage), strings.Fields("random 0 1 2 4 half f")}})
	}
	for _, choice := range scriptChoices {
		groups = append(groups, parameterGroup{{choice.name, append([]string{"none"}, listNames(choice.strategies)...)}, {choice.name + ".from", subsetValues}})
	}
	for _, class := range slices.Concat(messageClasses, listFrameClasses()) {
		groups = append(groups, parameterGroup{
			{class + ".delay", append([]string{"none"}, delayValues...)}, {class + ".growth", strings.Fields("1 1.3 1.9")},
			{class + ".from", subsetValues}, {class + ".to", subsetValues},
			{class + ".after", slices.Concat([]string{"send"}, messageClasses, []string{"view/1", "view/2"})},
		})
	}
	for _, class := range messageClasses {
		groups = append(groups, parameterGroup{{class + ".conflict", append([]string{"none"}, subsetValues...)}, {class + ".conflict.from", subsetValues}})
	}
	return groups
}

func indexParameters() map[string]parameter {
	byName := map[string]parameter{}
	for _, declared := range slices.Concat(parameterGroups...) {
		byName[declared.name] = declared
	}
	return byName
}

func parsePlan(text string) (plan, error) {
	parsed := plan{}
	for assignment := range strings.FieldsFuncSeq(text, func(character rune) bool { return strings.ContainsRune(", \t\n", character) }) {
		name, value, _ := strings.Cut(assignment, "=")
		declared, isDeclared := parameters[name]
		if !isDeclared {
			return nil, fmt.Errorf("plan parameter %q is unknown", name)
		}
		if !slices.Contains(declared.values, value) {
			return nil, fmt.Errorf("plan parameter %s is %q, expected one of %v", name, value, declared.values)
		}
		parsed[name] = value
	}
	return parsed, nil
}

func (p plan) String() string {
	var assignments []string
	for _, name := range slices.Sorted(maps.Keys(p)) {
		assignments = append(assignments, name+"="+p[name])
	}
	return strings.Join(assignments, ",")
}

func (p plan) getValue(name string) string {
	if value, isSet := p[name]; isSet {
		return value
	}
	return parameters[name].values[0]
}

func (p plan) isDefault(name string) bool { return p.getValue(name) == parameters[name].values[0] }

func (p plan) getDuration(name string) time.Duration {
	if p.getValue(name) == "never" {
		return fullTimeout
	}
	return mustSucceed(time.ParseDuration(p.getValue(name)))
}

func (p plan) getNumber(name string) float64 {
	return mustSucceed(strconv.ParseFloat(p.getValue(name), 64))
}

// removeUnused deletes the parameters that have no effect.
func (p plan) removeUnused() {
	for _, group := range parameterGroups {
		for _, declared := range group {
			if p.isDefault(group[0].name) || p.isDefault(declared.name) {
				delete(p, declared.name)
			}
		}
	}
}

// selectSubset returns the members that one of subsetValues names.
func (s *simulation) selectSubset(members []int, subset string) []int {
	count, exceedingCount := len(members), s.countToReach(members, s.faultLimit+1)
	toleratedCount := exceedingCount
	if s.sumWeights(members) > s.faultLimit {
		toleratedCount--
	}
	bounds := map[string][2]int{
		"all": {0, count}, "one": {0, 1}, "all_but_one": {1, count}, "last": {count - 1, count},
		"f": {0, toleratedCount}, "f+1": {0, exceedingCount}, "all_but_f": {toleratedCount, count},
		"half": {0, count / 2}, "second_half": {count / 2, count},
	}[subset]
	return members[min(bounds[0], count):min(bounds[1], count)]
}
