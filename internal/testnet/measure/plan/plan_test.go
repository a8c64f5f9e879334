package plan

import (
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/testnet/manifest"
)

func TestEveryBlockReleasesOneRoundOfOneEpoch(t *testing.T) {
	handovers, err := ParseHandovers([]string{" Stop:7s", "none"})
	require.NoError(t, err)
	p := Plan{Handovers: handovers, BlockInterval: 400 * time.Millisecond, LeadTime: time.Second, AdoptionDelay: 5 * time.Second, IdleTime: 2 * time.Second}
	epochs := p.ListEpochs()
	if second := epochs[1]; second.Fault != FaultStop || second.AnnounceAt != 8*time.Second || second.StartAt != 9*time.Second || second.AdoptAt != 16*time.Second {
		t.Errorf("epoch 2 is %+v, expected the fault stop and times of 8s, 9s and 16s", second)
	}
	for index, expectedCount := range []uint64{25, 20, 5} {
		epoch := epochs[index]
		if count := epoch.CountRounds(); count != expectedCount || epoch.CountReleasedRounds(time.Hour) != count {
			t.Errorf("epoch %d has %d rounds, expected %d", epoch.Number, count, expectedCount)
		}
		for round := uint64(1); round <= expectedCount; round++ {
			at := epoch.GetReleaseTime(round)
			if before, after := epoch.CountReleasedRounds(at-1), epoch.CountReleasedRounds(at); before != round-1 || after != round {
				t.Errorf("epoch %d has %d rounds just before the release of round %d, and then %d", epoch.Number, before, round, after)
			}
		}
	}
}

func TestPausedMembersGetTimeForTheirBurn(t *testing.T) {
	handovers, err := ParseHandovers([]string{"kill-all", "stop:7s"})
	require.NoError(t, err)
	p := Plan{Handovers: handovers, Burn: time.Second, LeadTime: time.Second, AdoptionDelay: 5 * time.Second, IdleTime: 2 * time.Second}
	epochs := p.ListEpochs()
	if idleTime := epochs[2].AnnounceAt - epochs[1].AdoptAt; idleTime != 2*time.Second {
		t.Errorf("the idle time after kill-all is %s, expected 2s", idleTime)
	}
	if idleTime := epochs[2].EndAt - epochs[2].AdoptAt; idleTime != 9*time.Second {
		t.Errorf("the idle time after stop is %s, expected 9s", idleTime)
	}
}

func TestParseHandoversNamesTheInvalidValue(t *testing.T) {
	for value, expected := range map[string]string{"flood": `fault "flood"`, "stop:": `delay ""`, "none:-1s": `delay "-1s"`} {
		if _, err := ParseHandovers([]string{value}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q is %v, expected %q", value, err, expected)
		}
	}
}

func TestBothCommitteesOf512HaveOneMemberOnEachCoreOf64Hosts(t *testing.T) {
	hosts := "packed 100 members=false region=r0\n"
	for index := range 64 {
		hosts += fmt.Sprintf("host-%d 11 region=r%d\n", index, index%3)
	}
	nodes, err := manifest.ParseHosts(hosts, 7400, false)
	require.NoError(t, err)
	p := Plan{CommitteeSize: 512, Handovers: []Handover{{Fault: FaultKillRegion}}}
	placements, err := p.PlaceNodes(nodes)
	require.NoError(t, err)

	counts := map[string]int{}
	for local := range slices.Chunk(placements[100:], 11) {
		cores := AssignCores(local, []int{0, 1, 2, 3, 4, 5, 6, 7})
		for epoch := uint64(1); epoch <= 2; epoch++ {
			var memberCores []int
			for index, placement := range local {
				if placement.IsMember(epoch) {
					memberCores = append(memberCores, cores[index])
				}
			}
			if slices.Sort(memberCores); !slices.Equal(memberCores, []int{0, 1, 2, 3, 4, 5, 6, 7}) {
				t.Errorf("the members of epoch %d on %s have cores %v, expected each once", epoch, local[0].Host, memberCores)
			}
		}
		for _, placement := range local {
			for _, fault := range placement.Faults {
				counts[fmt.Sprint(fault, " ", placement.Role)]++
			}
		}
	}
	for key, expected := range map[string]int{"kill-all all": 342, "kill-all odd": 170, "kill-all even": 170, "stop all": 170} {
		if counts[key] != expected {
			t.Errorf("%d nodes have the fault and role %q, expected %d", counts[key], key, expected)
		}
	}
	if count := counts["kill-region all"] + counts["kill-region odd"]; count != 168 {
		t.Errorf("the killed region has %d members, expected 168", count)
	}
}

