package gossip

import (
	"slices"
	"testing"
	"time"

	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/protocol/gossip/gossiptest"
)

// Malicious validators that change their own records can make an honest peer offer a whole window in each round trip.
func TestLaterOffersDoNotPostponeWithheldItem(t *testing.T) {
	const roundTrip, itemCount = 250 * time.Millisecond, 2000
	withholding, honest := &link{}, &link{}
	withheld := addresstable.Stamp{Key: itemCount, Version: 1}
	versions, requested := map[uint64]uint64{}, map[*link][]uint64{}
	f := fetcher{
		clock: &stepClock{}, isLacking: func(stamp addresstable.Stamp) bool { return versions[stamp.Key] < stamp.Version },
		request: func(l *link, key uint64) { requested[l] = append(requested[l], key) },
	}
	f.handleOffers(withholding, []addresstable.Stamp{withheld}, itemCount)
	f.handleOffers(honest, []addresstable.Stamp{withheld}, itemCount)
	for version := uint64(1); !slices.Contains(requested[honest], withheld.Key); version++ {
		if f.clock.now > fetchTimeout+roundTrip {
			t.Fatalf("the withheld item is not requested from the honest peer after %v", f.clock.now)
		}
		f.clock.now += roundTrip
		f.handleTimeouts()
		for _, key := range requested[honest] {
			versions[key] = version - 1
		}
		delete(requested, honest)
		offers := gossiptest.MakeList(fetchWindowSize, func(key uint64) addresstable.Stamp { return addresstable.Stamp{Key: key, Version: version} })
		f.handleOffers(honest, offers, itemCount)
	}
}
