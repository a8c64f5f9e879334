package tuvara

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// stalledCertificates blocks each call that can need the disk until recovered is closed.
type stalledCertificates struct {
	gossipservice.Certificates
	recovered <-chan struct{}
}

func (s stalledCertificates) GetCertificate(uint64) (*chain.Certificate, error) {
	<-s.recovered
	return nil, api.ErrNotFound
}

func (s stalledCertificates) LacksSuccessCertificate(uint64) bool {
	<-s.recovered
	return true
}

func (s stalledCertificates) AcceptCertificate(*chain.Certificate) error {
	<-s.recovered
	return nil
}

func TestCertificateCallsOfGossipReturnDuringStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guarded := guardedCertificates{Certificates: stalledCertificates{recovered: t.Context().Done()}}
		_, readError := guarded.GetCertificate(1)
		writeError, isLacking := guarded.AcceptCertificate(&chain.Certificate{}), guarded.LacksSuccessCertificate(1)
		if !errors.Is(readError, store.ErrStalled) || !errors.Is(writeError, store.ErrStalled) || isLacking {
			t.Errorf("the calls returned %v, %v and %t, expected ErrStalled twice and false", readError, writeError, isLacking)
		}
	})
}

func TestMonitoringUsesLastViewDuringStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var views monitoredViews
		views.findView(1, func(uint64) (api.Epoch, error) { return api.Epoch{}, nil })
		startedAt := time.Now()
		view := views.findView(1, func(uint64) (api.Epoch, error) {
			<-t.Context().Done()
			return api.Epoch{}, errStopped
		})
		if elapsed := time.Since(startedAt); view == nil || elapsed > newViewTimeout {
			t.Errorf("the view is %v after %s, expected the last one within %s", view, elapsed, newViewTimeout)
		}
	})
}

func TestMonitoringFollowsViewsThatAreAllLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var views monitoredViews
		for count := range 3 {
			view := views.findView(1, func(uint64) (api.Epoch, error) {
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
