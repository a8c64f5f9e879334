package ceremonyrunner

import "github.com/tuvara-chain/tuvara/internal/system/store"

// ExportSummary archives a ceremony that was never started, and returns the records that bring its stored summary up to
// date with its transcript.
func (r *Runner) ExportSummary() []store.Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var records []store.Record
	for _, record := range r.machine.HandleCancellation(r.readClock()).Records {
		records = append(records, store.Record{Bucket: Bucket, Key: BuildKey(r.announcement.Epoch, record.Key), Value: record.Value})
	}
	return records
}
