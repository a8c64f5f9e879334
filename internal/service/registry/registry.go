// Package registry keeps the durable validator registry and decides which identities may connect.
//
// A registry is on disk before it takes effect, and its height decreases only when that is forced. The admitted set is
// the registry plus the members of the active and announced epochs, whom a registry change must not disconnect,
// and plus the members of retired epochs whose beacon rounds or share the node lacks. The other members of retained
// epochs may connect too, but publish no address.
package registry

import (
	"fmt"
	"slices"
	"sync"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

// Config lists the inputs of Open.
type Config struct {
	Store *store.Store
	// Genesis is the registry at height 0. A stored registry replaces it.
	Genesis []chain.Validator
	// OnAdmitted receives the whole admitted set after each change, in order. It must not block, modify the
	// set, or call the Registry.
	OnAdmitted func([]chain.ValidatorID)
	// OnHeight receives the height of each new durable registry, in order. It must not block.
	OnHeight func(uint64)
}

// Registry is safe for concurrent use. Reads never wait for the disk.
type Registry struct {
	config Config
	// writeMutex serializes the changes of the registry across their writes, and guards storage.
	writeMutex sync.Mutex
	storage    storage

	mutex    sync.RWMutex
	current  *chain.RegistrySnapshot
	members  addresstable.Registry
	admitted addresstable.Registry
	// roundSources may hold beacon rounds that this node lacks, and shareSources a transcript.
	roundSources, shareSources     addresstable.Registry
	retainedMembers, formerMembers addresstable.Registry
}

// Open loads the stored registry, if there is one. It calls no callback.
func Open(config Config) (*Registry, error) {
	r := &Registry{config: config, storage: storage{store: config.Store}}
	current, err := r.storage.loadRegistry(config.Genesis)
	if err != nil {
		return nil, fmt.Errorf("load the stored registry: %w", err)
	}
	r.current = chain.NewRegistrySnapshot(current)
	r.admitted = listIDs(current.Validators)
	return r, nil
}

// Replace stores next and then admits its validators. The order of validators is not significant.
// An error without a kind of package api is a failed write.
func (r *Registry) Replace(next chain.Registry) error { return r.storeRegistry(next, false) }

// ForceReplace is [Registry.Replace] for any height.
func (r *Registry) ForceReplace(next chain.Registry) error { return r.storeRegistry(next, true) }

func (r *Registry) storeRegistry(next chain.Registry, isForced bool) error {
	if err := next.Validate(); err != nil {
		return api.Errorf(api.ErrInvalid, "%w", err)
	}
	snapshot := chain.NewRegistrySnapshot(next)
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	switch {
	case snapshot.GetHash() == r.current.GetHash():
		return nil
	case isForced:
	case next.Height < r.current.GetHeight():
		return api.Errorf(api.ErrConflict, "height %d is below the registry's height %d; force=true replaces a mistaken height", next.Height, r.current.GetHeight())
	case next.Height == r.current.GetHeight():
		return api.Errorf(api.ErrConflict, "height %d is already stored with different validators", next.Height)
	}
	return r.commitChange(r.current.ComputeChange(snapshot), snapshot)
}

// ApplyChange is [Registry.Replace] for a change of the registry that has its previous height.
func (r *Registry) ApplyChange(change chain.RegistryChange) error {
	if err := change.Validate(); err != nil {
		return api.Errorf(api.ErrInvalid, "%w", err)
	}
	r.writeMutex.Lock()
	defer r.writeMutex.Unlock()
	next, err := r.current.ApplyChange(change)
	if err != nil {
		return api.Errorf(api.ErrConflict, "%w", err)
	}
	if count := next.CountValidators(); count < 1 || count > chain.MaxValidatorCount {
		return api.Errorf(api.ErrInvalid, "the registry would have %d validators, expected 1 to %d", count, chain.MaxValidatorCount)
	}
	return r.commitChange(change, next)
}

// commitChange requires the writeMutex. next is the result of change.
func (r *Registry) commitChange(change chain.RegistryChange, next *chain.RegistrySnapshot) error {
	if err := r.storage.writeChange(change, next); err != nil {
		return fmt.Errorf("store the registry at height %d: %w", change.Height, err)
	}
	r.mutex.Lock()
	r.current = next
	r.updateAdmission(slices.Concat(change.Remove, listIDs(change.Add)))
	r.mutex.Unlock()
	r.config.OnHeight(change.Height)
	return nil
}

// SetMembers replaces the identities that are admitted whatever the registry says.
func (r *Registry) SetMembers(members []chain.ValidatorID) { r.replaceSet(&r.members, members) }

// SetRoundSources is like SetMembers for the members of the retired epochs of which this node lacks beacon rounds.
func (r *Registry) SetRoundSources(sources []chain.ValidatorID) {
	r.replaceSet(&r.roundSources, sources)
}

// SetRetainedMembers replaces the members of the epochs that this node retains. shareSources are those of them from
// which it needs a transcript. They are admitted like round sources.
func (r *Registry) SetRetainedMembers(members, shareSources []chain.ValidatorID) {
	r.replaceSet(&r.retainedMembers, members)
	r.replaceSet(&r.shareSources, shareSources)
}

func (r *Registry) replaceSet(set *addresstable.Registry, ids []chain.ValidatorID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := *set
	*set = addresstable.NewRegistry(ids)
	r.updateAdmission(slices.Concat(previous, ids))
}

// updateAdmission requires the mutex. Only the identities in affected may have gained or lost a reason for their admission.
func (r *Registry) updateAdmission(affected []chain.ValidatorID) {
	isCurrent := func(id chain.ValidatorID) bool {
		_, isRegistered := r.current.FindValidator(id)
		return isRegistered || r.members.Contains(id)
	}
	var admission, former setChange
	for _, id := range addresstable.NewRegistry(affected) {
		admission.noteMembership(r.admitted, id, isCurrent(id) || r.roundSources.Contains(id) || r.shareSources.Contains(id))
		former.noteMembership(r.formerMembers, id, !isCurrent(id) && r.retainedMembers.Contains(id))
	}
	former.applyTo(&r.formerMembers)
	if admission.applyTo(&r.admitted) {
		r.config.OnAdmitted(r.admitted)
	}
}

// ListFormerMembers returns the members of retained epochs that are in neither the registry nor a current committee. The
// caller must not modify the result.
func (r *Registry) ListFormerMembers() addresstable.Registry {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.formerMembers
}

// MayConnect reports whether id is admitted or a former member.
func (r *Registry) MayConnect(id chain.ValidatorID) bool {
	return r.IsAdmitted(id) || r.ListFormerMembers().Contains(id)
}

// IsAdmitted reports whether id may connect and publish its addresses.
func (r *Registry) IsAdmitted(id chain.ValidatorID) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.admitted.Contains(id)
}

// Admitted returns the admitted set, sorted. The caller must not modify it.
func (r *Registry) Admitted() []chain.ValidatorID {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.admitted
}

// GetSnapshot returns the current registry.
func (r *Registry) GetSnapshot() *chain.RegistrySnapshot {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.current
}

func listIDs(validators []chain.Validator) []chain.ValidatorID {
	ids := make([]chain.ValidatorID, len(validators))
	for index, validator := range validators {
		ids[index] = validator.ID
	}
	return ids
}
