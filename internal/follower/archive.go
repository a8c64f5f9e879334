package follower

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/beacon"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/system/roundfile"
	"github.com/tuvara-chain/tuvara/internal/system/wakeup"
	"github.com/tuvara-chain/tuvara/lightclient"
)

// errInvalid marks data that an honest upstream of this chain never sends.
var errInvalid = errors.New("invalid data")

type roundKey struct{ epoch, round uint64 }

// archive is the only way from an upstream to a client: each add method verifies, then stores, then publishes. It returns
// nil for what is held or pruned, without a pairing check, and [lightclient.ErrUntrustedEpoch] for an unknown epoch, or
// for an expired one's handover.
type archive struct {
	directory    *directory
	verifier     *lightclient.Verifier
	retainEpochs int
	trustedEpoch uint64
	publish      func(api.Event)
	// fail stops the follower after a failed write.
	fail func(error)
	// gapSignal reports that a round has arrived before an earlier one.
	gapSignal wakeup.Signal

	// writeMutex orders all changes and their events. Readers never take it, so they never wait for a sync.
	writeMutex sync.Mutex
	// chainID is "" until an announcement proves it. writeMutex guards it.
	chainID string

	mutex sync.RWMutex
	// epochs ascend by number, from the trusted key's.
	epochs []*epochState
	// unsynced holds verified rounds until their commit, so the rounds that arrive during one commit share the next.
	unsynced map[roundKey]beacon.Signature
}

func openArchive(config Config, publish func(api.Event), fail func(error)) (*archive, error) {
	key := config.TrustedKey
	directory, err := openDirectory(config.DataDirectory, key, config.Logger)
	if err != nil {
		return nil, err
	}
	a := &archive{
		directory: directory, verifier: lightclient.NewVerifier(key), retainEpochs: config.RetainEpochs, trustedEpoch: key.Epoch,
		publish: publish, fail: fail,
		gapSignal: wakeup.NewSignal(), unsynced: map[roundKey]beacon.Signature{},
		epochs: []*epochState{{number: key.Epoch, groupKey: key.GroupKey, ceremonyID: key.CeremonyID}},
	}
	// A handover fails here if one before it is damaged. Both are then fetched and appended again.
	for _, handover := range directory.readHandovers() {
		if !a.hasHandover(handover) && a.verifier.ApplyHandover(handover) == nil {
			a.applyHandover(handover)
		}
	}
	if err := a.pruneEpochs(); err != nil {
		return nil, errors.Join(err, directory.close())
	}
	for _, epoch := range a.listRetainedEpochs() {
		a.loadEpoch(epoch.number)
	}
	return a, nil
}

// loadEpoch reads what the disk has of a known epoch.
func (a *archive) loadEpoch(number uint64) {
	highestRound := a.directory.rounds.ListHighestRounds()[number]
	signature, found := a.directory.readRound(number, highestRound)
	epoch := a.updateEpoch(number, func(changed *epochState) {
		changed.highestRound = highestRound
		if found {
			changed.newest = changed.buildRound(highestRound, signature)
		}
	})
	if announced, found := a.directory.readAnnouncement(number); found && verifyAnnouncement(epoch, announced) == nil {
		a.applyAnnouncement(announced)
	}
}

func (a *archive) searchEpoch(number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(a.epochs, number, func(e *epochState, number uint64) int { return cmp.Compare(e.number, number) })
}

// getEpoch fails with [lightclient.ErrUntrustedEpoch].
func (a *archive) getEpoch(number uint64) (*epochState, error) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	if index, found := a.searchEpoch(number); found {
		return a.epochs[index], nil
	}
	return nil, lightclient.ErrUntrustedEpoch
}

// getActiveEpoch returns the highest epoch, because a committee signs a handover only to an epoch that has started.
func (a *archive) getActiveEpoch() *epochState {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.epochs[len(a.epochs)-1]
}

// listNewestEpochs returns up to count epochs, highest first.
func (a *archive) listNewestEpochs(count int) []*epochState {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	newest := slices.Clone(a.epochs[max(0, len(a.epochs)-count):])
	slices.Reverse(newest)
	return newest
}

func (a *archive) listRetainedEpochs() []*epochState { return a.listNewestEpochs(a.retainEpochs) }

// listHandovers returns one page, as [api.Client.ListHandovers] describes it.
func (a *archive) listHandovers(afterEpoch uint64) (page []api.Handover) {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	index, found := a.searchEpoch(afterEpoch)
	if found {
		index++
	}
	for ; index < len(a.epochs) && len(page) < api.MaxListedHandovers; index++ {
		page = append(page, a.epochs[index].handovers...)
	}
	return page
}

