package gossipservice

import (
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// GuardedCertificates keeps a stalled disk from stopping the readers of gossip links, which also deliver records and rounds.
type GuardedCertificates struct {
	Certificates
	guard store.StallGuard
}

// GetCertificate is [store.ErrStalled] while the disk stalls.
func (g *GuardedCertificates) GetCertificate(epoch uint64) (*chain.Certificate, error) {
	return store.CallGuarded(&g.guard, func() (*chain.Certificate, error) { return g.Certificates.GetCertificate(epoch) })
}

// GetOutcome is empty while the disk stalls. Anti-entropy repeats the query.
func (g *GuardedCertificates) GetOutcome(epoch uint64) chain.Outcome {
	outcome, _ := store.CallGuarded(&g.guard, func() (chain.Outcome, error) { return g.Certificates.GetOutcome(epoch), nil })
	return outcome
}

// LacksSuccessCertificate is false while the disk stalls. Anti-entropy repeats the offer.
func (g *GuardedCertificates) LacksSuccessCertificate(epoch uint64) bool {
	isLacking, _ := store.CallGuarded(&g.guard, func() (bool, error) { return g.Certificates.LacksSuccessCertificate(epoch), nil })
	return isLacking
}

// AcceptCertificate is [store.ErrStalled] while the disk stalls, and continues in the background.
func (g *GuardedCertificates) AcceptCertificate(certificate *chain.Certificate) error {
	_, err := store.CallGuarded(&g.guard, func() (struct{}, error) { return struct{}{}, g.Certificates.AcceptCertificate(certificate) })
	return err
}
