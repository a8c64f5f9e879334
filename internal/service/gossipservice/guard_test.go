package gossipservice

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// stalledCertificates blocks each call that can need the disk until recovered is closed.
type stalledCertificates struct {
	Certificates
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
		guarded := GuardedCertificates{Certificates: stalledCertificates{recovered: t.Context().Done()}}
		_, readError := guarded.GetCertificate(1)
		writeError, isLacking := guarded.AcceptCertificate(&chain.Certificate{}), guarded.LacksSuccessCertificate(1)
		if !errors.Is(readError, store.ErrStalled) || !errors.Is(writeError, store.ErrStalled) || isLacking {
			t.Errorf("the calls returned %v, %v and %t, expected ErrStalled twice and false", readError, writeError, isLacking)
		}
	})
}
