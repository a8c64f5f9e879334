package epochs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tuvara-chain/tuvara/api"
	"github.com/tuvara-chain/tuvara/chain"
	"github.com/tuvara-chain/tuvara/internal/protocol/lifecycle"
	"github.com/tuvara-chain/tuvara/internal/service/ceremonyrunner"
	"github.com/tuvara-chain/tuvara/internal/system/store"
)

const (
	// migrationBatchSize is the number of epochs that one commit adds to the index.
	migrationBatchSize = 64
	// olderRoundBucket is where releases without the index keep beacon rounds, by big-endian epoch and round.
	olderRoundBucket store.Bucket = "beacon_rounds"
	// olderPrunedBucket is where they mark pruned transcripts, by big-endian epoch.
	olderPrunedBucket store.Bucket = "pruned_epochs"
)

// migrator brings the epochs of an older release into today's form. Each of its commits is complete by itself, so it resumes after a crash.
type migrator struct {
	catalog
	runtime *ceremonyrunner.Runtime
	logger  *slog.Logger
}

func newMigrator(catalog catalog, ceremonies ceremonyrunner.Config) migrator {
	// Its ceremonies are only read, and the service that knows the tenure opens later.
	ceremonies.GetTenure = nil
	return migrator{catalog: catalog, runtime: ceremonyrunner.New(ceremonies), logger: ceremonies.Logger}
}

func (m migrator) migrate(now time.Time) error {
	if err := m.deleteEpochsAfterSchedule(); err != nil {
		return err
	}
	if err := m.checkOlderBeaconPeriod(now); err != nil {
		return err
	}
	if err := m.pinBeaconPeriod(m.network.BeaconPeriod); err != nil {
		return err
	}
	return m.indexOlderEpochs()
}

// deleteEpochsAfterSchedule deletes the invalid announcements that older releases derive from a clock in the far future.
func (m migrator) deleteEpochsAfterSchedule() error {
	for m.network.Schedule != nil {
		last, err := m.store.ReadPage(announcementBucket, nil, 1, store.Descending)
		if err != nil || len(last) == 0 {
			return err
		}
		key := last[0].Key
		_, parseErr := chain.ParseAnnouncement(last[0].Value)
		if _, deriveErr := m.network.DeriveAnnouncement(binary.BigEndian.Uint64(key)); parseErr == nil || deriveErr == nil {
			return nil
		}
		var deletions []store.Record
		position, err := m.store.Get(positionBucket, key)
		if position != nil {
			deletions, err = m.listDeletions(indexBucket, position)
		}
		if err != nil {
			return err
		}
		deletions = append(deletions, store.Record{Bucket: announcementBucket, Key: key}, store.Record{Bucket: positionBucket, Key: key})
		if err := m.store.Write(deletions...); err != nil {
			return err
		}
	}
	return nil
}

// indexOlderEpochs indexes the announcements that a release without the index has stored, and freezes the current
// beacon_period with them. It works in ascending order of numbers, so it resumes after the highest indexed one.
func (m migrator) indexOlderEpochs() error {
	page, err := m.store.ReadPage(positionBucket, nil, 1, store.Descending)
	var after []byte
	for err == nil {
		if len(page) > 0 {
			after = page[len(page)-1].Key
		}
		page, err = m.store.ReadPage(announcementBucket, after, migrationBatchSize, store.Ascending)
		if len(page) == 0 {
			break
		}
		err = m.indexAnnouncements(page)
	}
	return err
}

// checkOlderBeaconPeriod refuses to freeze a period under which a round that is already public would not be due yet.
func (m migrator) checkOlderBeaconPeriod(now time.Time) error {
	newest, err := m.store.ReadPage(olderRoundBucket, nil, 1, store.Descending)
	if err != nil || len(newest) == 0 {
		return err
	}
	number, round := binary.BigEndian.Uint64(newest[0].Key), binary.BigEndian.Uint64(newest[0].Key[8:])
	if _, err := m.readRecord(number); !errors.Is(err, api.ErrNotFound) {
		return err
	}
	announcement, err := m.readAnnouncement(number)
	if err != nil {
		return err
	}
	period := m.network.BeaconPeriod
	if dueAt := announcement.EpochStart.Add(time.Duration(round-1) * period); dueAt.After(now) {
		return fmt.Errorf("round %d of epoch %d is stored, but with beacon_period %s it is not due until %s: correct the clock, "+
			"or start once with the beacon_period that the previous release used", round, number, period, dueAt.Format(time.RFC3339))
	}
	return nil
}

func (m migrator) indexAnnouncements(page []store.Record) error {
	var records []store.Record
	for _, stored := range page {
		announcement, err := chain.ParseAnnouncement(stored.Value)
		if err != nil {
			return fmt.Errorf("stored announcement %x: %w", stored.Key, err)
		}
		added, err := m.buildIndexRecords(announcement)
		if err != nil {
			return fmt.Errorf("index epoch %d: %w", announcement.Epoch, err)
		}
		records = append(records, added...)
	}
	m.logger.Info("indexing the epochs of an older release", "epoch_count", len(page))
	return m.store.Write(records...)
}

// buildIndexRecords also copies who took part from the transcript to the summary, which outlives it.
func (m migrator) buildIndexRecords(announcement *chain.Announcement) ([]store.Record, error) {
	prunedMarker, err := m.store.Get(olderPrunedBucket, encodeNumber(announcement.Epoch))
	if err != nil {
		return nil, err
	}
	runner, err := m.runtime.Load(announcement, prunedMarker != nil)
	if err != nil {
		return nil, err
	}
	record, result := m.buildRecord(announcement), runner.GetResult()
	records := encodeDescriptor(record)
	if result.Certificate != nil {
		records = append(records, encodeMarker(record, tagByChange[lifecycle.GetOutcomeChange(result.Certificate.Outcome)]))
	}
	if prunedMarker != nil {
		return append(records, encodeMarker(record, tagTranscriptPruned)), nil
	}
	return append(records, runner.EncodeSummary()), nil
}
