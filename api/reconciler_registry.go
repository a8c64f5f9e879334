package api

import (
	"context"
	"fmt"

	"github.com/tuvara-chain/tuvara/chain"
)

// registryReconciler sends a node only the change from the registry that it last saw there.
type registryReconciler struct {
	// given is a copy of the last pass's validators in their original order, and target that pass's registry.
	given  []chain.Validator
	target *chain.RegistrySnapshot
	// stored is the last target that the node held, or nil.
	stored *chain.RegistrySnapshot
}

func (r *registryReconciler) reconcile(ctx context.Context, node reconciledNode, storedHash chain.Hash, registry chain.Registry) error {
	err := r.setTarget(registry)
	if err == nil && storedHash != r.target.GetHash() {
		err = r.sendTarget(ctx, node, storedHash, registry)
	}
	if err != nil {
		return fmt.Errorf("registry at height %d: %w", registry.Height, err)
	}
	r.stored = r.target
	return nil
}

// setTarget compares registry with the last one, and sorts and hashes only what has changed.
func (r *registryReconciler) setTarget(registry chain.Registry) error {
	var next *chain.RegistrySnapshot
	if r.target != nil {
		next, _ = r.target.ApplyChange(r.findChange(registry)) // Only a repeated ID fails, which Validate names.
	}
	if next == nil || next.CountValidators() != len(registry.Validators) {
		if err := registry.Validate(); err != nil {
			return Errorf(ErrInvalid, "%w", err)
		}
		next = chain.NewRegistrySnapshot(registry)
	}
	r.target = next
	r.given = append(r.given[:0], registry.Validators...)
	return nil
}

// findChange returns the change from r.given to registry. It costs one comparison for each validator that has kept its order.
func (r *registryReconciler) findChange(registry chain.Registry) chain.RegistryChange {
	// A validator that has only moved is removed and added, which sums to 0.
	addedCounts := map[chain.Validator]int{}
	isKnown := func(validator chain.Validator) bool {
		known, found := r.target.FindValidator(validator.ID)
		return found && known == validator
	}
	for before, after := r.given, registry.Validators; len(before) > 0 || len(after) > 0; {
		switch {
		case len(before) > 0 && len(after) > 0 && before[0] == after[0]:
			before, after = before[1:], after[1:]
		case len(before) == 0 || (len(after) > 0 && !isKnown(after[0])):
			addedCounts[after[0]]++
			after = after[1:]
		default:
			addedCounts[before[0]]--
			before = before[1:]
		}
	}
	change := chain.RegistryChange{Height: registry.Height, PreviousHeight: r.target.GetHeight()}
	for validator, count := range addedCounts {
		if count > 0 {
			change.Add = append(change.Add, validator)
		} else if count < 0 {
			change.Remove = append(change.Remove, validator.ID)
		}
	}
	return change
}

// sendTarget sends the whole registry if the node refuses the change, as an earlier release does.
func (r *registryReconciler) sendTarget(ctx context.Context, node reconciledNode, storedHash chain.Hash, registry chain.Registry) error {
	if r.stored != nil && r.stored.GetHash() == storedHash && r.stored.GetHeight() < r.target.GetHeight() {
		if err := node.PatchValidators(ctx, r.stored.ComputeChange(r.target)); err == nil || ctx.Err() != nil {
			return err
		}
	}
	return node.PutValidators(ctx, registry)
}
