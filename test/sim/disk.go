package sim

import "slices"

// Disk is an append-only log of atomic batches of records. A simulator rebuilds a node's state by applying the
// durable records in order. Records must not be modified after they are written.
type Disk[Record any] struct {
	scheduler *Scheduler
	durable   []Record
	unsynced  [][]Record
}

// NewDisk returns an empty disk.
func NewDisk[Record any](scheduler *Scheduler) *Disk[Record] {
	return &Disk[Record]{scheduler: scheduler}
}

// Write appends one atomic batch, which a crash can lose until [Disk.Sync] is called.
func (d *Disk[Record]) Write(batch ...Record) {
	if len(batch) > 0 {
		d.unsynced = append(d.unsynced, slices.Clone(batch))
	}
}

// Sync makes all written batches durable.
func (d *Disk[Record]) Sync() { d.keepBatches(len(d.unsynced)) }

// Crash models power loss: a random prefix of the unsynced batches, possibly none or all, becomes durable. It
// returns the number of batches lost.
func (d *Disk[Record]) Crash() (lostCount int) {
	lostCount = d.scheduler.Rand.IntN(len(d.unsynced) + 1)
	d.keepBatches(len(d.unsynced) - lostCount)
	return lostCount
}

func (d *Disk[Record]) keepBatches(count int) {
	for _, batch := range d.unsynced[:count] {
		d.durable = append(d.durable, batch...)
	}
	d.unsynced = nil
}

// Snapshot returns the durable records in write order, in constant time. The caller must not modify the result,
// and later operations on the disk do not change it.
func (d *Disk[Record]) Snapshot() []Record { return slices.Clip(d.durable) }

// Restore replaces the contents with a snapshot of this or another disk. A nil snapshot gives an empty disk.
func (d *Disk[Record]) Restore(snapshot []Record) {
	d.durable, d.unsynced = slices.Clip(snapshot), nil
}
