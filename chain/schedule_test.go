package chain_test

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tuvara-chain/tuvara/chain"
)

func TestScheduleReplacesAThirdAtEachEpochStart(t *testing.T) {
	validators := buildValidators(60)
	rapid.Check(t, func(t *rapid.T) {
		validatorCount := rapid.IntRange(4, len(validators)).Draw(t, "validatorCount")
		size := rapid.IntRange(4, validatorCount).Draw(t, "committeeSize")
		timeout := time.Duration(rapid.Int64Range(1, int64(chain.DefaultEpochLength)).Draw(t, "timeout"))
		network := chain.Network{
			Validators: validators[:validatorCount],
			Schedule:   &chain.Schedule{GenesisTime: testStart, Seed: rapid.String().Draw(t, "seed"), CommitteeSize: size, CeremonyTimeout: timeout},
		}
		now := testStart.Add(timeout + time.Duration(rapid.Int64Range(0, int64(100*365*24*time.Hour)).Draw(t, "elapsed")))
		current, next := network.ScheduledAnnouncements(now)
		active, upcoming := current[0], current[1]
		if normalized, err := upcoming.Normalize(); err != nil || !reflect.DeepEqual(normalized, upcoming) {
			t.Fatalf("announcement %+v is not normalized: %v", upcoming, err)
		}
		if active.EpochStart.After(now) || !next.After(now) || upcoming.Epoch != active.Epoch+1 {
			t.Fatalf("at %s epoch %d is active since %s, and epoch %d starts at %s", now, active.Epoch, active.EpochStart, upcoming.Epoch, next)
		}
		joined := slices.DeleteFunc(slices.Clone(upcoming.Members), func(member chain.Validator) bool { return active.ShareIndex(member.ID) != 0 })
		if expected := min(size/3, validatorCount-size); len(joined) != expected {
			t.Fatalf("%d members joined, expected %d", len(joined), expected)
		}

		network.Validators = rapid.Permutation(network.Validators).Draw(t, "fileOrder")
		before, _ := network.ScheduledAnnouncements(next.Add(-time.Nanosecond))
		after, _ := network.ScheduledAnnouncements(next)
		if !reflect.DeepEqual(before, current) || !reflect.DeepEqual(after[0], upcoming) {
			t.Fatal("announcements depend on the order of validators, or do not change exactly at next")
		}
	})
}

// Nodes of different releases must derive the same announcements, so the ceremony IDs are fixed.
func TestScheduleVectors(t *testing.T) {
	network := chain.Network{Validators: buildValidators(200), Schedule: &chain.Schedule{GenesisTime: testStart, Seed: "c0ffee"}}
	first, next := network.ScheduledAnnouncements(testStart.Add(-time.Hour))
	if len(first) != 1 || first[0].Epoch != 1 || !first[0].CeremonyStart.Equal(testStart) || !next.Equal(testStart.Add(30*time.Minute)) {
		t.Fatalf("before genesis the schedule is %+v until %s, expected only epoch 1 with its ceremony at genesis", first, next)
	}
	later, _ := network.ScheduledAnnouncements(testStart.AddDate(10, 0, 0))
	for expected, announcement := range map[string]*chain.Announcement{
		"13df093adf9cb688442f315cb0bc926bde314132de24d2ceadc5abf99e17c2ef": first[0],
		"67eeae072f9dd243d3c9696b9015a5d701d29cf37da1c4a6d6629f2951f8c68f": later[0],
	} {
		if actual := announcement.CeremonyID(testChainID).String(); actual != expected {
			t.Errorf("epoch %d has ceremony ID %s, expected %s", announcement.Epoch, actual, expected)
		}
	}
	if announcements, next := new(chain.Network).ScheduledAnnouncements(testStart); announcements != nil || !next.IsZero() {
		t.Errorf("a network without a schedule gives %v and %s, expected nil and the zero time", announcements, next)
	}
}

func TestDeriveAnnouncementMatchesTheScheduleAndBoundsTheEpoch(t *testing.T) {
	network := &chain.Network{Validators: buildValidators(9), Schedule: &chain.Schedule{GenesisTime: testStart, CommitteeSize: 4}}
	lastDay := time.Date(2200, time.December, 31, 13, 0, 0, 0, time.UTC)
	var lastEpoch uint64
	for _, now := range []time.Time{testStart, testStart.Add(100 * time.Hour), lastDay} {
		scheduled, _ := network.ScheduledAnnouncements(now)
		for _, expected := range scheduled {
			derived, err := network.DeriveAnnouncement(expected.Epoch)
			if err != nil || derived.CeremonyID(testChainID) != expected.CeremonyID(testChainID) {
				t.Fatalf("epoch %d is %v (%v), expected %v", expected.Epoch, derived, err, expected)
			}
			lastEpoch = expected.Epoch
		}
	}
	for _, epoch := range []uint64{0, lastEpoch + 1, 1 << 63, math.MaxUint64} {
		_, err := network.DeriveAnnouncement(epoch)
		checkErrorText(t, err, fmt.Sprintf("epoch is %d, expected 1 to %d", epoch, lastEpoch))
	}
	_, err := new(chain.Network).DeriveAnnouncement(1)
	checkErrorText(t, err, "no schedule")
}