// updateEpoch replaces a known epoch by a changed copy, which it returns.
func (a *archive) updateEpoch(number uint64, change func(*epochState)) *epochState {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index, _ := a.searchEpoch(number)
	a.replaceEpoch(index, change)
	return a.epochs[index]
}

// replaceEpoch requires both mutexes.
func (a *archive) replaceEpoch(index int, change func(*epochState)) {
	changed := *a.epochs[index]
	change(&changed)
	if changed.info == nil && changed.hasSchedule() && a.chainID != "" {
		info := api.NewBeaconInfo(a.chainID, changed.number, changed.ceremonyID, changed.groupKey, changed.getSchedule())
		changed.info = &info
	}
	a.epochs[index] = &changed
}

// checkWrite stops the follower if err is not nil, because a later sync would not report what this one has lost.
func (a *archive) checkWrite(err error) error {
	if err != nil {
		a.fail(err)
	}
	return err
}

func (a *archive) hasHandover(handover api.Handover) bool {
	epoch, err := a.getEpoch(handover.Epoch)
	return err == nil && slices.ContainsFunc(epoch.handovers, func(held api.Handover) bool { return held.PreviousEpoch == handover.PreviousEpoch })
}

func (a *archive) addHandover(handover api.Handover) error {
	if a.hasHandover(handover) {
		return nil
	}
	if _, err := a.getEpoch(handover.PreviousEpoch); err != nil {
		return err
	}
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if a.hasHandover(handover) {
		return nil
	}
	switch err := a.verifier.ApplyHandover(handover); {
	case errors.Is(err, lightclient.ErrExpiredEpoch):
		return lightclient.ErrUntrustedEpoch
	case err != nil:
		return fmt.Errorf("%w: %w", errInvalid, err)
	}
	handover.EpochStart = handover.EpochStart.UTC() // The zone is not signed.
	if err := a.checkWrite(a.directory.appendHandover(handover)); err != nil {
		return err
	}
	a.applyHandover(handover)
	a.loadEpoch(handover.Epoch) // It has files if this handover replaces a damaged one.
	a.directory.logger.Info("verified a handover", "previous_epoch", handover.PreviousEpoch, "epoch", handover.Epoch)
	a.publish(api.Event{Kind: api.EventHandover, Handover: &handover})
	return a.checkWrite(a.pruneEpochs())
}

func (a *archive) applyHandover(handover api.Handover) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index, found := a.searchEpoch(handover.Epoch)
	if !found {
		a.epochs = slices.Insert(a.epochs, index, &epochState{
			number: handover.Epoch, groupKey: handover.GroupKey, ceremonyID: handover.CeremonyID, start: handover.EpochStart,
			period: handover.BeaconPeriod, successor: a.epochs[index-1].successor,
		})
		a.replaceEpoch(index-1, func(previous *epochState) { previous.successor = &handover })
	}
	a.replaceEpoch(index, func(changed *epochState) {
		changed.handovers = append(slices.Clone(changed.handovers), handover)
		slices.SortFunc(changed.handovers, func(a, b api.Handover) int { return cmp.Compare(a.PreviousEpoch, b.PreviousEpoch) })
	})
}

// pruneEpochs requires the writeMutex.
func (a *archive) pruneEpochs() error {
	a.mutex.Lock()
	prunedCount := max(0, len(a.epochs)-a.retainEpochs)
	for index, epoch := range a.epochs[:prunedCount] {
		if !epoch.isPruned {
			a.replaceEpoch(index, func(pruned *epochState) { pruned.isPruned, pruned.announcement = true, nil })
		}
	}
	firstRetained := a.epochs[prunedCount].number
	a.mutex.Unlock()
	return a.directory.deleteEpochsBelow(firstRetained)
}

// isRetained stays true while the caller holds the writeMutex.
func (a *archive) isRetained(number uint64) bool {
	epoch, err := a.getEpoch(number)
	return err == nil && !epoch.isPruned
}

func (a *archive) findRound(epoch *epochState, round uint64) (_ api.Round, found bool) {
	if round > 0 && round == epoch.newest.Round {
		return epoch.newest, true
	}
	signature, found := a.directory.readRound(epoch.number, round)
	return epoch.buildRound(round, signature), found
}

