package sim

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Counters counts how often each named code path, fault or strategy was reached. Increment an entry directly.
type Counters map[string]int

// Merge adds every count of other.
func (c Counters) Merge(other Counters) {
	for path, count := range other {
		c[path] += count
	}
}

// RequireCoverage returns an error that names each of paths whose count is below minimum.
func (c Counters) RequireCoverage(minimum int, paths ...string) error {
	var errs []error
	for _, path := range paths {
		if c[path] < minimum {
			errs = append(errs, fmt.Errorf("path %q was reached %d times, expected at least %d", path, c[path], minimum))
		}
	}
	return errors.Join(errs...)
}

// String lists the counts, one per line, sorted by path.
func (c Counters) String() string {
	var text strings.Builder
	for _, path := range slices.Sorted(maps.Keys(c)) {
		fmt.Fprintf(&text, "%10d %s\n", c[path], path)
	}
	return text.String()
}
