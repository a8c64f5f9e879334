package ceremonyrunner

import "github.com/tuvara-chain/tuvara/internal/system/store"

// EncodeSummary returns the record that brings the ceremony's stored summary up to date with its transcript.
func (r *Runner) EncodeSummary() store.Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	summary := r.machine.EncodeSummary()
	return store.Record{Bucket: Bucket, Key: BuildKey(r.announcement.Epoch, summary.Key), Value: summary.Value}
}
