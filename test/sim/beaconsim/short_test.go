//go:build !e2e

package beaconsim

const (
	seedCount         = 6
	replayedSeedCount = 1
	checksCoverage    = false
)
