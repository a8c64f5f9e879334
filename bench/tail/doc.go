// Package tail runs many ceremonies without a burn on real processes, each with random faults of up to f members and a
// random lead time. It reports the percentiles of the slowest healthy member's time to key for each kind of fault, and
// fails if a key is wrong or a healthy dealer is left out. docs/performance/ceremony.md has the commands.
package tail
