package registry

import (
	"encoding/json"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/addresstable"
	"github.com/tuvara-chain/tuvara/internal/require"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

func makeRegistry(height uint64, firstBytes ...byte) chain.Registry {
	registry := chain.Registry{Height: height}
	for _, firstByte := range firstBytes {
		registry.Validators = append(registry.Validators, chain.Validator{ID: chain.ValidatorID{firstByte}})
	}
	return registry
}

// fixture is a Registry with validators 1 and 2 at height 0, and a record of its callbacks.
type fixture struct {
	*Registry
	lastAdmitted []chain.ValidatorID
	heights      []uint64
}

func openFixture(t *testing.T, directory string) *fixture {
	t.Helper()
	database, err := store.Open(t.Context(), slog.Default(), directory, chain.ValidatorID{1}, "test")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = database.Close() })
	f := &fixture{}
	f.Registry, err = Open(Config{
		Store: database, Genesis: makeRegistry(0, 2, 1).Validators,
		OnAdmitted: func(ids []chain.ValidatorID) { f.lastAdmitted = ids },
		OnHeight:   func(height uint64) { f.heights = append(f.heights, height) },
	})
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestForcedRegistryMayHaveAnyHeightButMustBeValid(t *testing.T) {
	f := openFixture(t, t.TempDir())
	err := errors.Join(f.Replace(makeRegistry(900, 1)), f.ForceReplace(makeRegistry(5, 2)), f.ForceReplace(makeRegistry(5, 3)),
		f.ForceReplace(makeRegistry(5, 3)), f.Replace(makeRegistry(6, 3)))
	if expected := []uint64{900, 5, 5, 6}; err != nil || !slices.Equal(f.heights, expected) {
		t.Errorf("stored heights are %v with error %v, expected %v", f.heights, err, expected)
	}
	if err := f.ForceReplace(makeRegistry(1, 1, 1)); !errors.Is(err, api.ErrInvalid) {
		t.Errorf("error for a duplicate validator is %v, expected invalid input", err)
	}
}

func TestOnlyAHigherValidRegistryIsStored(t *testing.T) {
	directory := t.TempDir()
	f := openFixture(t, directory)
	for index, step := range []struct {
		registry chain.Registry
		expected error
	}{
		{makeRegistry(0, 1, 2), nil},
		{makeRegistry(0, 1, 3), api.ErrConflict},
		{makeRegistry(5, 3, 1), nil},
		{makeRegistry(5, 1, 3), nil},
		{makeRegistry(5, 1, 4), api.ErrConflict},
		{makeRegistry(4, 1, 3), api.ErrConflict},
		{makeRegistry(6, 1, 1), api.ErrInvalid},
		{makeRegistry(6), api.ErrInvalid},
	} {
		if err := f.Replace(step.registry); !errors.Is(err, step.expected) {
			t.Fatalf("step %d: error %v, expected %v", index, err, step.expected)
		}
	}
	if !slices.Equal(f.heights, []uint64{5}) {
		t.Errorf("OnHeight received %v, expected [5]", f.heights)
	}
	_ = f.config.Store.Close()
	if reopened := openFixture(t, directory).GetSnapshot().CopyRegistry(); reopened.Height != 5 || !slices.Equal(reopened.Validators, makeRegistry(5, 1, 3).Validators) {
		t.Errorf("reopened registry is %v", reopened)
	}
}

func TestFormerMemberMayOnlyConnectAndOnlyWhileRetained(t *testing.T) {
	f, former, stranger := openFixture(t, t.TempDir()), chain.ValidatorID{8}, chain.ValidatorID{9}
	f.SetRetainedMembers([]chain.ValidatorID{former}, nil)
	if !f.MayConnect(former) || f.IsAdmitted(former) || f.MayConnect(stranger) {
		t.Errorf("admitted %v and former members %v, expected validator 8 only among the latter", f.Admitted(), f.ListFormerMembers())
	}
	f.SetRetainedMembers(nil, nil)
	if f.MayConnect(former) {
		t.Error("the former member may connect after its epoch has left retention")
	}
}

func TestMemberStaysAdmittedAfterLeavingTheRegistry(t *testing.T) {
	f := openFixture(t, t.TempDir())
	f.SetMembers([]chain.ValidatorID{{2}})
	if err := f.Replace(makeRegistry(1, 3)); err != nil {
		t.Fatal(err)
	}
	if f.IsAdmitted(chain.ValidatorID{1}) || !f.IsAdmitted(chain.ValidatorID{2}) || !slices.Equal(f.lastAdmitted, []chain.ValidatorID{{2}, {3}}) {
		t.Errorf("admitted %v, expected validators 2 and 3", f.lastAdmitted)
	}
	f.SetMembers(nil)
	if f.IsAdmitted(chain.ValidatorID{2}) || !slices.Equal(f.lastAdmitted, []chain.ValidatorID{{3}}) {
		t.Errorf("admitted %v after the epoch ended, expected validator 3", f.lastAdmitted)
	}
}

func TestFailedWriteHasNoEffect(t *testing.T) {
	f := openFixture(t, t.TempDir())
	_ = f.config.Store.Close()
	if err := f.Replace(makeRegistry(1, 3)); err == nil || f.GetSnapshot().CopyRegistry().Height != 0 || f.IsAdmitted(chain.ValidatorID{3}) || f.heights != nil {
		t.Errorf("error %v, registry %v", err, f.GetSnapshot().CopyRegistry())
	}
}