func (a *archive) addRound(number, round uint64, signature beacon.Signature) error {
	epoch, err := a.getEpoch(number)
	if err != nil || epoch.isPruned {
		return err
	}
	key := roundKey{number, round}
	a.mutex.RLock()
	_, isVerified := a.unsynced[key]
	a.mutex.RUnlock()
	if isVerified {
		return a.commitRounds()
	}
	if _, isHeld := a.findRound(epoch, round); isHeld {
		return nil
	}
	if _, err := a.verifier.VerifyRound(number, round, signature); err != nil {
		return fmt.Errorf("%w in epoch %d: %w", errInvalid, number, err)
	}
	a.mutex.Lock()
	a.unsynced[key] = signature
	a.mutex.Unlock()
	return a.commitRounds()
}

func (a *archive) commitRounds() error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	a.mutex.RLock()
	batch := maps.Clone(a.unsynced)
	a.mutex.RUnlock()
	recordsByEpoch := map[uint64][]roundfile.Record{}
	for key, signature := range batch {
		// Another upstream may have delivered the round during its verification.
		if _, isHeld := a.directory.readRound(key.epoch, key.round); !isHeld && a.isRetained(key.epoch) {
			recordsByEpoch[key.epoch] = append(recordsByEpoch[key.epoch], roundfile.Record{Round: key.round, Value: signature[:]})
		}
	}
	for _, number := range slices.Sorted(maps.Keys(recordsByEpoch)) {
		if err := a.writeRounds(number, recordsByEpoch[number]); err != nil {
			return err
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for key := range batch {
		delete(a.unsynced, key)
	}
	return nil
}

func (a *archive) writeRounds(number uint64, records []roundfile.Record) error {
	if err := a.checkWrite(a.directory.rounds.Write(number, records...)); err != nil {
		return err
	}
	slices.SortFunc(records, func(a, b roundfile.Record) int { return cmp.Compare(a.Round, b.Round) })
	rounds, hasGap := make([]api.Round, len(records)), false
	a.updateEpoch(number, func(changed *epochState) {
		for index, record := range records {
			rounds[index] = changed.buildRound(record.Round, beacon.Signature(record.Value))
			if record.Round >= changed.highestRound {
				hasGap = hasGap || record.Round-changed.highestRound > 1
				changed.highestRound, changed.newest = record.Round, rounds[index]
			}
		}
	})
	for _, round := range rounds {
		a.publish(api.Event{Kind: api.EventRound, Round: &round})
	}
	if hasGap {
		a.gapSignal.Send()
	}
	return nil
}

func (a *archive) addMessage(message api.MessageSignature) error {
	isNew := func() bool {
		_, isHeld := a.directory.readMessage(message.Epoch, message.Index)
		return !isHeld && a.isRetained(message.Epoch)
	}
	if _, err := a.getEpoch(message.Epoch); err != nil || !isNew() {
		return err
	}
	if err := a.verifier.VerifyMessage(message); err != nil {
		return fmt.Errorf("%w: %w", errInvalid, err)
	}
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if !isNew() {
		return nil
	}
	if err := a.checkWrite(a.directory.writeMessage(message)); err != nil {
		return err
	}
	a.publish(api.Event{Kind: api.EventMessage, Message: &message})
	return nil
}

// verifyAnnouncement proves the chain ID and every field of the announcement, because the ceremony ID is their hash.
func verifyAnnouncement(epoch *epochState, announced chainAnnouncement) error {
	if actual := announced.Announcement.CeremonyID(announced.ChainID); actual != epoch.ceremonyID || announced.Announcement.Epoch != epoch.number {
		return fmt.Errorf("%w: the announcement of epoch %d on chain %.80q has the ceremony ID %s, expected epoch %d and %s",
			errInvalid, announced.Announcement.Epoch, announced.ChainID, actual, epoch.number, epoch.ceremonyID)
	}
	return nil
}

func (a *archive) addAnnouncement(epoch *epochState, chainID string, announcement *chain.Announcement) error {
	announced := chainAnnouncement{chainID, announcement}
	if err := verifyAnnouncement(epoch, announced); err != nil {
		return err
	}
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if current, err := a.getEpoch(epoch.number); err != nil || !current.needsAnnouncement() {
		return err
	}
	if err := a.checkWrite(a.directory.writeAnnouncement(announced)); err != nil {
		return err
	}
	a.applyAnnouncement(announced)
	return nil
}

func (a *archive) applyAnnouncement(announced chainAnnouncement) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.chainID = announced.ChainID
	for index := range a.epochs {
		a.replaceEpoch(index, func(changed *epochState) {
			if announcement := announced.Announcement; announcement.Epoch == changed.number {
				changed.announcement, changed.start, changed.period = announcement, announcement.EpochStart, announcement.BeaconPeriod
				changed.newest = changed.buildRound(changed.newest.Round, changed.newest.Signature)
			}
		})
	}
}
