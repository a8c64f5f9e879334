// Package beacon tests the beacon on real processes. Its tests need the build tag e2e.
package beacon
