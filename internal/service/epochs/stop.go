package epochs

import (
	"context"
	"errors"
)

// runWrite runs write with a context that also ends when the Manager stops. The last commit may still store the write, so
// isStored then decides the result by the epoch's record.
func (m *Manager) runWrite(ctx context.Context, number uint64, isStored func(Record) bool, write func(context.Context) error) error {
	writeContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.lifetime, cancel)()
	err := write(writeContext)
	if !errors.Is(err, context.Canceled) || m.lifetime.Err() == nil {
		return err
	}
	if !errors.Is(context.Cause(m.lifetime), errStopped) {
		return errStopped // No commit follows a failure.
	}
	select {
	case <-m.closed:
	case <-ctx.Done():
		return ctx.Err()
	}
	if record, err := m.GetRecord(number); err != nil || !isStored(record) {
		return errStopped
	}
	return nil
}
