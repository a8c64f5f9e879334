package views

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/api"
)

func TestMonitoringUsesLastViewDuringStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var views RecentViews
		views.FindView(1, func(uint64) (api.Epoch, error) { return api.Epoch{}, nil })
		startedAt := time.Now()
		view := views.FindView(1, func(uint64) (api.Epoch, error) {
			<-t.Context().Done()
			return api.Epoch{}, api.ErrUnavailable
		})
		if elapsed := time.Since(startedAt); view == nil || elapsed > newViewTimeout {
			t.Errorf("the view is %v after %s, expected the last one within %s", view, elapsed, newViewTimeout)
		}
	})
}

func TestMonitoringFollowsViewsThatAreAllLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var views RecentViews
		for count := range 3 {
			view := views.FindView(1, func(uint64) (api.Epoch, error) {
				time.Sleep(2 * newViewTimeout)
				return api.Epoch{VerifiedCount: count}, nil
			})
			if expected := max(count-1, 0); view == nil || view.VerifiedCount != expected {
				t.Errorf("request %d has the view %v, expected that of request %d", count, view, expected)
			}
			time.Sleep(time.Second)
		}
	})
}
