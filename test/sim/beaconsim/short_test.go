//go:build !e2e

package beaconsim

const (
	seedCount         = 15
	replayedSeedCount = 1
	checksCoverage    = false
)
