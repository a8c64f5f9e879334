package tuvara

import (
	"errors"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/service/registry"
)

// PutValidators replaces the registry durably. It is idempotent, and the order of validators is not significant.
// A lower height, other content at the same height, or a network with a schedule is [api.ErrConflict].
func (n *Node) PutValidators(registry chain.Registry) error {
	return n.changeRegistry(func() error { return n.registry.Replace(registry) })
}

// ForceValidators is [Node.PutValidators] for any height. It repairs a registry that was stored with a mistaken one.
func (n *Node) ForceValidators(registry chain.Registry) error {
	return n.changeRegistry(func() error { return n.registry.ForceReplace(registry) })
}

// PatchValidators changes the registry durably, at a cost in proportion to the change. It is [api.ErrConflict] unless the
// registry has the previous height, holds every removed validator, and then lacks every added one.
func (n *Node) PatchValidators(change chain.RegistryChange) error {
	return n.changeRegistry(func() error { return n.registry.ApplyChange(change) })
}

func (n *Node) changeRegistry(apply func() error) error {
	if n.config.Network.Schedule != nil {
		return api.Errorf(api.ErrConflict, "the network file has a schedule, which fixes the registry")
	}
	err := n.callWrite(apply)
	if err != nil && !errors.Is(err, api.ErrInvalid) && !errors.Is(err, api.ErrConflict) {
		n.supervisor.Fail(err)
	}
	return err
}

// GetValidators returns the registry, sorted by ID.
func (n *Node) GetValidators() chain.Registry {
	return n.registry.GetSnapshot().CopyRegistry()
}

func (n *Node) openRegistry() (err error) {
	n.registry, err = registry.Open(registry.Config{
		Store:      n.store,
		Genesis:    n.config.Network.Validators,
		OnAdmitted: func(admitted []chain.ValidatorID) { n.gossip.SetValidators(admitted) },
		OnHeight:   n.publisher.PublishRegistryHeight,
	})
	return err
}
