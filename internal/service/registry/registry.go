// Package registry keeps the durable validator registry and decides which identities may connect.
//
// A registry is on disk before it takes effect, and its height decreases only when that is forced. The admitted set is
// the registry plus the members of the active and announced epochs, whom a registry change must not disconnect,
// and plus the members of retired epochs whose beacon rounds or share the node lacks. The other members of retained
// epochs may connect too, but publish no address.
package registry

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

const (
	bucket    store.Bucket = "registry"
	recordKey string       = "current"
)

// Config lists the inputs of Open.
type Config struct {
	Store *store.Store
	// Genesis is the registry at height 0. A stored registry replaces it.
	Genesis []chain.Validator
	// OnAdmitted receives the whole admitted set after each change, in order. It must not block or call the Registry.
	OnAdmitted func([]chain.ValidatorID)
	// OnHeight receives the height of each new durable registry, in order. It must not block.
	OnHeight func(uint64)
}

// Registry is safe for concurrent use. Reads never wait for the disk.
type Registry struct {
	config Config
	// replaceMutex serializes Replace across its write.
	replaceMutex sync.Mutex

	mutex    sync.RWMutex
	current  chain.Registry // sorted by ID
	members  []chain.ValidatorID
	admitted addresstable.Registry
	// roundSources may hold beacon rounds that this node lacks, and shareSources a transcript.
	roundSources, shareSources     []chain.ValidatorID
	retainedMembers, formerMembers addresstable.Registry
}

// Open loads the stored registry, if there is one. It calls no callback.
func Open(config Config) (*Registry, error) {
	current := chain.Registry{Validators: config.Genesis}
	data, err := config.Store.Get(bucket, []byte(recordKey))
	if err == nil && data != nil {
		current = chain.Registry{}
		err = json.Unmarshal(data, &current)
	}
	if err != nil {
		return nil, fmt.Errorf("load the stored registry: %w", err)
	}
	current = sortByID(current)
	return &Registry{config: config, current: current, admitted: mergeIDs(current.Validators, nil)}, nil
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
	next = sortByID(next)
	r.replaceMutex.Lock()
	defer r.replaceMutex.Unlock()
	switch {
	case next.Height == r.current.Height && slices.Equal(next.Validators, r.current.Validators):
		return nil
	case isForced:
	case next.Height < r.current.Height:
		return api.Errorf(api.ErrConflict, "height %d is below the registry's height %d; force=true replaces a mistaken height", next.Height, r.current.Height)
	case next.Height == r.current.Height:
		return api.Errorf(api.ErrConflict, "height %d is already stored with different validators", next.Height)
	}
	data, err := json.Marshal(next)
	if err == nil {
		err = r.config.Store.Write(store.Record{Bucket: bucket, Key: []byte(recordKey), Value: data})
	}
	if err != nil {
		return fmt.Errorf("store the registry at height %d: %w", next.Height, err)
	}
	r.applyChange(func() { r.current = next })
	r.config.OnHeight(next.Height)
	return nil
}

// SetMembers replaces the identities that are admitted whatever the registry says.
func (r *Registry) SetMembers(members []chain.ValidatorID) {
	r.applyChange(func() { r.members = slices.Clone(members) })
}

// SetRoundSources is like SetMembers for the members of the retired epochs of which this node lacks beacon rounds.
func (r *Registry) SetRoundSources(sources []chain.ValidatorID) {
	r.applyChange(func() { r.roundSources = slices.Clone(sources) })
}

func (r *Registry) applyChange(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	current := addresstable.Registry(mergeIDs(r.current.Validators, r.members))
	r.formerMembers = slices.DeleteFunc(slices.Clone(r.retainedMembers), current.Contains)
	if admitted := addresstable.NewRegistry(slices.Concat(current, r.roundSources, r.shareSources)); !slices.Equal(admitted, r.admitted) {
		r.admitted = admitted
		r.config.OnAdmitted(slices.Clone(admitted))
	}
}

// SetRetainedMembers replaces the members of the epochs that this node retains. shareSources are those of them from
// which it needs a transcript. They are admitted like round sources.
func (r *Registry) SetRetainedMembers(members, shareSources []chain.ValidatorID) {
	r.applyChange(func() {
		r.retainedMembers = addresstable.NewRegistry(members)
		r.shareSources = slices.Clone(shareSources)
	})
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

// Admitted returns a sorted copy of the admitted set.
func (r *Registry) Admitted() []chain.ValidatorID {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.Clone(r.admitted)
}

// Current returns the registry, sorted by ID. The caller must not modify its Validators.
func (r *Registry) Current() chain.Registry {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.current
}

func sortByID(registry chain.Registry) chain.Registry {
	registry.Validators = slices.Clone(registry.Validators)
	slices.SortFunc(registry.Validators, func(a, b chain.Validator) int { return a.ID.Compare(b.ID) })
	return registry
}

func mergeIDs(validators []chain.Validator, members []chain.ValidatorID) []chain.ValidatorID {
	ids := make([]chain.ValidatorID, 0, len(validators)+len(members))
	for _, validator := range validators {
		ids = append(ids, validator.ID)
	}
	return addresstable.NewRegistry(append(ids, members...))
}
