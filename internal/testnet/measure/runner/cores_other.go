//go:build !linux

package runner

import "errors"

func listCores() ([]int, error) {
	return nil, errors.New("a measured run needs Linux, to pin nodes to cores and to read /proc")
}

func getPinningCommand(int) []string { return nil }