func TestKillRegionNeedsRegions(t *testing.T) {
	nodes, err := manifest.ParseHosts("alpha 4", 7400, false)
	require.NoError(t, err)
	p := Plan{CommitteeSize: 4, Handovers: []Handover{{Fault: FaultKillRegion}}}
	if _, err := p.PlaceNodes(nodes); err == nil || !strings.Contains(err.Error(), "region=NAME") {
		t.Errorf("error is %v, expected one that names the attribute", err)
	}
}

func TestBothDrawnCommitteesHaveTheTotalWeightAndLoseAtMostF(t *testing.T) {
	nodes, err := manifest.ParseHosts("host 200\n", 7400, false)
	require.NoError(t, err)
	for index := range nodes {
		nodes[index].Validator.ID[0] = byte(index)
	}
	p := Plan{CommitteeSize: 200, Protocol: manifest.Protocol{ProtocolVersion: 3, TotalWeight: 100}}
	placements, err := p.PlaceNodes(nodes)
	require.NoError(t, err)
	for epoch := uint64(1); epoch <= 2; epoch++ {
		var totalWeight, stoppedWeight int
		var slots []int
		for _, placement := range placements {
			if placement.IsMember(epoch) {
				totalWeight += placement.Weight
				slots = append(slots, placement.Slot)
			}
			if placement.IsMember(epoch) && slices.Contains(placement.Faults, FaultStop) {
				stoppedWeight += placement.Weight
			}
		}
		if totalWeight != 100 || stoppedWeight != 33 || slices.Max(slots) != len(slots)-1 {
			t.Errorf("epoch %d has weight %d, of which %d stops, in the slots %v; expected 100, 33 and the first slots", epoch, totalWeight, stoppedWeight, slots)
		}
	}
}

func TestHeaviestOfGivenStakesAreDownFromTheAnnouncement(t *testing.T) {
	nodes, err := manifest.ParseHosts("host 12\n", 7400, false)
	require.NoError(t, err)
	for index := range nodes {
		nodes[index].Validator.ID[0] = byte(index)
	}
	p := Plan{CommitteeSize: 9, Protocol: manifest.Protocol{ProtocolVersion: 3, TotalWeight: 31}, Handovers: []Handover{{Fault: FaultHeaviestDown}}, LeadTime: time.Second}
	// The stakes sum to the total weight, so each is its number of seats.
	for _, stake := range []int64{0, 3, 6, 3, 0, 3, 4, 3, 0, 3, 3, 2, 0, 1} {
		p.Stakes = append(p.Stakes, big.NewInt(stake))
	}
	_, err = p.PlaceNodes(nodes)
	if expected := "10 of --stakes drew a seat, but --committee is 9"; err == nil || err.Error() != expected {
		t.Errorf("error is %v, expected %q", err, expected)
	}
	p.CommitteeSize = 10
	placements, err := p.PlaceNodes(nodes)
	require.NoError(t, err)
	var downWeights []int
	for _, placement := range placements {
		if placement.Role == RoleAllEpochs && slices.Contains(placement.Faults, FaultHeaviestDown) {
			downWeights = append(downWeights, placement.Weight)
		}
	}
	if slices.Sort(downWeights); !slices.Equal(downWeights, []int{4, 6}) {
		t.Errorf("the members that are down have weights %v, expected 4 and 6", downWeights)
	}
	if epoch := p.ListEpochs()[1]; p.GetFaultTime(epoch) != epoch.AnnounceAt {
		t.Errorf("the fault begins at %s, expected the announcement at %s", p.GetFaultTime(epoch), epoch.AnnounceAt)
	}
}