func TestChangeMustFitTheRegistry(t *testing.T) {
	f := openFixture(t, t.TempDir())
	listValidators := func(firstBytes ...byte) []chain.Validator { return makeRegistry(0, firstBytes...).Validators }
	for index, step := range []struct {
		change   chain.RegistryChange
		expected error
	}{
		{chain.RegistryChange{Height: 5, PreviousHeight: 1}, api.ErrConflict},
		{chain.RegistryChange{Height: 0}, api.ErrInvalid},
		{chain.RegistryChange{Height: 5, Remove: []chain.ValidatorID{{3}}}, api.ErrConflict},
		{chain.RegistryChange{Height: 5, Add: listValidators(2)}, api.ErrConflict},
		{chain.RegistryChange{Height: 5, Remove: []chain.ValidatorID{{1}, {2}}}, api.ErrInvalid},
		{chain.RegistryChange{Height: 5, Add: listValidators(4, 3), Remove: []chain.ValidatorID{{1}}}, nil},
		{chain.RegistryChange{Height: 5, Add: listValidators(4, 3), Remove: []chain.ValidatorID{{1}}}, api.ErrConflict},
	} {
		if err := f.ApplyChange(step.change); !errors.Is(err, step.expected) {
			t.Fatalf("step %d: error %v, expected %v", index, err, step.expected)
		}
	}
	if !slices.Equal(f.heights, []uint64{5}) || !slices.Equal(f.GetSnapshot().CopyRegistry().Validators, listValidators(2, 3, 4)) {
		t.Errorf("the heights are %v and the registry is %v, expected validators 2 to 4 at height 5", f.heights, f.GetSnapshot().CopyRegistry())
	}
}

func TestChangesGiveTheSameStateAsWholeRegistries(t *testing.T) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	f := openFixture(t, directory)
	drawValidators := func() (validators []chain.Validator) {
		for _, firstByte := range random.Perm(12)[:1+random.IntN(6)] {
			validators = append(validators, chain.Validator{ID: chain.ValidatorID{byte(firstByte)}, EncryptionKey: chain.EncryptionKey{byte(random.IntN(2))}})
		}
		return validators
	}
	expected := f.GetSnapshot().CopyRegistry()
	var members, retained, roundSources, shareSources []chain.ValidatorID
	for height := uint64(1); height <= 300; height++ {
		switch random.IntN(6) {
		case 0:
			expected = chain.Registry{Height: height, Validators: drawValidators()}
			require.NoError(t, f.Replace(expected))
		case 1:
			members = listIDs(drawValidators())
			f.SetMembers(members)
		case 2:
			roundSources = listIDs(drawValidators())
			f.SetRoundSources(roundSources)
		case 3:
			retained = listIDs(drawValidators())
			shareSources = retained[:len(retained)/2]
			f.SetRetainedMembers(retained, shareSources)
		default:
			next := chain.Registry{Height: height, Validators: drawValidators()}
			require.NoError(t, f.ApplyChange(chain.NewRegistrySnapshot(expected).ComputeChange(chain.NewRegistrySnapshot(next))))
			expected = next
		}
		current := addresstable.NewRegistry(slices.Concat(listIDs(expected.Validators), members))
		admitted := addresstable.NewRegistry(slices.Concat(current, roundSources, shareSources))
		former := slices.DeleteFunc(addresstable.NewRegistry(retained), current.Contains)
		if !slices.Equal(f.Admitted(), admitted) || !slices.Equal(f.ListFormerMembers(), former) || (f.lastAdmitted != nil && !slices.Equal(f.lastAdmitted, admitted)) {
			t.Fatalf("step %d: admitted %v and former members %v, expected %v and %v", height, f.Admitted(), f.ListFormerMembers(), admitted, former)
		}
		reloaded, err := Open(f.config)
		require.NoError(t, err)
		for _, actual := range []*Registry{f.Registry, reloaded} {
			if registry, hash := actual.GetSnapshot().CopyRegistry(), actual.GetSnapshot().GetHash(); hash != expected.ComputeHash() || !slices.Equal(registry.Validators, expected.Sort().Validators) {
				t.Fatalf("step %d: the registry is %v, expected %v", height, registry, expected)
			}
		}
	}
}

func TestRegistryOfAnEarlierReleaseAcceptsAChange(t *testing.T) {
	config := openFixture(t, t.TempDir()).config
	older, err := json.Marshal(makeRegistry(7, 5, 6))
	require.NoError(t, errors.Join(err, config.Store.Write(store.Record{Bucket: registryBucket, Key: []byte("current"), Value: older})))
	for _, change := range []chain.RegistryChange{
		{Height: 8, PreviousHeight: 7, Add: makeRegistry(0, 9).Validators}, {Height: 9, PreviousHeight: 8, Remove: []chain.ValidatorID{{5}, {9}}},
	} {
		opened, err := Open(config)
		require.NoError(t, err)
		require.NoError(t, opened.ApplyChange(change))
	}
	if value, err := config.Store.Get(registryBucket, []byte("current")); value != nil || err != nil {
		t.Errorf("the earlier record is %q, %v; expected none", value, err)
	}
}
