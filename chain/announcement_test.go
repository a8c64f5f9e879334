package chain_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/require"
)

func TestCommitteeParameters(t *testing.T) {
	for memberCount, expected := range map[int][3]int{4: {1, 3, 2}, 6: {1, 5, 4}, 7: {2, 5, 3}, 150: {49, 101, 52}} {
		announcement, err := buildAnnouncement(memberCount).Normalize()
		require.NoError(t, err)
		if actual := [3]int{announcement.FaultLimit(), announcement.Quorum(), announcement.Threshold}; actual != expected {
			t.Errorf("f, q and t of %d members are %v, expected %v", memberCount, actual, expected)
		}
		if announcement.ShareIndex(announcement.Members[memberCount-1].ID) != memberCount || announcement.ShareIndex(chain.ValidatorID{}) != 0 {
			t.Errorf("expected share index %d for the last member and 0 for a non-member", memberCount)
		}
	}
	_, err := buildAnnouncement(chain.MaxCommitteeSize + 1).Normalize()
	checkErrorText(t, err, "members has 1001 entries")
}

func TestAnnouncementBodyTakesItsEpochFromThePath(t *testing.T) {
	sample := readSample(t, "announcement")
	_, err := chain.ParseAnnouncementBody(8, sample)
	checkErrorText(t, err, "epoch is 7 in the body, expected 8")
	announcement, err := chain.ParseAnnouncementBody(8, bytes.Replace(sample, []byte(`"epoch": 7,`), nil, 1))
	if err != nil || announcement.Epoch != 8 {
		t.Errorf("ParseAnnouncementBody = %+v, %v; expected epoch 8", announcement, err)
	}
}

func TestCeremonyIDBindsEveryField(t *testing.T) {
	original := buildAnnouncement(4)
	originalID := original.CeremonyID(testChainID)
	if original.CeremonyID("other") == originalID {
		t.Error("chain ID does not change the ceremony ID")
	}
	for field, mutate := range map[string]func(*chain.Announcement){
		"epoch":             func(a *chain.Announcement) { a.Epoch++ },
		"member order":      func(a *chain.Announcement) { slices.Reverse(a.Members) },
		"id":                func(a *chain.Announcement) { a.Members[3].ID[31]++ },
		"encryption_key":    func(a *chain.Announcement) { a.Members[3].EncryptionKey[47]++ },
		"ceremony_start":    func(a *chain.Announcement) { a.CeremonyStart = a.CeremonyStart.Add(time.Nanosecond) },
		"ceremony_deadline": func(a *chain.Announcement) { a.CeremonyDeadline = a.CeremonyDeadline.Add(-time.Nanosecond) },
		"epoch_start":       func(a *chain.Announcement) { a.EpochStart = a.EpochStart.Add(time.Nanosecond) },
		"threshold":         func(a *chain.Announcement) { a.Threshold++ },
		"protocol_version":  func(a *chain.Announcement) { a.ProtocolVersion++ },
	} {
		normalized, err := original.Normalize()
		require.NoError(t, err)
		if normalized.CeremonyID(testChainID) != originalID {
			t.Fatal("Normalize changed the ceremony ID or returned a shallow copy")
		}
		if mutate(normalized); normalized.CeremonyID(testChainID) == originalID {
			t.Errorf("%s does not change the ceremony ID", field)
		}
	}
}
