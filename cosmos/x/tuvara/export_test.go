package tuvara

import servertypes "github.com/cosmos/cosmos-sdk/server/types"

var (
	NewKeeperMachine = (*Keeper).newMachine
	ApplyInclusion   = (*Keeper).applyInclusion
	NewShareProof    = newShareProof
)

// GetSidecarHeight returns the last block whose round app has released.
func GetSidecarHeight(app servertypes.Application) int64 {
	return app.(*application).sidecar.getHeight()
}
