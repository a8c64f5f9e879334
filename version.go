package tuvara

import (
	"runtime/debug"
	"sync"
)

const modulePath = "github.com/tuvara-chain/tuvara"

var readVersion = sync.OnceValue(func() string {
	if info, found := debug.ReadBuildInfo(); found {
		for _, module := range append(info.Deps, &info.Main) {
			if module.Path == modulePath && module.Version != "" {
				return module.Version
			}
		}
	}
	return "(devel)"
})

// Version returns the version of this module that the Go toolchain recorded in the binary.
func Version() string { return readVersion() }
