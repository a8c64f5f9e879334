//go:build !e2e

package ceremonysim

const (
	randomSeedCount   = 10
	replayedSeedCount = 4
)
