package api

import (
	"context"
	"fmt"
	"slices"

	"github.com/tuvara-chain/tuvara/chain"
)

// hashedRegistry is a private, sorted copy of a registry.
type hashedRegistry struct {
	chain.Registry
	hash chain.Hash
}

// registryReconciler sends a node only the change from the registry that it last saw there.
type registryReconciler struct {
	// given is a copy of the last pass's validators in their original order, and target that pass's registry.
	given  []chain.Validator
	target *hashedRegistry
	// stored is the last target that the node held, or nil.
	stored *hashedRegistry
}

func (r *registryReconciler) reconcile(ctx context.Context, node reconciledNode, storedHash chain.Hash, registry chain.Registry) error {
	r.setTarget(registry)
	if storedHash != r.target.hash {
		if err := r.sendTarget(ctx, node, storedHash, registry); err != nil {
			return fmt.Errorf("registry at height %d: %w", registry.Height, err)
		}
	}
	r.stored = r.target
	return nil
}

// setTarget sorts and hashes only a registry that has changed, because a chain passes the same one with most blocks.
func (r *registryReconciler) setTarget(registry chain.Registry) {
	if r.target != nil && r.target.Height == registry.Height && slices.Equal(r.given, registry.Validators) {
		return
	}
	r.given = append(r.given[:0], registry.Validators...)
	sorted := registry.Sort()
	r.target = &hashedRegistry{sorted, sorted.ComputeHash()}
}

// sendTarget sends the whole registry if the node refuses the change, as an earlier release does.
func (r *registryReconciler) sendTarget(ctx context.Context, node reconciledNode, storedHash chain.Hash, registry chain.Registry) error {
	if r.stored != nil && r.stored.hash == storedHash && r.stored.Height < r.target.Height {
		if err := node.PatchValidators(ctx, r.stored.ComputeChange(r.target.Registry)); err == nil || ctx.Err() != nil {
			return err
		}
	}
	return node.PutValidators(ctx, registry)
}
