//go:build e2e

package require

import "testing"

// E2E skips a slow test unless the build tag e2e is set.
func E2E(testing.TB) {}
