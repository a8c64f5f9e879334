package observer

import (
	"errors"

	"github.com/tuvara-chain/tuvara/internal/testnet/history"
)

// RunSession calls drive with an observer that records into a new file at historyPath, then checks that
// history. It sets config.Recorder itself. The report covers what drive completed, also if the error is not nil.
func RunSession(config Config, historyPath string, externalFaults bool, drive func(*Observer, *Report) error) (*Report, error) {
	report := &Report{Epochs: []EpochReport{}}
	var err error
	config.Recorder, err = history.NewRecorder(historyPath, history.Header{ChainID: config.Manifest.ChainID, ExternalFaults: externalFaults})
	if err != nil {
		return report, err
	}
	observer := New(config)
	driveError := drive(observer, report)
	observer.Close()
	config.Progress.ClearStatus()
	if err := config.Recorder.Close(); err != nil {
		return report, errors.Join(driveError, err)
	}
	report.History, err = history.CheckFiles(historyPath)
	if err != nil {
		return report, errors.Join(driveError, err)
	}
	return report, errors.Join(driveError, report.History.Err())
}
