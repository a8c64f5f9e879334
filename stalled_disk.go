package tuvara

import (
	"errors"
	"sync"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/operator/health"
	"github.com/tuvara-chain/tuvara/internal/service/gossipservice"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// maxMonitoredViewCount exceeds the number of epochs that health and metrics read at one time.
const maxMonitoredViewCount = 2 * health.MaxReportedEpochs

// newViewTimeout is how long a reply waits for a newer view than the last.
const newViewTimeout = 200 * time.Millisecond

// monitoredViews lets health, status and metrics reply while the disk stalls. The view of an epoch without a loaded
// ceremony, as on a non-member, is read from the disk. That of a loaded one waits for its running event, and computing a dealing
// for 1,000 members takes a large part of a second.
type monitoredViews struct {
	guard store.StallGuard

	mutex       sync.Mutex
	lastByEpoch map[uint64]*api.Epoch
}

// findView returns the last view if readView stalls, and nil if it fails.
func (m *monitoredViews) findView(epoch uint64, readView func(uint64) (api.Epoch, error)) *api.Epoch {
	timeout := store.StallTimeout
	if m.getLastView(epoch) != nil {
		timeout = newViewTimeout
	}
	view, err := store.CallWithin(&m.guard, timeout, func() (*api.Epoch, error) {
		view, err := readView(epoch)
		if err != nil {
			return nil, err
		}
		// A view that comes too late still serves the next reply.
		m.setLastView(epoch, &view)
		return &view, nil
	})
	if errors.Is(err, store.ErrStalled) {
		return m.getLastView(epoch)
	}
	return view
}

func (m *monitoredViews) getLastView(epoch uint64) *api.Epoch {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lastByEpoch[epoch]
}

func (m *monitoredViews) setLastView(epoch uint64, view *api.Epoch) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lastByEpoch == nil || len(m.lastByEpoch) > maxMonitoredViewCount {
		m.lastByEpoch = map[uint64]*api.Epoch{}
	}
	m.lastByEpoch[epoch] = view
}

// guardedCertificates keeps a stalled disk from stopping the readers of gossip links, which also deliver records and rounds.
type guardedCertificates struct {
	gossipservice.Certificates
	guard store.StallGuard
}

func (g *guardedCertificates) GetCertificate(epoch uint64) (*chain.Certificate, error) {
	return store.CallGuarded(&g.guard, func() (*chain.Certificate, error) { return g.Certificates.GetCertificate(epoch) })
}

// GetOutcome is empty while the disk stalls. Anti-entropy repeats the query.
func (g *guardedCertificates) GetOutcome(epoch uint64) chain.Outcome {
	outcome, _ := store.CallGuarded(&g.guard, func() (chain.Outcome, error) { return g.Certificates.GetOutcome(epoch), nil })
	return outcome
}

// LacksSuccessCertificate is false while the disk stalls. Anti-entropy repeats the offer.
func (g *guardedCertificates) LacksSuccessCertificate(epoch uint64) bool {
	isLacking, _ := store.CallGuarded(&g.guard, func() (bool, error) { return g.Certificates.LacksSuccessCertificate(epoch), nil })
	return isLacking
}

func (g *guardedCertificates) AcceptCertificate(certificate *chain.Certificate) error {
	_, err := store.CallGuarded(&g.guard, func() (struct{}, error) { return struct{}{}, g.Certificates.AcceptCertificate(certificate) })
	return err
}
