// Package registry keeps the durable validator registry and decides which identities may connect.
//
// A registry is on disk before it takes effect, and its height decreases only when that is forced. The admitted set is
// the registry plus the members of the active and announced epochs, whom a registry change must not disconnect,
// and plus the members of retired epochs whose beacon rounds the node lacks.
package registry

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync"

	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/service/errorkind"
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
	admitted []chain.ValidatorID // sorted
	// roundSources may hold beacon rounds that this node lacks.
	roundSources []chain.ValidatorID
	// formerMembers is sorted.
	formerMembers []chain.ValidatorID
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
// An error without an [errorkind.Kind] is a failed write.
func (r *Registry) Replace(next chain.Registry) error {
	return r.storeRegistry(next, func(currentHeight uint64) error {
		switch {
		case next.Height < currentHeight:
			return errorkind.Conflict.Errorf("height %d is below the registry's height %d; force=true replaces a mistaken height", next.Height, currentHeight)
		case next.Height == currentHeight:
			return errorkind.Conflict.Errorf("height %d is already stored with different validators", next.Height)
		}
		return nil
	})
}

// ForceReplace is [Registry.Replace] for any height.
func (r *Registry) ForceReplace(next chain.Registry) error {
	return r.storeRegistry(next, func(uint64) error { return nil })
}

// storeRegistry calls checkHeight unless next equals the current registry.
func (r *Registry) storeRegistry(next chain.Registry, checkHeight func(currentHeight uint64) error) error {
	if err := next.Validate(); err != nil {
		return errorkind.Invalid.Errorf("%w", err)
	}
	next = sortByID(next)
	r.replaceMutex.Lock()
	defer r.replaceMutex.Unlock()
	if next.Height == r.current.Height && slices.Equal(next.Validators, r.current.Validators) {
		return nil
	}
	if err := checkHeight(r.current.Height); err != nil {
		return err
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
	if admitted := mergeIDs(r.current.Validators, slices.Concat(r.members, r.roundSources)); !slices.Equal(admitted, r.admitted) {
		r.admitted = admitted
		r.config.OnAdmitted(slices.Clone(admitted))
	}
}

// SetFormerMembers replaces the members of the retired epochs that this node retains.
func (r *Registry) SetFormerMembers(members []chain.ValidatorID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.formerMembers = mergeIDs(nil, members)
}

// IsFormerMember reports whether id may open a mesh connection for its late share or for unsigned rounds, also if it is
// not admitted.
func (r *Registry) IsFormerMember(id chain.ValidatorID) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	_, found := slices.BinarySearchFunc(r.formerMembers, id, chain.ValidatorID.Compare)
	return found
}

// IsAdmitted reports whether id may open any kind of connection.
func (r *Registry) IsAdmitted(id chain.ValidatorID) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	_, found := slices.BinarySearchFunc(r.admitted, id, chain.ValidatorID.Compare)
	return found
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
	ids = append(ids, members...)
	slices.SortFunc(ids, chain.ValidatorID.Compare)
	return slices.Compact(ids)
}
