package sim

import (
	"flag"
	"strings"
	"testing"
)

// SelectDefaultTests limits a `go test` without -run to the named tests. It must be called from an init function.
func SelectDefaultTests(names ...string) {
	testing.Init()
	if err := flag.Set("test.run", "^("+strings.Join(names, "|")+")$"); err != nil {
		panic(err)
	}
}
